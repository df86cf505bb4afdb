// A pump that starts from a backup.
#include <gtest/gtest.h>

#include "mesh/node_device.h"

namespace fieldmesh::test {
namespace {

/// pump - relay - leaf.
class QuarantineTest : public testing::Test {
 protected:
  QuarantineTest() { mesh.run_for(30s); }

  void restore_pump() {
    pump.restart_node();
    pump.get_pump().get_quarantine().set_active(true);
  }
  void exchange_payloads_with_relay() {
    ASSERT_TRUE(relay.get_node().send_message(pump.id, to_bytes("reading")));
    ASSERT_TRUE(pump.get_node().send_message(relay.id, to_bytes("command")));
    ASSERT_TRUE(pump.get_pump().stage_valve_command(relay.id, kCloseCommand));
    mesh.run_for(120s);
  }

  TestMesh mesh;
  NodeDevice& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  NodeDevice& relay = mesh.add_device<NodeDevice>(NodeId{2}, {pump.id});
  NodeDevice& leaf = mesh.add_device<NodeDevice>(NodeId{3}, {relay.id});
};

TEST_F(QuarantineTest, ControllerBehindTheOnlyNeighborIsTheSecondWitness) {
  mesh.disconnect_devices(relay.id, leaf.id);
  restore_pump();
  exchange_payloads_with_relay();
  EXPECT_FALSE(pump.get_node().read_inbox({}));
  EXPECT_FALSE(relay.get_node().read_inbox({}));

  mesh.connect_devices(relay.id, leaf.id);
  mesh.run_for(300s);
  EXPECT_TRUE(pump.get_node().read_inbox({}));
  EXPECT_TRUE(relay.get_node().read_inbox({}));
}

TEST_F(QuarantineTest, WitnessOfAnEarlierStateDoesNotCount) {
  mesh.disconnect_devices(relay.id, leaf.id);
  restore_pump();
  mesh.run_for(60s);
  ASSERT_TRUE(leaf.get_node().submit_order(mesh.sign_revocation(relay.id)));
  mesh.connect_devices(pump.id, leaf.id);
  mesh.run_for(120s);
  ASSERT_EQ(pump.get_status().state.epoch, Epoch{1});
  EXPECT_TRUE(pump.get_pump().get_quarantine().is_active());
}

}  // namespace
}  // namespace fieldmesh::test
