#include "support/transport/testbed.h"

namespace fieldmesh::test {
namespace {

struct DiskGenerationTest : SessionTest {
  /// The pump acknowledges nothing after the open, so sequence numbers reveal no lost disk.
  void open_valve_without_report() {
    path.settings.drop_filter = [](const Datagram& datagram) {
      return datagram.has_type(SegmentType::kUpValve);
    };
    ASSERT_TRUE(pump.transport->send_valve_command(kControllerId, {ValveAction::kOpen, 10h, 1h}));
    run_for(1s);
    ASSERT_TRUE(controller.is_valve_open);
    path.settings.drop_filter = {};
  }
};

TEST_F(DiskGenerationTest, EmptyDiskClosesTheValve) {
  open_valve_without_report();
  pump.restart_node(Disk{});
  run_for(2min);
  EXPECT_FALSE(controller.is_valve_open);
}

TEST_F(DiskGenerationTest, RestoreClosesTheValveEvenIfThePumpRestartsAgain) {
  open_valve_without_report();
  run_for(1min);
  pump.restart_node();
  pump.transport->handle_restore();
  run_for(100ms);
  pump.restart_node();
  run_for(2min);
  EXPECT_FALSE(controller.is_valve_open);
}

TEST_F(DiskGenerationTest, RestartKeepsTheValveOpen) {
  open_valve_without_report();
  pump.restart_node();
  run_for(2min);
  EXPECT_TRUE(controller.is_valve_open);
}

TEST_F(DiskGenerationTest, RestoredPumpSolicitsASessionForACommand) {
  pump.restart_node();
  pump.transport->handle_restore();
  pump.send_messages(1);
  run_for(5s);
  EXPECT_EQ(path.count_segments(SegmentType::kHello), 1);
  EXPECT_EQ(controller.read_numbers(), make_numbers(0, 1));
}

}  // namespace
}  // namespace fieldmesh::test
