// A pump whose store refuses every commit.
#include "support/transport/reading_oracles.h"

namespace fieldmesh::test {
namespace {

struct FailingStoreTest : SessionTest {
  FailingStoreTest() {
    controller.send_messages(3);
    EXPECT_TRUE(pump.transport->send_valve_command(kControllerId, {ValveAction::kOpen, 2h, 60s}));
    run_for(10s);
    EXPECT_TRUE(controller.is_valve_open);
    pump.disk.pump_store.set_disk_full(true);
    controller.send_messages(2);
    run_for(5s);
  }
};

TEST_F(FailingStoreTest, HandshakeAcknowledgesNothingAndLosesNothing) {
  for (int boot = 0; boot < 3; ++boot) {
    path.history.clear();
    controller.restart_node();
    controller.send_messages(1);
    run_for(30s);
    EXPECT_GT(path.count_segments(SegmentType::kHelloReply), 0);
  }
  EXPECT_EQ(controller.acknowledged.size(), 3);
  pump.disk.pump_store.set_disk_full(false);
  run_for(120s);
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 8));
  EXPECT_EQ(controller.acknowledged.size(), 8);
}

TEST_F(FailingStoreTest, StoredMessageReachesARestartedController) {
  pump.disk.pump_store.set_disk_full(false);
  path.settings.drop_filter = drop_downward;
  pump.send_messages(1);
  pump.disk.pump_store.set_disk_full(true);
  controller.restart_node();
  controller.send_messages(1);
  run_for(5s);
  path.settings.drop_filter = {};
  run_for(60s);
  EXPECT_EQ(controller.read_numbers(), make_numbers(0, 1));
}

TEST_F(FailingStoreTest, RestartAfterAHandshakeLosesNothing) {
  controller.restart_node();
  controller.send_messages(2);
  run_for(30s);
  pump.disk.pump_store.set_disk_full(false);
  pump.restart_node();
  run_for(120s);
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 7));
  EXPECT_TRUE(list_alarms(pump).empty());
}

}  // namespace
}  // namespace fieldmesh::test
