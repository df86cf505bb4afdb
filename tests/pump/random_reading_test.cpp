// Seeded mixes of moves, revocations, kills, corruption, lost disks and clock steps, then a phase
// without faults. FIELDMESH_FIRST_SEED and FIELDMESH_SEED_COUNT select a longer campaign.
#include <cstdlib>

#include "support/transport/holder_testbed.h"

namespace fieldmesh::test {
namespace {

/// Each set includes the previous one.
enum class FaultSet : std::uint8_t { kIntactDisks, kIntactController, kAll };

class ReadingCampaign : HolderTestbed {
 public:
  explicit ReadingCampaign(std::uint64_t seed) : HolderTestbed(seed), backups_(pumps.size()) {}

  void run_campaign(FaultSet fault_set, bool has_standbys, bool has_clock_steps) {
    std::vector<Action> actions = make_actions();
    if (has_standbys) {
      enable_failover({pumps[1]->identity.get_id(), pumps[2]->identity.get_id()});
      actions.emplace_back(FaultSet::kIntactDisks, [this] { isolate_pumps(); });
    }
    std::erase_if(actions, [=](const Action& action) { return action.first > fault_set; });
    std::vector<double> weights(actions.size());
    // Half of the seeds have few kinds of fault, so that the conditional checks apply too.
    const std::size_t zero_weight_count = draw_index(2) == 0 || fault_set != FaultSet::kAll ? 1 : 5;
    for (double& weight : weights)
      weight = draw_index(zero_weight_count + 3) < 3 ? std::array{1, 1, 4}[draw_index(3)] : 0;
    weights[0] = 10;
    weights[1] = draw_index(3) == 0 ? 2 : 0;
    if (has_standbys) weights.back() = 4;
    std::discrete_distribution<std::size_t> distribution(weights.begin(), weights.end());
    for (int step = 1; step <= 100 && !testing::Test::HasFailure(); ++step) {
      actions[distribution(environment.random)].second();
      if (has_clock_steps && draw_index(12) == 0) step_clock();
      run_for(1ms * (16U << draw_index(13)));
      if (step % 10 == 0) check_pumps();
    }
    if (draw_index(10) == 0 && fault_set == FaultSet::kAll) revoke_controller();
    stop_faults();
    run_for(10min);
    // No later restart or move then starts a session that would hide a missing reaction.
    if (fault_set != FaultSet::kIntactDisks) {
      if (draw_index(3) == 0) revoke_random_pump();
      if (draw_index(6) == 0) replace_pump_disk(/*is_empty=*/draw_index(2) == 0);
    }
    stop_pump_faults();
    run_for(2h);
    check_pumps();
    check_progress(pumps, controller);
    check_losses_are_counted();
    check_losses_are_real();
    check_intact_history();
    if (has_clock_steps) check_present_clock();
  }

 private:
  /// The smallest set that has the action, and the action.
  using Action = std::pair<FaultSet, std::function<void()>>;

  std::size_t draw_index(std::size_t count) { return environment.random() % count; }
  Pump& draw_pump() { return *pumps[draw_index(pumps.size())]; }

