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
        [this] { pumps[draw_index(pumps.size())]->restart_node(); },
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
    move_controller(destination);
  }

  void revoke_random_pump() {
    const Pump& revoked = *pumps[draw_index(pumps.size() - 1)];
    if (is_revoked(revoked)) return;
    has_lost_pump_ = true;
    revoke_pump(revoked);
    if (revoked.identity.get_id() == current_pump_id) move_controller(*pumps.back());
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
    has_emptied_borrower_ |=
        index > 0 && (is_empty || backups_[index].pump_store.load_controllers().empty());
    has_lost_lender_disk_ |= index == 0;
    replace_disk(*pumps[index], is_empty ? Disk{} : backups_[index]);
    // The host does not notice a rollback of the whole disk image.
    if (draw_index(2) == 0 || notices_restores_) pumps[index]->transport->handle_restore();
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
               return (holder == &node || is_revoked(*holder)) &&
                      (holder->has_stored(number, MessageKind::kApplication) ||
                       holder->has_stored(number, MessageKind::kUnordered));
             });
    });
  }

  /// No pump counts a reading that it has or that belongs to another, and no loss is silent.
  void check_gaps() {
    std::set<MessageNumber> stored;
    std::size_t gap_count = 0;
    bool has_unknown_count = false;
    bool has_unverified_gap = false;
    for (Pump* node : pumps) {
      EXPECT_PRED1(is_strictly_increasing, node->read_numbers());
      EXPECT_PRED1(is_strictly_increasing, read_sorted_numbers(*node));
      if (is_revoked(*node)) continue;
      std::ranges::copy(read_sorted_numbers(*node), std::inserter(stored, stored.end()));
      gap_count += count_lost_messages(*node);
      for (const MessageGap& gap : node->disk.pump_store.get_gaps()) {
        if (gap.message_count > 0) continue;
        (gap.next.sequence == kUnverifiedGapSequence ? has_unverified_gap : has_unknown_count) =
            true;
      }
    }
    check_false_gaps();
    std::size_t undelivered_count = uncertain_count_;
    std::size_t missing_count = 0;
    for (const auto& entry : controller.accepted) {
      const MessageNumber number = entry.second;
      if (stored.contains(number)) continue;
      const bool was_stored = std::ranges::any_of(pumps, [number](Pump* node) {
        return node->has_stored(number, MessageKind::kApplication) ||
               node->has_stored(number, MessageKind::kUnordered);
      });
      undelivered_count += !was_stored && corrupt_record_count_ > 0;
      // An unverified gap stands only for the readings of earlier disks.
      if (has_unverified_gap && earlier_disk_numbers_.contains(number)) continue;
      missing_count +=
          controller.acknowledged.contains(number) || controller.unordered.contains(number);
    }
    // See journal/gap-counts-unreadable-messages-of-another-pump.md.
    if (has_lost_controller_disk_ || has_rolled_back_) undelivered_count += corrupt_record_count_;
    for (Pump* node : pumps) {
      if (is_revoked(*node)) continue;
      EXPECT_LE(count_lost_messages(*node), count_missing_readings(*node) + undelivered_count)
          << "pump " << to_underlying(node->identity.get_id());
    }
    // See journal/lost-readings-without-gap.md.
    const bool may_be_forgotten_loan = has_lost_controller_disk_ && has_emptied_borrower_ &&
                                       (has_lost_lender_disk_ || is_revoked(pump));
    if (!has_unknown_count && !has_rolled_back_ && !may_be_forgotten_loan) {
      EXPECT_GE(gap_count, missing_count);
    }
  }

  /// A gap without a count needs a lost or revoked pump, or a corrupt record.
  void check_false_gaps() {
    if (has_lost_pump_ || corrupt_record_count_ > 0) return;
    for (const Pump* node : pumps) {
      for (const MessageGap& gap : node->disk.pump_store.get_gaps()) {
        // See journal/false-readings-lost-alarm.md.
        const bool may_be_interrupted_audit = (has_lost_controller_disk_ || has_rolled_back_) &&
                                              gap.next.sequence != kUnverifiedGapSequence;
        EXPECT_TRUE(gap.message_count > 0 || may_be_interrupted_audit)
            << "pump " << to_underlying(node->identity.get_id());
      }
    }
  }

  void check_pumps() {
    check_false_gaps();
    for (Pump* node : pumps) {
      SCOPED_TRACE("pump " + std::to_string(to_underlying(node->identity.get_id())));
      EXPECT_PRED1(is_strictly_increasing, node->read_numbers());
      EXPECT_PRED1(is_strictly_increasing, read_sorted_numbers(*node));
      if (!is_revoked(*node)) {
        EXPECT_LE(count_lost_messages(*node), count_missing_readings(*node));
      }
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
  bool has_emptied_borrower_ = false;
  bool has_lost_lender_disk_ = false;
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
