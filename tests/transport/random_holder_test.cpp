// Seeded mixes of moves, revocations, outages and lost disks, then a phase without faults.
// For a longer campaign, run with --gtest_shuffle --gtest_repeat=N: each iteration has new seeds.
#include "transport/holder_testbed.h"

namespace fieldmesh::test {
namespace {

class HolderCampaign : HolderTestbed {
 public:
  using Actions = std::vector<std::function<void()>>;

  explicit HolderCampaign(std::uint64_t seed) : HolderTestbed(seed), backups_(pumps.size()) {}

  void run_campaign() {
    run_actions(make_actions());
    check_gaps();
    check_pumps();
    check_readings();
  }

  /// Adds faults of the controller's flash. Each pump's host notices its restores.
  void run_flash_campaign() {
    notices_restores_ = true;
    Actions actions = make_actions();
    actions.insert(
        actions.end(),
        {[this] { corrupt_record(kOutboxRegion); }, [this] { corrupt_record(kInboxControlRegion); },
         [this] { fail_flash_operations(); }, [this] { roll_back_file_system(); }});
    run_actions(actions);
    check_gaps();
  }

 private:
  void run_actions(const Actions& actions) {
    std::vector<double> weights(actions.size());
    for (double& weight : weights) weight = std::array{0, 1, 1, 4}[draw_index(4)];
    weights[0] = 10;
    weights[1] = draw_index(4) == 0 ? 2 : 0;
    std::discrete_distribution<std::size_t> distribution(weights.begin(), weights.end());
    for (int step = 0; step < 100 && !testing::Test::HasFailure(); ++step) {
      actions[distribution(environment.random)]();
      run_for(1ms * (64U << draw_index(11)));
    }
    path.settings = {};
    if (notices_restores_) repair_controller();
    run_for(2h);
  }

  std::size_t draw_index(std::size_t count) { return environment.random() % count; }

  Actions make_actions() {
    return {
        [this] { send_readings(1 + draw_index(3)); },
        [this] { send_readings(400); },
        [this] { move_to_random_pump(); },
        [this] { revoke_random_pump(); },
        [this] { controller.restart_node(); },
        [this] { restart_random_pump(); },
        [this] { back_up_pumps(); },
        [this] { replace_pump_disk(/*is_empty=*/true); },
        [this] { replace_pump_disk(/*is_empty=*/false); },
        [this] { controller_backup_ = copy_disk(controller.disk); },
        [this] { replace_controller_disk(); },
        [this] { randomize_path(); },
    };
  }

  void send_readings(std::size_t count) {
    while (count-- > 0) {
      const auto id = controller.send_message();
      uncertain_count_ += !id && id.error() == SendError::kOutcomeUnknown;
    }
  }

  void move_to_random_pump() {
    const Pump& destination = *pumps[draw_index(pumps.size())];
    if (is_revoked(destination)) return;
    for (const auto& [id, number] : controller.accepted) {
      if (!controller.acknowledged.contains(number)) queued_at_a_move_.insert(number);
    }
    assign_controller(destination);
  }

  void assign_controller(const Pump& destination) {
    assigned_pumps_.insert(&destination);
    move_controller(destination);
  }

  void revoke_random_pump() {
    const Pump& revoked = *pumps[draw_index(pumps.size() - 1)];
    if (is_revoked(revoked)) return;
    has_lost_pump_ = true;
    revoke_pump(revoked);
    if (revoked.identity.get_id() == current_pump_id) assign_controller(*pumps.back());
  }

  void restart_random_pump() {
    Pump& node = *pumps[draw_index(pumps.size())];
    // Only a controller's record stores that the host has noticed a lost disk. See
    // journal/lost-readings-without-gap.md.
    if (emptied_pumps_.contains(&node) && node.disk.pump_store.load_controllers().empty())
      rolled_back_pumps_.insert(&node);
    node.restart_node();
  }

  Disk copy_disk(Disk disk) {
    disk.flash.cycle_power(environment.random());
    return disk;
  }

  void back_up_pumps() {
    for (std::size_t index = 0; index < pumps.size(); ++index)
      backups_[index] = copy_disk(pumps[index]->disk);
  }