  std::vector<Action> make_actions() {
    using enum FaultSet;
    return {
        {kIntactDisks, [this] { send_readings(1 + draw_index(3)); }},
        {kIntactDisks, [this] { send_readings(400); }},
        {kIntactDisks, [this] { move_to_pump(draw_pump()); }},
        {kIntactController, [this] { revoke_random_pump(); }},
        {kIntactDisks, [this] { deliver_orders(); }},
        {kIntactDisks, [this] { controller.restart_node(); }},
        {kIntactDisks, [this] { draw_pump().restart_node(); }},
        {kIntactController, [this] { back_up_pumps(); }},
        {kIntactController, [this] { replace_pump_disk(/*is_empty=*/true); }},
        {kIntactController, [this] { replace_pump_disk(/*is_empty=*/false); }},
        {kIntactController, [this] { roll_back_during_refill(); }},
        {kIntactDisks, [this] { draw_pump().disk.pump_store.set_disk_full(draw_index(3) == 0); }},
        {kAll, [this] { controller_backup_ = copy_disk(controller.disk); }},
        {kAll, [this] { replace_controller_disk(); }},
        {kAll, [this] { corrupt_record(kOutboxRegion); }},
        {kAll, [this] { corrupt_record(kInboxControlRegion); }},
        {kAll, [this] { fail_flash_operations(); }},
        {kIntactDisks, [this] { randomize_path(); }},
        {kIntactDisks, [this] { replay_datagrams(); }},
        {kIntactDisks, [this] { run_for(draw_index(8) == 0 ? Duration{kSendTimePeriod} : 1min); }},
    };
  }

  /// Usually for long enough that the controller fails over.
  void isolate_pumps() {
    path.unreachable_ids.clear();
    path.silent_ids.clear();
    if (draw_index(3) == 0) return;
    (draw_index(2) == 0 ? path.unreachable_ids : path.silent_ids).insert(current_pump_id);
    if (draw_index(4) == 0) path.silent_ids.insert(draw_pump().identity.get_id());
    send_readings(1);
    run_for(1s * draw_index(200));
  }

  /// All pumps share the clock. A pump that restarts at the step cannot observe it.
  void step_clock() {
    const std::array<WallTime::duration, 4> steps{90s, 5min, 2h, 30 * 24h};
    const WallTime::duration step = steps.at(draw_index(steps.size()));
    environment.wall_origin += draw_index(2) == 0 ? step : -step;
    if (draw_index(8) == 0) environment.wall_origin = wall_origins_.begin()->second;
    wall_origins_[environment.now] = environment.wall_origin;
    for (Pump* node : pumps) {
      if (draw_index(2) == 0) node->restart_node();
    }
  }

  void send_readings(std::size_t count) {
    while (count-- > 0) std::ignore = controller.send_message();
  }

  /// Sometimes only some of the nodes get `order` at once.
  void issue_order(const SignedOrder& order) {
    orders.push_back(order);
    deliver_orders(/*is_partial=*/draw_index(3) == 0);
  }

  void deliver_orders(bool is_partial = false) {
    const auto update_node = [&](auto& node) {
      if (is_partial && draw_index(2) == 0) return;
      for (const SignedOrder& order : orders) node.apply_order(order);
    };
    for (Pump* node : pumps) update_node(*node);
    const NodeId previous_pump_id = controller.transport->get_pump_id();
    update_node(controller);
    if (controller.transport->get_pump_id() == previous_pump_id) return;
    const SequenceNumber first_queued =
        controller.transport->get_store().get_outbox_range().first_queued;
    for (const auto& [id, number] : controller.accepted) {
      if (id.sequence >= first_queued || awaits_owner(id)) queued_at_a_move_.insert(number);
    }
  }

  /// True if only a standby has acknowledged the message.
  bool awaits_owner(MessageId id) {
    if (controller.identity.standbys.empty()) return false;
    return controller.transport->get_ledger().find_interval(id.sequence).is_standby;
  }

  void move_to_pump(const Pump& destination) {
    if (revoked_ids_.contains(destination.identity.get_id())) return;
    issue_order(sign_move(destination));
  }

  void revoke_random_pump() {
    const NodeId id = pumps[draw_index(pumps.size() - 1)]->identity.get_id();
    if (!revoked_ids_.insert(id).second) return;
    issue_order(environment.authority.sign_revocation({&id, 1}).value());
    if (id == current_pump_id) move_to_pump(*pumps.back());
  }

  /// Some of its messages are then staged or pending.
  void revoke_controller() {
    send_readings(3);
    run_for(1ms * draw_index(100));
    revoked_ids_.insert(kControllerId);
    issue_order(environment.authority.sign_revocation({&kControllerId, 1}).value());
  }

