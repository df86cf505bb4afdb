// The gaps of nodes whose disks are from a version without disk ids.
#include <gtest/gtest-spi.h>

#include "transport/holder_testbed.h"

namespace fieldmesh::test {
namespace {

struct UpgradedGapTest : testing::Test, HolderTestbed {
  /// Returns the disk of `node` with a controller record that names no disk.
  static Disk drop_loss_account(const Pump& node) {
    Disk disk = node.disk;
    ControllerRecord record = parse_controller_row(disk.pump_store.load_controllers().at(0));
    record.losses = {};
    record.position_disk_id = record.last_stored_disk_id = {};
    EXPECT_TRUE(disk.pump_store.commit_batch(
        {.controllers = {encode_controller_row(kControllerId, record)}}));
    return disk;
  }
  /// Returns the controller's disk without the records that version 0.2.0 lacks.
  Disk drop_ledgers() const {
    Disk disk = controller.disk;
    // The control log has not wrapped, so positions are offsets.
    const RecordLog log(disk.flash, kInboxControlRegion, 0);
    constexpr std::array kNewTypes{RecordType::kHolderLedger, RecordType::kStreamHistory,
                                   RecordType::kOrphanLedger, RecordType::kCopyHistory};
    for (auto record = log.find_record(0); record; record = log.find_record(record->get_end())) {
      if (std::ranges::count(kNewTypes, record->type) == 0) continue;
      disk.flash.corrupt_byte(
          kInboxControlRegion.first_page * kFlashPageBytes + record->position + kRecordHeaderBytes,
          1);
    }
    return disk;
  }
  /// The host gives such a disk its first copy id.
  void upgrade_controller() { controller.restart_node(drop_ledgers()); }
  /// Returns the pump's backup from before the upgrade.
  Disk upgrade_nodes() {
    Disk backup = drop_loss_account(pump);
    pump.restart_node(backup);
    upgrade_controller();
    return backup;
  }
  void expect_count_after_loss(const Disk& pump_disk, std::size_t expected_count) {
    run_for(2min);
    EXPECT_THAT(pump.disk.pump_store.get_gaps(), testing::IsEmpty());
    replace_disk(pump, pump_disk);
    run_for(10min);
    EXPECT_EQ(count_lost_messages(pump), expected_count);
    EXPECT_FALSE(has_uncounted_gap(pump));
  }
};

TEST_F(UpgradedGapTest, ReadingsOfADiskThatWasReplacedBeforeTheUpgradeAreCounted) {
  deliver_readings(30);
  replace_disk(controller);
  deliver_readings(5);
  const Disk backup = upgrade_nodes();
  deliver_readings(40);
  expect_count_after_loss(backup, 0);
  expect_count_after_loss({}, 30);
}

TEST_F(UpgradedGapTest, ReadingsThatARestoreBeforeTheUpgradeHasDroppedAreCounted) {
  deliver_readings(4);
  const Disk copy = controller.disk;
  deliver_readings(9);
  replace_disk(controller, copy);
  deliver_readings(2);
  upgrade_nodes();
  expect_count_after_loss({}, 9);
}

TEST_F(UpgradedGapTest, ReadingsOfADiskThatIsReplacedAtTheUpgradeAreCounted) {
  deliver_readings(7);
  pump.restart_node(drop_loss_account(pump));
  replace_disk(controller);
  expect_count_after_loss({}, 7);
}

TEST_F(UpgradedGapTest, OldBackupDoesNotRepeatTheRangeOfADiskThatWasReplacedAfterTheUpgrade) {
  deliver_readings(7);
  const Disk backup = upgrade_nodes();
  run_for(2min);
  replace_disk(controller);
  for (const Disk& disk : {backup, Disk{}}) {
    run_for(2min);
    EXPECT_EQ(count_lost_messages(pump), 0U);
    replace_disk(pump, disk);
  }
  run_for(10min);
  EXPECT_EQ(count_lost_messages(pump), 7U);
}

TEST_F(UpgradedGapTest, OldCopyOfTheControllerKeepsTheRangeOfItsEarlierDisk) {
  deliver_readings(6);
  replace_disk(controller);
  deliver_readings(9);
  const Disk old_copy = drop_ledgers();
  upgrade_nodes();
  run_for(2min);
  replace_disk(controller, old_copy);
  expect_count_after_loss({}, 6);
}

TEST_F(UpgradedGapTest, OldCopyOfTheControllerIsReportedByAPumpWithANewBackup) {
  deliver_readings(3);
  const Disk old_copy = drop_ledgers();
  upgrade_nodes();
  deliver_readings(1);
  const Disk backup = pump.disk;
  deliver_readings(5);
  replace_disk(pump, backup);
  pump.transport->handle_restore();
  replace_disk(controller, old_copy);
  run_for(10min);
  EXPECT_TRUE(claims_loss(pump));
}

// A known issue: see journal/upgrade-looks-like-another-disk.md.
TEST_F(UpgradedGapTest, KnownIssueOldCopiesOfBothNodesLeaveNoGap) {
  deliver_readings(3);
  const Disk old_copy = drop_ledgers();
  const Disk backup = upgrade_nodes();
  deliver_readings(5);
  replace_disk(pump, backup);
  pump.transport->handle_restore();
  replace_disk(controller, old_copy);
  run_for(10min);
  const bool has_gap = has_uncounted_gap(pump);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_gap), "has_gap");
}

