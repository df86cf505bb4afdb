// A revoked controller closes its valve, whichever side of a partition has the higher epoch.
#include <gtest/gtest.h>

#include "support/mesh/node_device.h"

namespace fieldmesh::test {
namespace {

/// The parameter is the number of epochs by which the controller advances while it is cut off.
class ValveExclusionTest : public testing::TestWithParam<std::uint32_t> {
 protected:
  void SetUp() override {
    mesh.run_for(30s);
    ASSERT_TRUE(
        pump.get_pump().stage_valve_command(controller.id, {ValveAction::kOpen, 10h, 1min}));
    mesh.run_for(10s);
    mesh.disconnect_devices(pump.id, controller.id);
    for (std::uint32_t index = 0; index < GetParam(); ++index)
      ASSERT_TRUE(controller.get_node().submit_order(mesh.sign_revocation(NodeId{100 + index})));
  }
  bool is_valve_open_after_heal() {
    mesh.run_for(5min);
    EXPECT_TRUE(controller.get_controller().get_valve_close_time());
    mesh.connect_devices(pump.id, controller.id);
    mesh.run_for(3min);
    return controller.get_controller().get_valve_close_time().has_value();
  }

  TestMesh mesh;
  NodeDevice& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  NodeDevice& controller = mesh.add_device<NodeDevice>(NodeId{2}, {pump.id});
};

TEST_P(ValveExclusionTest, RevokedControllerClosesItsValve) {
  ASSERT_TRUE(pump.get_node().submit_order(mesh.sign_revocation(controller.id)));
  EXPECT_FALSE(is_valve_open_after_heal());
}

TEST_P(ValveExclusionTest, UnrevokedControllerKeepsItsValveOpen) {
  ASSERT_TRUE(pump.get_node().submit_order(mesh.sign_revocation(NodeId{99})));
  EXPECT_TRUE(is_valve_open_after_heal());
}

INSTANTIATE_TEST_SUITE_P(Epochs, ValveExclusionTest, testing::Values(0, 1, 2));

}  // namespace
}  // namespace fieldmesh::test