  /// Decides the unsynced writes now, so that every restore has the same bytes.
  Disk copy_disk(Disk disk) {
    disk.flash.cycle_power(environment.random());
    return disk;
  }

  void back_up_pumps() {
    for (std::size_t index = 0; index < pumps.size(); ++index)
      backups_[index] = copy_disk(pumps[index]->disk);
  }

  /// The backup and the present disk may change places, so that either can be the older one.
  template <typename Transport>
  void swap_disks(TestNode<Transport>& node, Disk& backup, bool is_empty) {
    const Disk previous = copy_disk(node.disk);
    replace_disk(node, is_empty ? Disk{} : backup);
    if (draw_index(2) == 0) backup = previous;
  }

  void replace_pump_disk(bool is_empty) {
    const std::size_t index = draw_index(pumps.size());
    check_safety(*pumps[index], controller);
    has_lost_pump_disk_ = true;
    swap_disks(*pumps[index], backups_[index], is_empty);
    // The host does not notice a rollback of the whole file system.
    if (draw_index(2) == 0) pumps[index]->transport->handle_restore();
  }

  /// The image has the session's keys, so only the pump's answers reveal the rollback.
  void roll_back_during_refill() {
    Pump& node = **std::ranges::find(pumps, current_pump_id,
                                     [](const Pump* each) { return each->identity.get_id(); });
    has_lost_pump_disk_ = true;
    replace_disk(node);
    controller.restart_node();
    run_for(1ms * draw_index(2000));
    const Disk image = copy_disk(node.disk);
    const std::size_t history_size = path.history.size();
    const std::size_t page_count = 1 + draw_index(3);
    const auto count_pages = [&] {
      return static_cast<std::size_t>(std::count_if(
          path.history.begin() + static_cast<std::ptrdiff_t>(history_size), path.history.end(),
          [](const Datagram& sent) { return sent.has_type(SegmentType::kUpControl); }));
    };
    for (int step = 0; step < 100 && count_pages() < page_count; ++step) run_for(40ms);
    replace_disk(node, image);
  }

  void replace_controller_disk() {
    has_lost_controller_disk_ = true;
    swap_disks(controller, controller_backup_, /*is_empty=*/draw_index(3) == 0);
    first_counted_number_ = controller.first_boot_number;
  }

  void corrupt_record(FlashRegion region) {
    const std::vector<LogPosition> positions = list_records(region);
    if (positions.empty()) return;
    const std::size_t count = std::min<std::size_t>(positions.size(), 1U << draw_index(11));
    corrupt_record_at(region, positions[positions.size() - 1 - draw_index(count)]);
    has_flash_fault_ = true;
    // No node can tell a corrupt message from the other disk's one with the same sequence number.
    if (has_lost_controller_disk_ && region.first_page == kOutboxRegion.first_page)
      first_counted_number_ = static_cast<MessageNumber>(controller.send_times.size());
  }

  void fail_flash_operations() {
    has_flash_fault_ = true;
    MemoryFlash& flash = controller.disk.flash;
    if (draw_index(2) == 0) return flash.schedule_power_loss(draw_index(20));
    flash.inject_io_errors(draw_index(20), 1U << draw_index(6));
  }

  void randomize_path() {
    path.settings = {.is_reachable = draw_index(4) != 0,
                     .jitter = 1ms * (1U << draw_index(13)),
                     .loss_probability = std::array{0.0, 0.05, 0.3}[draw_index(3)],
                     .duplicate_probability = std::array{0.0, 0.3}[draw_index(2)]};
  }

  void replay_datagrams() {
    for (int count = 0; count < 10; ++count) {
      const std::size_t max_age = std::min<std::size_t>(path.history.size(), count < 5 ? 20 : 2000);
      deliver_datagram(path.history[path.history.size() - 1 - draw_index(max_age)]);
    }
  }