TEST_F(UpgradedGapTest, StreamsAndLoansOfOneDiskLeaveNoGap) {
  for (int boot_index = 0; boot_index < 3; ++boot_index) {
    controller.restart_node();
    deliver_readings(3);
    move_controller(*pumps[1]);
    deliver_readings(2);
    move_controller(pump);
    deliver_readings(1);
  }
  upgrade_nodes();
  expect_count_after_loss({}, 0);
}

TEST_F(UpgradedGapTest, UpgradedLogOfADeviceThatWasInstalledDuringALoanIsNoRestoredCopy) {
  path.settings.drop_filter = drop_upward;
  move_controller(*pumps[1]);
  replace_disk(controller);
  deliver_readings(5);
  replace_disk(pump);
  pump.transport->handle_restore();
  upgrade_controller();
  path.settings = {};
  run_for(10min);
  EXPECT_TRUE(has_uncounted_gap(pump));
  EXPECT_FALSE(claims_loss(pump));
}

TEST_F(UpgradedGapTest, PowerLossDuringTheUpgradeIsNoRestore) {
  deliver_readings(3);
  const Disk released_disk = drop_ledgers();
  bool has_lost_power = true;
  for (std::uint64_t operation_count = 0; has_lost_power; ++operation_count) {
    controller.transport.reset();
    controller.disk = released_disk;
    MemoryFlash& flash = controller.disk.flash;
    flash.schedule_power_loss(operation_count);
    const TransportContext context = controller.make_context();
    FlashMessageStore first_store(flash);
    Outbox(context, first_store).set_disk_copy_id(1);
    has_lost_power = flash.has_lost_power();
    flash.cycle_power(operation_count);

    FlashMessageStore store(flash);
    Outbox outbox(context, store);
    outbox.set_disk_copy_id(1);
    StreamControl control;
    outbox.add_disk_state(kPumpId, control);
    ASSERT_EQ(control.orphan_coverage, OrphanCoverage::kComplete) << operation_count;
    ASSERT_EQ(control.disk->copy_begin, SequenceNumber{}) << operation_count;
  }
}

TEST_F(UpgradedGapTest, OldBackupOfASecondSuccessorLeavesNoGap) {
  Pump& successor = *pumps[2];
  const NodeId first_id = pumps[1]->identity.get_id();
  revoke_pump(pump);
  apply_order(environment.authority.sign_assignments({{kPumpId, first_id}}, {}).value());
  revoke_pump(*pumps[1]);
  const AssignmentMap table{{kPumpId, first_id}, {first_id, successor.identity.get_id()}};
  apply_order(environment.authority.sign_assignments(table, {}).value());
  deliver_readings(3);
  // Such a backup has no orders.
  successor.restart_node(Disk{.pump_store = drop_loss_account(successor).pump_store});
  successor.transport->handle_restore();
  for (const std::size_t index : {0, 2, 3}) successor.apply_order(orders[index]);
  upgrade_controller();
  run_for(10min);
  EXPECT_THAT(successor.disk.pump_store.get_gaps(), testing::IsEmpty());
}

}  // namespace
}  // namespace fieldmesh::test