  void replace_pump_disk(bool is_empty) {
    const std::size_t index = draw_index(pumps.size());
    has_lost_pump_ = true;
    replaced_pumps_.insert(pumps[index]);
    if (is_empty || backups_[index].pump_store.load_controllers().empty())
      emptied_pumps_.insert(pumps[index]);
    replace_disk(*pumps[index], is_empty ? Disk{} : backups_[index]);
    // The host does not notice a rollback of the whole disk image.
    if (draw_index(2) == 0 || notices_restores_) {
      pumps[index]->transport->handle_restore();
    } else {
      rolled_back_pumps_.insert(pumps[index]);
    }
  }

  /// The backup and the present disk change places, so that either can be the older one.
  void replace_controller_disk() {
    has_lost_controller_disk_ = true;
    for (const auto& [id, number] : controller.accepted) earlier_disk_numbers_.insert(number);
    const Disk previous = copy_disk(controller.disk);
    replace_disk(controller, draw_index(3) == 0 ? Disk{} : controller_backup_);
    if (draw_index(2) == 0) controller_backup_ = previous;
  }

  void roll_back_file_system() {
    const Disk previous = copy_disk(controller.disk);
    // The test node keeps the host's copy id.
    if (read_disk_ids(previous) != read_disk_ids(controller_backup_)) return;
    has_rolled_back_ = true;
    for (const auto& [id, number] : controller.accepted) earlier_disk_numbers_.insert(number);
    controller.disk = controller_backup_;
    controller.restart_node();
    for (const SignedOrder& order : orders) controller.apply_order(order);
    if (draw_index(2) == 0) controller_backup_ = previous;
  }

  static std::pair<DiskId, std::uint32_t> read_disk_ids(Disk disk) {
    FlashMessageStore store(disk.flash);
    return {HolderLedger(store, 0, kPumpId).get_disk_id(), StreamHistory(store).get_copy_id()};
  }

  void corrupt_record(FlashRegion region) {
    MemoryFlash& flash = controller.disk.flash;
    const RecordLog log(flash, region, 0);
    std::vector<LogPosition> positions;
    for (auto record = log.find_record(0); record; record = log.find_record(record->get_end()))
      positions.push_back(record->position);
    if (positions.empty()) return;
    const std::size_t count = std::min<std::size_t>(positions.size(), 1U << draw_index(11));
    const LogPosition position = positions[positions.size() - 1 - draw_index(count)];
    flash.corrupt_byte(region.first_page * kFlashPageBytes +
                           position % (region.page_count * kFlashPageBytes) + kRecordHeaderBytes,
                       1);
    ++corrupt_record_count_;
    has_corrupt_control_record_ |= region.first_page == kInboxControlRegion.first_page;
  }

  /// Ends the faults. The controller gets the orders that it could not store again.
  void repair_controller() {
    controller.disk.flash.inject_io_errors(0, 0);
    controller.restart_node();
    for (const SignedOrder& order : orders) controller.apply_order(order);
  }

