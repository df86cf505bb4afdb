#include "support/transport/reading_oracles.h"

namespace fieldmesh::test {
namespace {

struct RefillTest : SessionTest {
  void deliver_readings(std::size_t count) {
    for (; count > 0; count -= 100) {
      controller.send_messages(100);
      run_for(1min);
    }
  }
  std::size_t count_lost_messages() const {
    return count_covered_messages(pump, CoverageState::kMissing);
  }
};

TEST_F(RefillTest, StartsWithTheAnswerToTheFirstCommand) {
  for (const std::size_t count : {100, 200}) {
    const Disk backup = pump.disk;
    deliver_readings(count);
    const MessageNumbers expected = pump.read_numbers();
    pump.restart_node(backup);
    pump.send_messages(1);
    run_for(20s);
    EXPECT_EQ(pump.read_numbers(), expected);
  }
  EXPECT_EQ(count_lost_messages(), 0);
}

TEST_F(RefillTest, ReportsWhatTheLogNoLongerHolds) {
  deliver_readings(100);
  const Disk earlier_boot_backup = pump.disk;
  deliver_readings(100);
  controller.restart_node();
  deliver_readings(100);
  const Disk same_boot_backup = pump.disk;
  deliver_readings(1500);
  for (const Disk& disk : {same_boot_backup, earlier_boot_backup, Disk{}}) {
    pump.restart_node(disk);
    run_for(10min);
    EXPECT_GT(count_lost_messages(), 200);
    EXPECT_EQ(pump.read_numbers().size() + count_lost_messages(), 1800);
  }
}

TEST_F(RefillTest, UsesTheWindow) {
  deliver_readings(1000);
  path.settings.receipt_delay = {};
  pump.restart_node(Disk{});
  while (pump.read_numbers().empty()) run_for(10ms);
  run_for(100 * 2 * path.settings.latency);  // A tenth of the round trips of one message each.
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 1000));
}

TEST_F(RefillTest, RestartCostsOnePageHoweverManyBootsTheLogHas) {
  for (int boot_index = 0; boot_index < 30; ++boot_index) {
    controller.restart_node();
    path.history.clear();
    controller.send_messages(1);
    run_for(10s);
    ASSERT_EQ(path.count_segments(SegmentType::kUpControl), 1U);
  }
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 30));
}

TEST_F(RefillTest, SteadyReadingsWriteNoRangeAndNoControlSegment) {
  deliver_readings(100);
  const std::vector<ReadingRange> rows = pump.disk.pump_store.load_ranges(kControllerId);
  pump.restart_node();
  path.history.clear();
  for (int index = 0; index < 10; ++index) {
    controller.send_messages(1);
    run_for(30s);
  }
  EXPECT_EQ(pump.disk.pump_store.load_ranges(kControllerId), rows);
  EXPECT_EQ(count_covered_messages(pump, CoverageState::kComplete), 110U);
  EXPECT_EQ(path.count_segments(SegmentType::kUpControl), 0U);
  EXPECT_EQ(path.count_segments(SegmentType::kDownControl), 0U);
}

TEST_F(RefillTest, ReplacedOrRestoredControllerDiskIsNoGap) {
  deliver_readings(1400);
  const Disk backup = controller.disk;
  for (const Disk& disk : {Disk{}, backup}) {
    deliver_readings(100);
    controller.restart_node(disk);
  }
  deliver_readings(100);
  EXPECT_EQ(pump.read_numbers().size(), 1700);
  EXPECT_EQ(count_lost_messages(), 0);
}

}  // namespace
}  // namespace fieldmesh::test
