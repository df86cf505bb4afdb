#include "transport/testbed.h"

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
    std::size_t count = 0;
    for (const MessageGap& gap : pump.disk.pump_store.get_gaps()) count += gap.message_count;
    return count;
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