  void fail_flash_operations() {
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

  /// Counts the readings that `node` lacks, and that it or a revoked pump has stored on any disk.
  std::size_t count_missing_readings(Pump& node) {
    const MessageNumbers stored = read_sorted_numbers(node);
    return std::ranges::count_if(controller.accepted, [&](const auto& entry) {
      const MessageNumber number = entry.second;
      return !std::ranges::binary_search(stored, number) &&
             std::ranges::any_of(pumps, [&](Pump* holder) {
               return (holder == &node || is_revoked(*holder)) && has_ever_stored(*holder, number);
             });
    });
  }

  static bool has_ever_stored(Pump& node, MessageNumber number) {
    return node.has_stored(number, MessageKind::kApplication) ||
           node.has_stored(number, MessageKind::kUnordered);
  }

  std::set<MessageNumber> read_stored_numbers() const {
    std::set<MessageNumber> stored;
    for (const Pump* node : pumps) {
      if (!is_revoked(*node))
        std::ranges::copy(read_sorted_numbers(*node), std::inserter(stored, stored.end()));
    }
    return stored;
  }

  /// No pump counts a reading that it has or that belongs to another, and no loss is silent.
  void check_gaps() {
    for (Pump* node : pumps) {
      EXPECT_PRED1(is_strictly_increasing, node->read_numbers());
      EXPECT_PRED1(is_strictly_increasing, read_sorted_numbers(*node));
    }
    check_false_gaps();
    check_excess_counts();
    check_silent_losses();
  }

  /// A gap without a count needs a loss at both ends, because either one alone can count.
  void check_false_gaps() {
    const bool has_revoked_pump =
        std::ranges::any_of(assigned_pumps_, [](const Pump* node) { return is_revoked(*node); });
    for (Pump* node : pumps) {
      SCOPED_TRACE("pump " + std::to_string(to_underlying(node->identity.get_id())));
      const bool may_lack_readings =
          assigned_pumps_.contains(node) && (replaced_pumps_.contains(node) || has_revoked_pump);
      for (const MessageGap& gap : node->disk.pump_store.get_gaps()) {
        if (gap.message_count > 0) continue;
        EXPECT_TRUE(has_lost_controller_disk_ || has_rolled_back_ || has_corrupt_control_record_);
        EXPECT_TRUE(assigned_pumps_.contains(node));
        // A pump cannot tell its disk from an image, so an interrupted audit is unverified.
        if (gap.next.sequence == kUnverifiedGapSequence) continue;
        EXPECT_TRUE(may_lack_readings || has_corrupt_control_record_);
      }
    }
  }

  /// The gaps count each reading at most once, and only if no unrevoked pump has it.
  void check_excess_counts() {
    const std::set<MessageNumber> stored = read_stored_numbers();
    std::size_t undelivered_count = uncertain_count_;
    std::size_t missing_count = 0;
    for (const auto& entry : controller.accepted) {
      const MessageNumber number = entry.second;
      std::size_t copy_count = 0;
      for (Pump* node : pumps) copy_count += has_ever_stored(*node, number);
      undelivered_count += copy_count == 0 && corrupt_record_count_ > 0;
      const auto is_revoked_holder = [number](Pump* node) {
        return is_revoked(*node) && has_ever_stored(*node, number);
      };
      const std::size_t revoked_count = std::ranges::count_if(pumps, is_revoked_holder);
      // See journal/reading-in-flight-at-a-move.md, which includes a revoked pump's readings on
      // their way to a successor. A restored disk also repeats its readings.
      const bool may_be_repeated = queued_at_a_move_.contains(number) || revoked_count > 0 ||
                                   earlier_disk_numbers_.contains(number);
      if (copy_count > 1)
        copy_count = may_be_repeated ? std::max<std::size_t>(copy_count - revoked_count, 1) : 1;
      missing_count += copy_count - stored.contains(number);
      // See journal/gap-on-two-successors.md.
      if (earlier_disk_numbers_.contains(number) && revoked_count > 0)
        missing_count += replaced_pumps_.size();
    }
    // See journal/gap-counts-unreadable-messages-of-another-pump.md.
    if (has_lost_controller_disk_ || has_rolled_back_) undelivered_count += corrupt_record_count_;
    std::size_t gap_count = 0;
    for (Pump* node : pumps) {
      if (is_revoked(*node)) continue;
      gap_count += count_lost_messages(*node);
      EXPECT_LE(count_lost_messages(*node), count_missing_readings(*node) + undelivered_count)
          << "pump " << to_underlying(node->identity.get_id());
    }
    EXPECT_LE(gap_count, missing_count + undelivered_count);
  }

  /// True if `holder`, or a successor, need not count a lost reading of an earlier disk.
  bool may_omit_earlier_disks(Pump* holder) const {
    const auto has_gap = [](const Pump* node) {
      return !is_revoked(*node) && has_uncounted_gap(*node);
    };
    if (is_revoked(*holder) ? std::ranges::any_of(pumps, has_gap) : has_gap(holder)) return true;
    // See journal/lost-readings-without-gap.md.
    const bool may_be_forgotten_loan =
        holder != &pump && (emptied_pumps_.contains(holder) || is_revoked(*holder)) &&
        (replaced_pumps_.contains(pumps.front()) || is_revoked(pump));
    return may_be_forgotten_loan || rolled_back_pumps_.contains(holder) || has_rolled_back_;
  }

  /// The gaps count each acknowledged reading that no unrevoked pump has.
  void check_silent_losses() {
    const std::set<MessageNumber> stored = read_stored_numbers();
    std::set<Pump*> exempt_pumps;
    std::size_t gap_count = 0;
    for (Pump* node : pumps) {
      if (may_omit_earlier_disks(node)) exempt_pumps.insert(node);
      if (!is_revoked(*node)) gap_count += count_lost_messages(*node);
    }
    std::size_t missing_count = 0;
    for (const auto& entry : controller.accepted) {
      const MessageNumber number = entry.second;
      if (stored.contains(number)) continue;
      const auto is_holder = [number](Pump* node) { return has_ever_stored(*node, number); };
      if (earlier_disk_numbers_.contains(number) && std::ranges::any_of(exempt_pumps, is_holder))
        continue;
      missing_count +=
          controller.acknowledged.contains(number) || controller.unordered.contains(number);
    }
    EXPECT_GE(gap_count, missing_count);
  }

  void check_pumps() {
    for (Pump* node : pumps) {
      SCOPED_TRACE("pump " + std::to_string(to_underlying(node->identity.get_id())));
      if (has_lost_pump_) continue;
      EXPECT_EQ(count_lost_messages(*node), 0U);
      if (has_lost_controller_disk_) continue;
      EXPECT_THAT(node->read_numbers(MessageKind::kUnordered), testing::IsEmpty());
    }
  }

  void check_readings() {
    EXPECT_EQ(controller.transport->get_queued_count(), 0U);
    EXPECT_THAT(controller.failed, testing::IsEmpty());
    std::multiset<MessageNumber> stored;
    std::size_t gap_count = 0;
    for (const Pump* node : pumps) {
      if (is_revoked(*node)) continue;
      for (const MessageNumber number : read_sorted_numbers(*node)) stored.insert(number);
      gap_count += count_lost_messages(*node);
    }
    std::size_t missing_count = 0;
    std::size_t evicted_count = 0;
    for (const auto& [id, number] : controller.accepted) {
      const bool is_held =
          controller.transport->get_message_state(kPumpId, id) != MessageState::kUnknown;
      ASSERT_TRUE(!is_held || stored.contains(number)) << "reading " << number << " is lost";
      evicted_count += !is_held;
      missing_count += !stored.contains(number);
      if (has_lost_pump_ || has_lost_controller_disk_ || queued_at_a_move_.contains(number))
        continue;
      ASSERT_EQ(stored.count(number), 1U) << "reading " << number;
    }
    if (has_lost_controller_disk_) return;
    EXPECT_GE(gap_count, missing_count);
    if (evicted_count == 0) {
      EXPECT_EQ(gap_count, 0U);
    }
  }

  std::vector<Disk> backups_;
  Disk controller_backup_;
  std::set<MessageNumber> queued_at_a_move_;
  /// The readings from before the last replacement of the controller's disk.
  std::set<MessageNumber> earlier_disk_numbers_;
  bool has_lost_pump_ = false;
  bool has_lost_controller_disk_ = false;
  std::size_t uncertain_count_ = 0;
  std::size_t corrupt_record_count_ = 0;
  bool has_rolled_back_ = false;
  bool has_corrupt_control_record_ = false;
  /// The pumps that any table has given the controller.
  std::set<const Pump*> assigned_pumps_{&pump};
  /// The pumps that have lost a disk; of those, the ones that lost the controller's record, and the
  /// ones that do not know of the loss.
  std::set<const Pump*> replaced_pumps_;
  std::set<const Pump*> emptied_pumps_;
  std::set<const Pump*> rolled_back_pumps_;
  bool notices_restores_ = false;
};

void run_seeds(std::uint64_t seed_count, void (HolderCampaign::*run)()) {
  const std::uint64_t first_seed =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() * seed_count : 0;
  for (std::uint64_t seed = first_seed;
       seed < first_seed + seed_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    (HolderCampaign(seed).*run)();
  }
}

TEST(RandomHolderTest, EachReadingIsOnAnUnrevokedPumpOrInAGap) {
  run_seeds(60, &HolderCampaign::run_campaign);
}

TEST(RandomHolderTest, GapsAreNeitherTooLargeNorMissingWithFlashFaults) {
  run_seeds(40, &HolderCampaign::run_flash_campaign);
}

}  // namespace
}  // namespace fieldmesh::test
