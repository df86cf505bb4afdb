// A pump that starts from its own disk, an image, a backup or an empty disk.
#include <gtest/gtest.h>

#include "support/mesh/node_device.h"

namespace fieldmesh::test {
namespace {

/// pump - relay - leaf.
class QuarantineTest : public testing::Test {
 protected:
  QuarantineTest() { mesh.run_for(30s); }

  void restore_pump(FarmRecords records = {}) {
    pump.restart_node();
    pump.get_pump().get_quarantine().start_quarantine(true, std::move(records));
  }
  void restart_pump_with_listed_ids(std::set<NodeId> ids) {
    pump.restart_node();
    pump.get_pump().get_quarantine().start_quarantine(false, {.revoked_ids = std::move(ids)});
  }
  void exchange_payloads_with_relay() {
    ASSERT_TRUE(relay.get_node().send_message(pump.id, to_bytes("reading")));
    ASSERT_TRUE(pump.get_node().send_message(relay.id, to_bytes("command")));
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

TEST_F(QuarantineTest, ListedRelayIsServedOnceAControllerBehindItLacksTheOrderToo) {
  ASSERT_TRUE(leaf.get_node().send_message(pump.id, to_bytes("reading")));
  mesh.run_for(30s);
  mesh.disconnect_devices(relay.id, leaf.id);
  pump.restart_node();
  pump.get_pump().get_quarantine().start_quarantine(false, {.revoked_ids = {relay.id}});
  exchange_payloads_with_relay();
  EXPECT_FALSE(relay.get_node().read_inbox({}));

  mesh.connect_devices(relay.id, leaf.id);
  mesh.run_for(120s);
  EXPECT_TRUE(relay.get_node().read_inbox({}));
}

TEST_F(QuarantineTest, ListedRelayIsServedAlthoughTheControllerBehindItKeepsItsSession) {
  ASSERT_TRUE(leaf.get_node().send_message(pump.id, to_bytes("reading")));
  mesh.run_for(30s);
  pump.restart_node();
  pump.get_pump().get_quarantine().start_quarantine(false, {.revoked_ids = {relay.id}});
  ASSERT_TRUE(pump.get_node().send_message(relay.id, to_bytes("command")));
  mesh.run_for(30s);
  EXPECT_TRUE(relay.get_node().read_inbox({}));
}

TEST_F(QuarantineTest, ListedRelayIsServedWhileTheControllerBehindItIsReassigned) {
  ASSERT_TRUE(leaf.get_node().send_message(pump.id, to_bytes("reading")));
  mesh.run_for(30s);
  const auto order = mesh.authority.sign_assignments({{leaf.id, kSecondMeshPumpId}});
  ASSERT_TRUE(pump.get_node().submit_order(order.value().bytes));
  mesh.run_for(60s);
  restart_pump_with_listed_ids({relay.id});
  exchange_payloads_with_relay();
  EXPECT_TRUE(relay.get_node().read_inbox({}));
}

TEST_F(QuarantineTest, ListedRelayIsServedAlthoughTheLentControllerHasLostItsDisk) {
  mesh.add_device<NodeDevice>(kSecondMeshPumpId, {leaf.id});
  ASSERT_TRUE(leaf.get_node().send_message(pump.id, to_bytes("reading")));
  mesh.run_for(30s);
  const auto order = mesh.authority.sign_assignments({{leaf.id, kSecondMeshPumpId}});
  ASSERT_TRUE(pump.get_node().submit_order(order.value().bytes));
  mesh.run_for(60s);
  leaf.flash = {};
  leaf.forget_observed_state();
  leaf.restart_node();
  mesh.run_for(60s);
  restart_pump_with_listed_ids({relay.id, kSecondMeshPumpId});
  exchange_payloads_with_relay();
  EXPECT_TRUE(relay.get_node().read_inbox({}));
}

TEST_F(QuarantineTest, OnlyAnUnlistedPumpBehindTheListedRelayCounts) {
  mesh.add_device<NodeDevice>(kSecondMeshPumpId, {leaf.id});
  ASSERT_TRUE(relay.get_node().send_message(pump.id, to_bytes("reading")));
  mesh.run_for(30s);
  restart_pump_with_listed_ids({relay.id, leaf.id, kSecondMeshPumpId});
  exchange_payloads_with_relay();
  EXPECT_FALSE(relay.get_node().read_inbox({}));

  restart_pump_with_listed_ids({relay.id, leaf.id});
  mesh.run_for(120s);
  EXPECT_TRUE(relay.get_node().read_inbox({}));
}

/// A second pump is the only unlisted node, either beside the first or behind the listed ones.
class UnconfirmedPumpTest : public QuarantineTest, public testing::WithParamInterface<NodeId> {
 protected:
  UnconfirmedPumpTest() {
    EXPECT_TRUE(relay.get_node().send_message(pump.id, to_bytes("reading")));
    mesh.run_for(30s);
    second_pump.restart_node();
  }
  void expect_relay_blocked_until_confirmation() {
    restart_pump_with_listed_ids({relay.id, leaf.id});
    exchange_payloads_with_relay();
    EXPECT_FALSE(relay.get_node().read_inbox({}));
    second_pump.get_pump().get_quarantine().end_quarantine();
    mesh.run_for(120s);
    EXPECT_TRUE(relay.get_node().read_inbox({}));
  }

  NodeDevice& second_pump = mesh.add_device<NodeDevice>(kSecondMeshPumpId, {GetParam()});
};
INSTANTIATE_TEST_SUITE_P(Neighbors, UnconfirmedPumpTest, testing::Values(kMeshPumpId, NodeId{3}));

TEST_P(UnconfirmedPumpTest, RestoredPumpUnblocksNoListedId) {
  second_pump.get_pump().get_quarantine().start_quarantine(true,
                                                           {.revoked_ids = {relay.id, leaf.id}});
  expect_relay_blocked_until_confirmation();
}

TEST_P(UnconfirmedPumpTest, PumpThatLacksAListedRevocationUnblocksNoListedId) {
  second_pump.get_pump().get_quarantine().start_quarantine(false,
                                                           {.revoked_ids = {relay.id, leaf.id}});
  expect_relay_blocked_until_confirmation();
}

TEST_P(UnconfirmedPumpTest, EmptyPumpUnblocksNoListedId) {
  second_pump.get_pump().get_quarantine().start_quarantine(
      false, {.provisioned_pumps = {{NodeId{8}, second_pump.id}, {NodeId{9}, second_pump.id}}});
  expect_relay_blocked_until_confirmation();
}

TEST_F(QuarantineTest, ConfirmedPumpBehindTheFirstControllerIsTheWitnessOfAnEmptiedPump) {
  mesh.disconnect_devices(relay.id, leaf.id);
  auto& second_pump = mesh.add_device<NodeDevice>(kSecondMeshPumpId, {relay.id});
  ASSERT_TRUE(relay.get_node().send_message(pump.id, to_bytes("before the loss")));
  mesh.run_for(60s);
  second_pump.get_pump().get_quarantine().start_quarantine(true);
  pump.flash = {};
  pump.get_pump_store() = {};
  pump.restart_node();
  pump.get_pump().get_quarantine().start_quarantine(
      false, {.provisioned_pumps = {{relay.id, pump.id}, {leaf.id, pump.id}}});
  ASSERT_TRUE(relay.get_node().send_message(pump.id, to_bytes("reading")));
  mesh.run_for(120s);
  EXPECT_FALSE(pump.get_node().read_inbox({}));

  second_pump.get_pump().get_quarantine().end_quarantine();
  mesh.run_for(120s);
  EXPECT_TRUE(pump.get_node().read_inbox({}));
}

TEST_F(QuarantineTest, EmptiedPumpWaitsForAnotherPumpUnlessItHearsItsOnlyListedController) {
  mesh.disconnect_devices(relay.id, leaf.id);
  ASSERT_TRUE(relay.get_node().send_message(pump.id, to_bytes("before the loss")));
  mesh.run_for(60s);
  // In the second list, `relay` is a temporarily assigned controller.
  for (const NodeId listed_pump_id : {pump.id, kSecondMeshPumpId}) {
    pump.flash = {};
    pump.get_pump_store() = {};
    pump.restart_node();
    pump.get_pump().get_quarantine().start_quarantine(
        false, {.provisioned_pumps = {{relay.id, listed_pump_id}, {leaf.id, kSecondMeshPumpId}}});
    ASSERT_TRUE(relay.get_node().send_message(pump.id, to_bytes("reading")));
    mesh.run_for(120s);
    EXPECT_EQ(pump.get_node().read_inbox({}).has_value(), listed_pump_id == pump.id);
  }
  mesh.connect_devices(pump.id, leaf.id);
  mesh.run_for(120s);
  EXPECT_FALSE(pump.get_node().read_inbox({})) << "two controllers of another pump are no quorum";
  mesh.add_device<NodeDevice>(kSecondMeshPumpId, {leaf.id});
  mesh.run_for(120s);
  EXPECT_TRUE(pump.get_node().read_inbox({}));
}

TEST_F(QuarantineTest, RestoredPumpIsNoWitnessOfAnother) {
  auto& second_pump = mesh.add_device<NodeDevice>(kSecondMeshPumpId, {pump.id});
  mesh.disconnect_devices(relay.id, leaf.id);
  second_pump.get_pump().get_quarantine().start_quarantine(true);
  restore_pump();
  exchange_payloads_with_relay();
  EXPECT_FALSE(pump.get_node().read_inbox({}));
  EXPECT_FALSE(relay.get_node().read_inbox({}));

  second_pump.get_pump().get_quarantine().end_quarantine();
  mesh.run_for(120s);
  EXPECT_TRUE(pump.get_node().read_inbox({}));
}

TEST_F(QuarantineTest, UnlistedNeighborCountsAfterTwoListedOnes) {
  // Its packets are dropped, so only its status can show its state.
  auto& unlisted = mesh.add_device<NodeDevice>(NodeId{4});
  mesh.should_drop = [&](const FrameHeader& header) {
    return header.source == unlisted.id && header.type == FrameType::kPacket;
  };
  mesh.connect_devices(pump.id, leaf.id);
  pump.restart_node();
  pump.get_pump().get_quarantine().start_quarantine(
      false, {.revoked_ids = {relay.id, leaf.id}, .provisioned_pumps = {{unlisted.id, pump.id}}});
  exchange_payloads_with_relay();
  EXPECT_FALSE(relay.get_node().read_inbox({}));

  mesh.connect_devices(pump.id, unlisted.id);
  mesh.run_for(60s);
  EXPECT_TRUE(relay.get_node().read_inbox({}));
}

TEST_F(QuarantineTest, PumpThatHasLentAllItsControllersCountsThem) {
  ASSERT_TRUE(relay.get_node().send_message(pump.id, to_bytes("reading")));
  mesh.run_for(30s);
  const auto order = mesh.authority.sign_assignments({{pump.id, NodeId{7}}});
  ASSERT_TRUE(pump.get_node().submit_order(order.value().bytes));
  mesh.run_for(30s);
  pump.restart_node();
  pump.get_pump().get_quarantine().start_quarantine(false, {.revoked_ids = {NodeId{9}}});
  EXPECT_TRUE(pump.get_pump().get_quarantine().is_active());
  mesh.run_for(30s);
  EXPECT_FALSE(pump.get_pump().get_quarantine().is_active());
}

/// Five controllers that the pump has served.
class QuorumTest : public testing::Test {
 protected:
  QuorumTest() {
    for (std::uint32_t id = 2; id <= 6; ++id)
      controllers.push_back(&mesh.add_device<NodeDevice>(NodeId{id}, {pump.id}));
    mesh.run_for(60s);
  }
  /// Switches off the honest controllers, which alone hold the order, and restores the pump.
  void restore_pump_beside_thieves(std::size_t thief_count) {
    std::vector<NodeId> thief_ids;
    for (std::size_t index = 0; index < thief_count; ++index)
      thief_ids.push_back(controllers[index]->id);
    const ByteVector order = mesh.authority.sign_revocation(thief_ids).value().bytes;
    for (NodeDevice* honest : std::span(controllers).subspan(thief_count)) {
      mesh.disconnect_devices(pump.id, honest->id);
      ASSERT_TRUE(honest->get_node().submit_order(order));
    }
    restore_pump();
    for (NodeDevice* thief : std::span(controllers).first(thief_count))
      ASSERT_TRUE(thief->get_node().send_message(pump.id, to_bytes("stolen")));
  }
  void restore_pump() {
    pump.restart_node();
    pump.get_pump().get_quarantine().start_quarantine(true);
  }
  void start_controllers_from(std::size_t first_index) {
    for (NodeDevice* honest : std::span(controllers).subspan(first_index)) {
      mesh.connect_devices(pump.id, honest->id);
      honest->restart_node();
    }
  }
  bool is_quarantined() { return pump.get_pump().get_quarantine().is_active(); }

  TestMesh mesh;
  NodeDevice& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  std::vector<NodeDevice*> controllers;
};

TEST_F(QuorumTest, MinorityOfRevokedControllersNeverConfirms) {
  restore_pump_beside_thieves(2);
  mesh.run_for(30min);
  EXPECT_TRUE(is_quarantined());
  start_controllers_from(2);
  mesh.run_for(15s);
  EXPECT_FALSE(is_quarantined());
  EXPECT_FALSE(pump.get_node().read_inbox({}));
}

TEST_F(QuorumTest, MajorityOfRevokedControllersLeavesTheOthersTimeToObject) {
  restore_pump_beside_thieves(3);
  mesh.run_for(20s);
  start_controllers_from(3);
  mesh.run_for(20s);
  EXPECT_FALSE(is_quarantined());
  EXPECT_FALSE(pump.get_node().read_inbox({}));
}

TEST_F(QuorumTest, IdleMajorityConfirmsWithoutTheDeadControllers) {
  for (NodeDevice* dead : std::span(controllers).first(2))
    mesh.disconnect_devices(pump.id, dead->id);
  restore_pump();
  mesh.run_for(Quarantine::kMajorityDelay + 5s);
  EXPECT_FALSE(is_quarantined());
}

TEST_F(QuarantineTest, ListedControllersCountAlthoughTheBackupHasNotHeardThem) {
  restore_pump({.provisioned_pumps = {{NodeId{8}, pump.id}, {NodeId{9}, pump.id}}});
  exchange_payloads_with_relay();
  EXPECT_TRUE(pump.get_pump().get_quarantine().is_active());
}

TEST_F(QuarantineTest, NoQuorumOutweighsARevocationInTheSiteList) {
  restore_pump({.revoked_ids = {NodeId{9}}});
  exchange_payloads_with_relay();
  EXPECT_FALSE(pump.get_node().read_inbox({}));
  ASSERT_TRUE(leaf.get_node().submit_order(mesh.sign_revocation(NodeId{9})));
  mesh.run_for(60s);
  EXPECT_TRUE(pump.get_node().read_inbox({}));
}

}  // namespace
}  // namespace fieldmesh::test
