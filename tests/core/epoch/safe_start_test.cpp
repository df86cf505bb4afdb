// Every start of a pump may be a rollback.
#include <gtest/gtest.h>

#include "support/mesh/node_device.h"

namespace fieldmesh::test {
namespace {

constexpr ValveCommand kShortOpen{ValveAction::kOpen, 1h, 10min};

struct FarmShape {
  std::size_t controller_count;
  std::size_t required_count;
  /// If set, only the first controller is the pump's neighbour, and relays for the others.
  bool has_single_neighbor;
};

class SafeStartTest : public testing::Test {
 protected:
  void create_farm(std::size_t controller_count, bool has_single_neighbor = false) {
    for (std::uint32_t index = 0; index < controller_count; ++index) {
      controllers.push_back(&mesh.add_device<NodeDevice>(NodeId{100 + index}));
      uplink_ids.push_back(has_single_neighbor && index > 0 ? controllers.front()->id : pump.id);
      set_connected(index, true);
    }
    for (NodeDevice* controller : controllers)
      ASSERT_TRUE(controller->get_node().send_message(pump.id, to_bytes("honest")));
    mesh.run_for(60s);
    ASSERT_EQ(count_stored_messages(), controller_count);
  }
  void set_connected(std::size_t index, bool is_connected) {
    if (is_connected) return mesh.connect_devices(uplink_ids[index], controllers[index]->id);
    mesh.disconnect_devices(uplink_ids[index], controllers[index]->id);
  }
  /// The others hold an order that revokes the thieves, which the pump's disk lacks.
  void isolate_pump_with_thieves(std::size_t thief_count) {
    std::vector<NodeId> thief_ids;
    for (const NodeDevice* thief : std::span(controllers).first(thief_count))
      thief_ids.push_back(thief->id);
    const ByteVector order = mesh.authority.sign_revocation(thief_ids).value().bytes;
    for (std::size_t index = thief_count; index < controllers.size(); ++index) {
      set_connected(index, false);
      ASSERT_TRUE(controllers[index]->get_node().submit_order(order));
    }
  }
  void empty_pump(FarmRecords records) {
    pump.flash = {};
    pump.get_pump_store() = {};
    pump.restart_node();
    get_quarantine().start_quarantine(/*is_restored=*/false, std::move(records));
  }
  FarmRecords list_controllers() const {
    FarmRecords records;
    for (const NodeDevice* controller : controllers)
      records.provisioned_pumps[controller->id] = pump.id;
    return records;
  }
  std::size_t count_stored_messages() {
    return to_underlying(pump.get_node().get_status().last_inbox_cursor);
  }
  Quarantine& get_quarantine() { return pump.get_pump().get_quarantine(); }
  bool is_valve_open(std::size_t index) {
    return controllers[index]->get_controller().get_valve_close_time().has_value();
  }

