// A revoked controller states no position, so only the time can end a pump's doubt about its valve.
#include "support/transport/valve_fixture.h"

namespace fieldmesh::test {
namespace {

struct RevokedValveTest : ValveTest {
  void revoke_unreachable_controller() {
    pump.apply_order(environment.authority.sign_revocation({&kControllerId, 1}).value());
  }
  ValvePosition get_stored_position() {
    return infer_valve_state(pump.disk.pump_store, kControllerId, /*is_revoked=*/true,
                             pump.transport->read_clocks())
        .position;
  }
};

TEST_F(RevokedValveTest, ValveIsClosedOnceAnOpenFromBeforeTheBootMustHaveEnded) {
  close_valve();
  run_for(5s);
  const Disk image = pump.disk;
  open_valve(kMaxValveDuration);
  run_for(5s);
  path.settings.is_reachable = false;
  pump.restart_node(image);
  revoke_unreachable_controller();
  run_for(kMaxValveDuration - 1min);
  ASSERT_TRUE(controller.is_valve_open);
  EXPECT_EQ(get_stored_position(), ValvePosition::kUnknown);
  run_for(10min);
  ASSERT_FALSE(controller.is_valve_open);
  EXPECT_EQ(get_stored_position(), ValvePosition::kClosed);
  pump.restart_node();
  EXPECT_EQ(pump.transport->get_valve_state(kControllerId).position, ValvePosition::kClosed);
}

TEST_F(RevokedValveTest, ValveIsClosedAtOnceIfTheRevocationIsLongAfterTheBoot) {
  path.settings.is_reachable = false;
  pump.restart_node();
  run_for(kMaxValveDuration + 10min);
  revoke_unreachable_controller();
  run_for(1s);
  EXPECT_EQ(get_stored_position(), ValvePosition::kClosed);
}

TEST_F(RevokedValveTest, ValveStaysUnknownIfATemporaryPumpMayStillCommandIt) {
  path.settings.is_reachable = false;
  for (const AssignmentMap& table : {AssignmentMap{{kPumpId, NodeId{9}}}, AssignmentMap{}})
    pump.apply_order(environment.authority.sign_assignments(table, {}).value());
  revoke_unreachable_controller();
  run_for(kMaxValveDuration + 10min);
  EXPECT_EQ(get_stored_position(), ValvePosition::kUnknown);
}

}  // namespace
}  // namespace fieldmesh::test