  void stop_faults() {
    path.settings = {};
    path.unreachable_ids = path.silent_ids = {};
    controller.disk.flash.inject_io_errors(0, 0);
    // A scheduled power loss ends here, and with it an order that the flash has refused.
    if (has_flash_fault_) controller.restart_node();
    stop_pump_faults();
  }

  /// A backup may be of a full disk.
  void stop_pump_faults() {
    for (Pump* node : pumps) node->disk.pump_store.set_disk_full(false);
    deliver_orders();
  }

  void check_pumps() {
    for (const Pump* node : pumps) {
      check_safety(*node, controller);
      check_send_times(*node);
      for (const CoverageInterval& interval : compute_coverage(read_ranges(*node))) {
        EXPECT_TRUE(std::ranges::any_of(
            wall_origins_, [&](const auto& entry) { return is_proven(interval, entry.second); }))
            << "R1: on no clock has the interval at " << to_underlying(interval.first.sequence)
            << " only its own readings";
      }
    }
  }

  /// Returns the send time of a reading on the clock that began at `wall_origin`.
  WallTime get_send_time(MessageNumber number, WallTime wall_origin) const {
    return wall_origin + std::chrono::floor<WallTime::duration>(
                             controller.send_times.at(number).time_since_epoch());
  }

  /// True unless `interval` is held, and claims a time before its first reading or after its last.
  bool is_proven(const CoverageInterval& interval, WallTime wall_origin) const {
    if (!interval.is_held()) return true;
    const auto get_time = [&](std::size_t offset) -> std::optional<WallTime> {
      const StreamId series = get_series(interval.first.stream);
      for (auto entry = controller.accepted.lower_bound({series, {}});
           entry != controller.accepted.end() && is_same_series(entry->first.stream, series);
           ++entry) {
        if (entry->first.sequence == interval.first.sequence + offset)
          return get_send_time(entry->second, wall_origin);
      }
      return std::nullopt;
    };
    const auto first = get_time(0);
    const auto last = get_time(interval.get_count() - 1);
    return (!first || to_wall_time(interval.from).value_or(*first) >= *first - kMaxPathDelay) &&
           (!last || to_wall_time(interval.to).value_or(*last) <= *last + kMaxPathDelay);
  }

  /// A send time with a bound is within it, on a clock that has run since the reading was accepted.
  /// One without is right on some clock, or late by the transit of its only sample.
  void check_send_times(const Pump& node) const {
    for (auto message = node.transport->read_inbox({}); message;
         message = node.transport->read_inbox(message->cursor)) {
      const std::optional<WallTime> sent_at = to_wall_time(message->sent_at);
      if (!sent_at || message->kind == MessageKind::kValve) continue;
      const MessageNumber number = Reader(message->payload).read_u32();
      const bool has_bound = message->sent_error.count() > 0;
      const auto first_clock =
          has_bound ? std::prev(wall_origins_.upper_bound(controller.send_times.at(number) - 1us))
                    : wall_origins_.begin();
      WallTime::duration error = WallTime::duration::max();
      for (auto clock = first_clock; clock != wall_origins_.end(); ++clock) {
        const WallTime::duration delay = *sent_at - get_send_time(number, clock->second);
        const bool may_be_transit = !has_bound && delay > 0s && delay < kMaxTransitTime;
        error = std::min(error, may_be_transit ? WallTime::duration{} : std::chrono::abs(delay));
      }
      ASSERT_LE(error / 1ms, has_bound ? message->sent_error / 1ms : 2500)
          << "the send time of reading " << number;
    }
  }