  TestMesh mesh;
  NodeDevice& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  std::vector<NodeDevice*> controllers;
  std::vector<NodeId> uplink_ids;
};

class SafeStartQuorumTest : public SafeStartTest, public testing::WithParamInterface<FarmShape> {};
INSTANTIATE_TEST_SUITE_P(Farms, SafeStartQuorumTest,
                         testing::Values(FarmShape{2, 2, false}, FarmShape{5, 3, false},
                                         FarmShape{6, 4, true}, FarmShape{17, 8, false},
                                         FarmShape{17, 8, true}));

TEST_P(SafeStartQuorumTest, ThievesBelowTheQuorumGetNothingStoredOrSent) {
  const auto [controller_count, required_count, has_single_neighbor] = GetParam();
  create_farm(controller_count, has_single_neighbor);
  isolate_pump_with_thieves(required_count - 1);
  pump.restart_node();
  for (NodeDevice* thief : std::span(controllers).first(required_count - 1)) {
    ASSERT_TRUE(thief->get_node().send_message(pump.id, to_bytes("stolen")));
    ASSERT_TRUE(pump.get_node().send_message(thief->id, to_bytes("secret")));
    ASSERT_TRUE(pump.get_pump().stage_valve_command(thief->id, kShortOpen));
  }
  mesh.run_for(5min);
  const QuarantineStatus status = get_quarantine().get_status();
  EXPECT_TRUE(status.is_active);
  EXPECT_EQ(status.witness_count, required_count - 1);
  EXPECT_EQ(status.required_witness_count, required_count);
  EXPECT_EQ(count_stored_messages(), controller_count);
  for (NodeDevice* thief : std::span(controllers).first(required_count - 1))
    EXPECT_FALSE(thief->get_node().read_inbox({}));
}

// The pump has the files and frames of an honest farm whose other controllers are off.
TEST_F(SafeStartTest, WholeQuorumOfThievesIsServedUntilOneHonestNodeIsHeard) {
  create_farm(5);
  isolate_pump_with_thieves(3);
  pump.restart_node();
  ASSERT_TRUE(controllers[0]->get_node().send_message(pump.id, to_bytes("stolen")));
  mesh.run_for(60s);
  EXPECT_EQ(count_stored_messages(), 6);

  set_connected(4, true);
  mesh.run_for(120s);
  EXPECT_EQ(pump.get_status().state.revoked_count, 3);
  std::ignore = controllers[0]->get_node().send_message(pump.id, to_bytes("stolen"));
  mesh.run_for(120s);
  EXPECT_EQ(count_stored_messages(), 6);
}

TEST_P(SafeStartQuorumTest, IdleQuorumEndsTheWaitWithoutTheOthers) {
  const auto [controller_count, required_count, has_single_neighbor] = GetParam();
  create_farm(controller_count, has_single_neighbor);
  for (std::size_t index = required_count; index < controller_count; ++index)
    set_connected(index, false);
  pump.restart_node();
  ASSERT_TRUE(get_quarantine().is_active());
  ASSERT_TRUE(pump.get_pump().stage_valve_command(controllers[0]->id, kShortOpen));
  mesh.run_for(30s);
  EXPECT_FALSE(get_quarantine().is_active());
  EXPECT_TRUE(is_valve_open(0));
}

// A limit: the pump has the same disk and frames as in the previous test.
TEST_F(SafeStartTest, QuorumOfThievesIsServedUntilAnHonestNodeIsHeard) {
  create_farm(5);
  isolate_pump_with_thieves(3);
  pump.restart_node();
  ASSERT_TRUE(controllers[0]->get_node().send_message(pump.id, to_bytes("stolen")));
  mesh.run_for(60s);
  EXPECT_EQ(count_stored_messages(), 6);

  set_connected(3, true);
  mesh.run_for(60s);
  std::ignore = controllers[0]->get_node().send_message(pump.id, to_bytes("stolen"));
  mesh.run_for(60s);
  EXPECT_EQ(count_stored_messages(), 6);
}

TEST_F(SafeStartTest, ClosesGoWhileThePumpWaitsAndTheOperatorEndsTheWait) {
  create_farm(5, /*has_single_neighbor=*/true);
  for (const std::size_t index : {0, 1})
    ASSERT_TRUE(pump.get_pump().stage_valve_command(controllers[index]->id, kShortOpen));
  mesh.run_for(30s);
  ASSERT_TRUE(is_valve_open(0) && is_valve_open(1));
  for (const std::size_t index : {2, 3, 4}) set_connected(index, false);
  const std::size_t stored_count = count_stored_messages();
  pump.restart_node();
  for (const std::size_t index : {0, 1}) {
    ASSERT_TRUE(controllers[index]->get_node().send_message(pump.id, to_bytes("reading")));
    ASSERT_TRUE(pump.get_node().send_message(controllers[index]->id, to_bytes("message")));
    ASSERT_TRUE(pump.get_pump().stage_valve_command(controllers[index]->id, kCloseCommand));
  }
  mesh.run_for(30s);
  EXPECT_TRUE(get_quarantine().is_active());
  EXPECT_FALSE(is_valve_open(0) || is_valve_open(1));
  EXPECT_EQ(count_stored_messages(), stored_count);

  get_quarantine().end_quarantine();
  mesh.run_for(120s);
  EXPECT_EQ(count_stored_messages(), stored_count + 4) << "two readings and two valve reports";
}

TEST_F(SafeStartTest, OnlyAConfirmedPumpIsAWitness) {
  create_farm(3);
  auto& other_pump = mesh.add_device<NodeDevice>(kSecondMeshPumpId, {controllers[0]->id});
  other_pump.get_pump().get_quarantine().start_quarantine(/*is_restored=*/false);
  isolate_pump_with_thieves(1);
  pump.restart_node();
  mesh.run_for(120s);
  EXPECT_TRUE(get_quarantine().is_active()) << "an empty pump has heard only the same thief";

  other_pump.get_pump().get_quarantine().end_quarantine();
  mesh.run_for(120s);
  EXPECT_FALSE(get_quarantine().is_active());
}

TEST_F(SafeStartTest, EmptiedPumpWaitsForAMajorityOfItsListedControllers) {
  create_farm(5);
  isolate_pump_with_thieves(2);
  empty_pump(list_controllers());
  for (NodeDevice* thief : std::span(controllers).first(2))
    ASSERT_TRUE(thief->get_node().send_message(pump.id, to_bytes("stolen")));
  mesh.run_for(5min);
  EXPECT_TRUE(get_quarantine().is_active());
  EXPECT_EQ(count_stored_messages(), 0);
}

TEST_F(SafeStartTest, NewFarmWaitsForAMajorityOfItsListedControllers) {
  empty_pump({.provisioned_pumps = {
                  {NodeId{100}, pump.id}, {NodeId{101}, pump.id}, {NodeId{102}, pump.id}}});
  auto& first = mesh.add_device<NodeDevice>(NodeId{100}, {pump.id});
  ASSERT_TRUE(first.get_node().send_message(pump.id, to_bytes("first")));
  mesh.run_for(5min);
  EXPECT_EQ(count_stored_messages(), 0);
  mesh.add_device<NodeDevice>(NodeId{101}, {pump.id});
  mesh.run_for(120s);
  EXPECT_EQ(count_stored_messages(), 1);
}

TEST_F(SafeStartTest, NewFarmWithoutASiteListWaitsForTheQuorum) {
  empty_pump({});
  for (std::uint32_t index = 0; index < Quarantine::kWitnessQuorum; ++index) {
    EXPECT_EQ(count_stored_messages(), 0) << index << " controllers";
    auto& controller = mesh.add_device<NodeDevice>(NodeId{100 + index}, {pump.id});
    ASSERT_TRUE(controller.get_node().send_message(pump.id, to_bytes("first")));
    mesh.run_for(60s);
  }
  mesh.run_for(120s);
  EXPECT_EQ(count_stored_messages(), Quarantine::kWitnessQuorum);
}

TEST_F(SafeStartTest, ConfirmedPumpConfirmsANewOne) {
  empty_pump({});
  mesh.add_device<NodeDevice>(NodeId{100}, {pump.id});
  mesh.add_device<NodeDevice>(kSecondMeshPumpId, {NodeId{100}});
  mesh.run_for(120s);
  EXPECT_FALSE(get_quarantine().is_active());
}

TEST_F(SafeStartTest, PumpWhoseStoredControllersAreAllRevokedWaitsForItsListedOnes) {
  create_farm(1);
  ASSERT_TRUE(pump.get_node().submit_order(
      mesh.authority.sign_revocation(std::array{controllers[0]->id})->bytes));
  pump.restart_node();
  auto& thief = mesh.add_device<NodeDevice>(NodeId{101}, {pump.id});
  ASSERT_TRUE(thief.get_node().send_message(pump.id, to_bytes("stolen")));
  mesh.run_for(5min);
  EXPECT_EQ(count_stored_messages(), 1);

  get_quarantine().start_quarantine(
      /*is_restored=*/false,
      {.provisioned_pumps = {{thief.id, pump.id}, {NodeId{102}, pump.id}, {NodeId{103}, pump.id}}});
  mesh.run_for(5min);
  EXPECT_EQ(count_stored_messages(), 1);
  mesh.add_device<NodeDevice>(NodeId{102}, {pump.id});
  mesh.run_for(120s);
  EXPECT_FALSE(get_quarantine().is_active());
}

}  // namespace
}  // namespace fieldmesh::test
