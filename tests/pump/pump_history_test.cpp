// What a controller remembers of its earlier pumps.
#include "support/transport/holder_testbed.h"

namespace fieldmesh::test {
namespace {

struct PumpHistoryTest : testing::Test, HolderTestbed {};

TEST_F(PumpHistoryTest, NewTemporaryPumpDeliversAMessageOfAnEarlierBootAfterManyAssignments) {
  for (std::size_t count = 0; count < PumpHistory::capacity(); ++count) {
    move_controller(count % 2 == 0 ? *pumps[1] : pump);
    deliver_readings(1);
  }
  Pump& temporary_pump = *pumps[2];
  temporary_pump.acknowledgement_check = pump.acknowledgement_check;
  const SignedOrder order =
      environment.authority
          .sign_assignments({{kControllerId, temporary_pump.identity.get_id()}}, {})
          .value();
  path.settings.drop_filter = [&](const Datagram& datagram) {
    return datagram.origin == temporary_pump.identity.get_id();
  };
  temporary_pump.apply_order(order);
  temporary_pump.send_messages(1);
  run_for(1min);
  temporary_pump.restart_node();
  pump.restart_node();
  pump.send_messages(1);
  run_for(2min);
  path.settings = {};
  apply_order(order);
  run_for(5min);
  EXPECT_THAT(temporary_pump.acknowledged, testing::ElementsAre(0));
}

TEST(PowerLossAtAMoveTest, KeepsTheTemporaryPumpsMessageOfAnEarlierBoot) {
  for (std::uint64_t operation_count = 0; operation_count < 12; ++operation_count) {
    HolderTestbed testbed;
    HolderTestbed::Pump& temporary_pump = *testbed.pumps[1];
    temporary_pump.acknowledgement_check = testbed.pump.acknowledgement_check;
    const NodeId temporary_pump_id = temporary_pump.identity.get_id();
    const SignedOrder order =
        testbed.environment.authority.sign_assignments({{kControllerId, temporary_pump_id}}, {})
            .value();
    testbed.path.settings.drop_filter = [&](const Datagram& datagram) {
      return datagram.origin == temporary_pump_id;
    };
    temporary_pump.apply_order(order);
    temporary_pump.send_messages(1);
    testbed.run_for(1min);
    temporary_pump.restart_node();
    testbed.pump.restart_node();
    testbed.pump.send_messages(1);
    testbed.run_for(2min);
    testbed.apply_order(order);
    testbed.controller.disk.flash.schedule_power_loss(operation_count);
    testbed.path.settings = {};
    testbed.run_for(5min);
    EXPECT_THAT(temporary_pump.acknowledged, testing::ElementsAre(0)) << operation_count;
  }
}

TEST(AppendIntervalTest, EvictsAPumpOnlyIfEachIntervalHasAnother) {
  PumpHistory history;
  SequenceNumber begin{};
  const auto append_pump = [&](std::uint32_t id) {
    append_interval(history, {NodeId{id}, std::exchange(begin, begin + 1)});
  };
  append_pump(1);
  for (std::uint32_t count = 0; count < 20; ++count) append_pump(2 + count % 2);
  EXPECT_EQ(history[0].pump_id, NodeId{1});
  EXPECT_EQ(history[0].begin, history[1].begin);
  for (std::uint32_t id = 4; id <= PumpHistory::capacity(); ++id) {
    EXPECT_FALSE(may_lack_pump(history));
    append_pump(id);
  }
  EXPECT_EQ(history[0].pump_id, NodeId{1});
  for (const std::uint32_t id : {9, 5, 6, 5}) {
    append_pump(id);
    EXPECT_TRUE(may_lack_pump(history));
  }
}

}  // namespace
}  // namespace fieldmesh::test