  /// After enough readings on a good path, their interval is right on the present clock.
  void check_present_clock() {
    if (revoked_ids_.contains(kControllerId)) return;
    for (unsigned count = 0; count < 2 * kConvergedClockSampleCount; ++count) {
      send_readings(1);
      run_for(30s);
    }
    check_pumps();
    const Pump& owner = **std::ranges::find(
        pumps, current_pump_id, [](const Pump* each) { return each->identity.get_id(); });
    const InboxMessage last = owner.read_messages().back();
    const WallTime expected = get_send_time(
        static_cast<MessageNumber>(controller.send_times.size() - 1), environment.wall_origin);
    EXPECT_LE(std::chrono::abs(to_wall_time(last.sent_at).value() - expected), 1100ms);
    for (const CoverageInterval& interval : compute_coverage(read_ranges(owner))) {
      if (!is_same_series(interval.first.stream, last.id.stream)) continue;
      EXPECT_TRUE(is_proven(interval, environment.wall_origin))
          << "R1: the interval at " << to_underlying(interval.first.sequence);
      if (interval.end == last.id.sequence + 1) {
        EXPECT_GE(interval.to, last.sent_at);
      }
    }
  }

  /// Each reading since the controller's last lost disk is held, or some pump reports it as
  /// missing.
  void check_losses_are_counted() {
    if (revoked_ids_.contains(kControllerId)) return;
    // Another disk uses the same sequence numbers in another series.
    std::set<std::pair<StreamId, SequenceNumber>> accounted;
    for (const Pump* node : pumps) {
      if (is_revoked(*node)) continue;
      for (const ReadingRange& range : read_ranges(*node)) {
        if (!range.is_held() && range.state != RangeState::kMissing) continue;
        for (std::size_t offset = 0; offset < range.get_count(); ++offset)
          accounted.emplace(get_series(range.first.stream), range.first.sequence + offset);
      }
    }
    for (const auto& [id, number] : controller.accepted) {
      ASSERT_TRUE(number < first_counted_number_ ||
                  accounted.contains({get_series(id.stream), id.sequence}) ||
                  accounted.contains({kUnknownStream, id.sequence}))
          << "reading " << number << " is lost in silence";
    }
  }

  /// With the controller's disk intact, `readings_lost` covers only readings that the pump itself
  /// or a revoked pump has stored. R2 alone would allow it for those of an intact pump.
  void check_losses_are_real() {
    if (has_lost_controller_disk_ || has_flash_fault_ || revoked_ids_.contains(kControllerId))
      return;
    EXPECT_THAT(controller.failed, testing::IsEmpty());
    std::map<SequenceNumber, MessageNumber> numbers;
    for (const auto& [id, number] : controller.accepted) numbers.emplace(id.sequence, number);
    for (Pump* node : pumps) {
      if (is_revoked(*node)) continue;
      for (const CoverageInterval& interval : compute_coverage(read_ranges(*node))) {
        if (interval.alarm != CoverageAlarm::kReadingsLost) continue;
        for (std::size_t offset = 0; offset < interval.get_count(); ++offset) {
          const MessageNumber number = numbers.at(interval.first.sequence + offset);
          ASSERT_TRUE(
              std::ranges::any_of(pumps,
                                  [&](Pump* holder) {
                                    return (holder == node || is_revoked(*holder)) &&
                                           (holder->has_stored(number, MessageKind::kApplication) ||
                                            holder->has_stored(number, MessageKind::kUnordered) ||
                                            holder->has_stored(number, MessageKind::kStandby));
                                  }))
              << "pump " << to_underlying(node->identity.get_id()) << " never had reading "
              << number << ", whose holder is " << to_underlying(interval.holder);
        }
      }
    }
  }

  /// Kills, moves and a lossy path cause no alarm, no copy of a reading that was acknowledged
  /// before a move, and no disorder.
  void check_intact_history() {
    if (has_lost_controller_disk_ || has_lost_pump_disk_ || has_flash_fault_ ||
        !revoked_ids_.empty()) {
      return;
    }
    std::set<MessageNumber> stored;
    for (const Pump* node : pumps) {
      for (const MessageNumber number : read_sorted_numbers(*node)) {
        ASSERT_TRUE(stored.insert(number).second || queued_at_a_move_.contains(number))
            << "reading " << number << " is on two pumps";
      }
    }
    // check_progress() has shown that an owner has each of these that is still in the log.
    for (const Pump* node : pumps) {
      std::ranges::copy(node->read_numbers(MessageKind::kStandby),
                        std::inserter(stored, stored.end()));
      EXPECT_THAT(node->read_numbers(MessageKind::kUnordered), testing::IsEmpty());
    }
    EXPECT_EQ(stored.size(), controller.accepted.size());
    for (const Pump* node : pumps) EXPECT_THAT(list_alarms(*node), testing::IsEmpty());
    EXPECT_THAT(controller.unordered, testing::IsEmpty());
  }

  /// The tolerance of an interval's times, for delayed samples. It is less than the smallest step.
  static constexpr auto kMaxPathDelay = 60s;

  /// TestEnvironment::wall_origin from each time on.
  std::map<Instant, WallTime> wall_origins_{{Instant{}, environment.wall_origin}};
  std::vector<Disk> backups_;
  Disk controller_backup_;
  std::set<NodeId> revoked_ids_;
  std::set<MessageNumber> queued_at_a_move_;
  bool has_lost_pump_disk_ = false;
  bool has_lost_controller_disk_ = false;
  MessageNumber first_counted_number_ = 0;
  bool has_flash_fault_ = false;
};

std::uint64_t read_setting(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return text == nullptr ? default_value : std::stoull(text);
}

void run_seeds(std::uint64_t default_seed_count, FaultSet fault_set, bool has_standbys = false,
               bool has_clock_steps = false) {
  const std::uint64_t first_seed = read_setting("FIELDMESH_FIRST_SEED", 0);
  const std::uint64_t end_seed =
      first_seed + read_setting("FIELDMESH_SEED_COUNT", default_seed_count);
  for (std::uint64_t seed = first_seed; seed < end_seed && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE("FIELDMESH_FIRST_SEED=" + std::to_string(seed));
    ReadingCampaign(seed).run_campaign(fault_set, has_standbys, has_clock_steps);
  }
}

TEST(RandomReadingTest, InvariantsHoldUnderEveryFault) { run_seeds(150, FaultSet::kAll); }

// Few seeds of the test above meet the conditions of the stricter checks.
TEST(RandomReadingTest, LossesAreExactIfTheControllersDiskIsIntact) {
  run_seeds(30, FaultSet::kIntactController);
}

TEST(RandomReadingTest, KillsAndMovesCauseNoAlarmAndNoCopy) {
  run_seeds(30, FaultSet::kIntactDisks);
}

TEST(RandomReadingTest, InvariantsHoldUnderEveryFaultWithFailover) {
  run_seeds(60, FaultSet::kAll, /*has_standbys=*/true);
}

TEST(RandomReadingTest, LossesAreExactWithFailover) {
  run_seeds(30, FaultSet::kIntactController, /*has_standbys=*/true);
}

TEST(RandomReadingTest, FailoverCausesNoAlarmAndNoDisorder) {
  run_seeds(30, FaultSet::kIntactDisks, /*has_standbys=*/true);
}

TEST(RandomReadingTest, InvariantsHoldUnderEveryFaultWithClockSteps) {
  run_seeds(40, FaultSet::kAll, /*has_standbys=*/false, /*has_clock_steps=*/true);
}

TEST(RandomReadingTest, LossesAreExactWithFailoverAndClockSteps) {
  run_seeds(20, FaultSet::kIntactController, /*has_standbys=*/true, /*has_clock_steps=*/true);
}

TEST(RandomReadingTest, ClockStepsCauseNoAlarm) {
  run_seeds(20, FaultSet::kIntactDisks, /*has_standbys=*/false, /*has_clock_steps=*/true);
}

}  // namespace
}  // namespace fieldmesh::test
