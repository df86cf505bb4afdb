// Rotations under traffic: where the order enters, and what happens while it spreads.
#include "faults/fault_mesh.h"

namespace fieldmesh::harness {
namespace {

using RotationTest = PowerModeTest;
INSTANTIATE_FOR_POWER_MODES(RotationTest);
using RotationHeavyTest = PowerModeTest;
INSTANTIATE_FOR_POWER_MODES(RotationHeavyTest);

constexpr NodeId kThief{6};

/// Revokes kThief on a grid of 12 and returns the number of distinct keys that were adopted.
std::size_t run_hand_over(PowerMode power_mode, const NodeIds& via, Duration max_adoption_time) {
  FaultScenario scenario(power_mode, 4, 3);
  scenario.add_revocation(10s, {kThief}, via);
  FaultMesh mesh(scenario);
  mesh.simulation.run_until(10s + max_adoption_time);
  mesh.expect_common_key(1, {kThief});
  expect_all_acknowledged(mesh.expect_no_violation());
  EXPECT_EQ(mesh.find_adoption_time(kThief, 1), kMaxTime);
  std::set<std::uint64_t> key_ids;
  for (const HistoryEvent& event : mesh.run->get_history().get_events()) {
    if (event.type == EventType::kEpoch && event.value == 1) key_ids.insert(event.detail);
  }
  return key_ids.size();
}

// The leaf draws a key, and the final one replaces it.
TEST_P(RotationTest, HandOverAtLeaf) { EXPECT_EQ(run_hand_over(GetParam(), {NodeId{12}}, 5s), 2U); }

TEST_P(RotationTest, HandOverAtPump) { EXPECT_EQ(run_hand_over(GetParam(), {kPump}, 5s), 1U); }

TEST_P(RotationTest, HandOverAtSeveralNodesAtOnce) {
  EXPECT_EQ(run_hand_over(GetParam(), {kPump, NodeId{4}, NodeId{9}, NodeId{12}}, 15s), 4U);
}

TEST_P(RotationTest, HandOverAtRevokedNode) {
  EXPECT_GE(run_hand_over(GetParam(), {kThief}, 15s), 1U);
}

TEST_P(RotationTest, HandOverAtNodeThatDiesAfterReachingOneNeighbor) {
  constexpr NodeId kVia{6};
  constexpr NodeId kNeighbor{5};
  constexpr NodeId kSecondHop{4};
  FaultScenario scenario(GetParam(), 6, 1);
  scenario.loss = 0;
  scenario.add_rotation(10s, {kVia});
  FaultMesh reference(scenario);
  reference.restrict_to_chain();
  ScenarioTime kill_time = kMaxTime;
  reference.add_frame_tap([&](NodeId sender, const Frame& frame) {
    if (sender != kNeighbor || frame.header.type != FrameType::kKeyOffer) return;
    kill_time = std::min(kill_time, reference.simulation.get_time());
  });
  // The order alone would give the others the final key, so nothing passes the neighbour at first.
  const auto isolate_hand_over = [&](FaultMesh& mesh) {
    mesh.simulation.run_until(9999ms);
    mesh.set_link_blocked(kNeighbor, kSecondHop, true);
  };
  isolate_hand_over(reference);
  reference.simulation.run_until(15s);
  ASSERT_LT(kill_time, 15s);

  scenario.add_event(kill_time, Action::kKill, {kVia});
  FaultMesh mesh(scenario);
  mesh.restrict_to_chain();
  isolate_hand_over(mesh);
  mesh.simulation.run_until(kill_time);
  mesh.set_link_blocked(kNeighbor, kSecondHop, false);
  mesh.simulation.run_until(15s);
  EXPECT_LE(mesh.find_adoption_time(kNeighbor, 1), kill_time);
  EXPECT_GT(mesh.find_adoption_time(kPump, 1), kill_time);
  mesh.expect_common_key(1);
  mesh.expect_no_violation();
}

TEST_P(RotationTest, HandOverAtNodeThatDiesBeforeAnyNeighborAdopts) {
  constexpr NodeId kVia{12};
  FaultScenario scenario(GetParam(), 4, 3);
  scenario.add_event(10s, Action::kPartition, {kVia});
  scenario.add_revocation(10s, {kThief}, {kVia});
  scenario.add_event(10100ms, Action::kKill, {kVia});
  scenario.add_event(11s, Action::kHeal);
  scenario.add_event(25s, Action::kRestart, {kVia});
  FaultMesh mesh(scenario);
  mesh.simulation.run_until(24s);
  mesh.expect_common_key(0);
  mesh.simulation.run_until(40s);
  mesh.expect_common_key(1, {kThief});
  mesh.expect_no_violation();
}

TEST_P(RotationTest, NeighborsSwitchAtDifferentTimesUnderTwoWayTraffic) {
  for (const Duration delay : {kKeyOverlap / 2, 3 * kKeyOverlap}) {
    SCOPED_TRACE(to_seconds(delay));
    FaultScenario scenario(GetParam(), 6, 1);
    scenario.traffic.reading_interval = 1s;
    scenario.traffic.commands_per_s = 3;
    scenario.add_rotation(10s, {NodeId{3}});
    FaultMesh mesh(scenario);
    mesh.restrict_to_chain();
    mesh.simulation.run_until(10s);
    mesh.simulation.set_drop_predicate([](NodeId receiver, const Frame& frame) {
      const FrameType type = frame.header.type;
      return receiver == NodeId{4} && (type == FrameType::kOrderBroadcast ||
                                       type == FrameType::kKeyOffer || uses_control_key(type));
    });
    mesh.simulation.run_until(10100ms + delay);
    mesh.simulation.set_drop_predicate({});
    expect_all_acknowledged(mesh.expect_no_violation());
    mesh.expect_common_key(1);
    EXPECT_GE(mesh.find_adoption_time(NodeId{4}, 1) - mesh.find_adoption_time(NodeId{3}, 1), delay);
  }
}

TEST_P(RotationTest, NodeThatRestartsBeforeItsFirstKeyReportsEpochZero) {
  static constexpr NodeId kLeaf{2};
  FaultScenario scenario(GetParam(), 2, 1);
  scenario.add_revocation(10s, scenario.add_spare_nodes(100), {kPump});
  scenario.add_event(11500ms, Action::kRestart, {kLeaf});
  FaultMesh mesh(scenario);
  mesh.simulation.run_until(10s);
  mesh.simulation.set_drop_predicate([](NodeId receiver, const Frame& frame) {
    const FrameType type = frame.header.type;
    return receiver == kLeaf && (type == FrameType::kKeyOffer || type == FrameType::kStatus);
  });
  mesh.simulation.run_until(11499ms);
  ASSERT_EQ(mesh.get_epoch(kLeaf), 100U);
  ASSERT_FALSE(mesh.get_status(kLeaf).key_commitment);
  mesh.simulation.run_until(11501ms);
  mesh.simulation.set_drop_predicate({});
  mesh.expect_no_violation();
  const std::vector<HistoryEvent> events = mesh.find_events(EventType::kEpoch, kLeaf);
  ASSERT_GE(events.size(), 3U);
  EXPECT_EQ(events[1].value, 0U);
  EXPECT_EQ(events[1].detail, events[0].detail);
}

TEST_P(RotationTest, KeyOfferOvertakesQueuedPackets) {
  static constexpr NodeId kRelay{2};
  FaultScenario scenario(GetParam(), 9, 1);
  scenario.loss = 0;
  scenario.traffic = {.reading_interval = 20s, .is_synchronized = true, .commands_per_s = 0};
  scenario.add_rotation(20800ms, {kRelay});
  FaultMesh mesh(scenario);
  mesh.restrict_to_chain();
  mesh.simulation.run_until(19990ms);
  mesh.set_link_blocked(kRelay, kPump, true);
  // Until the signature check begins, which another public-key operation can delay.
  for (Duration time = 20805ms; time < 21s && mesh.get_status(kRelay).state.epoch == Epoch{};
       time += 1ms)
    mesh.simulation.run_until(time);
  const MeshStatus status = mesh.get_status(kRelay);
  ASSERT_EQ(status.state.epoch, Epoch{1});
  ASSERT_GE(status.queued_packet_count, 6U);

  std::vector<FrameType> types;
  std::set<KeyId> key_ids;
  mesh.add_frame_tap([&](NodeId sender, const Frame& frame) {
    const FrameType type = frame.header.type;
    if (sender != kRelay || (type != FrameType::kPacket && type != FrameType::kKeyOffer)) return;
    types.push_back(type);
    key_ids.insert(frame.header.key_id);
  });
  mesh.set_link_blocked(kRelay, kPump, false);
  expect_all_acknowledged(mesh.expect_no_violation());
  ASSERT_GT(types.size(), status.queued_packet_count);
  // Only the key that the relay has drawn and the final one are used.
  key_ids.erase(get_key_id(status.key_commitment.value()));
  key_ids.erase(get_key_id(mesh.get_status(kRelay).key_commitment.value()));
  EXPECT_TRUE(key_ids.empty());
  // One burst may start during the offer's random delay.
  const auto offer_index = std::ranges::find(types, FrameType::kKeyOffer) - types.begin();
  EXPECT_LE(static_cast<std::size_t>(offer_index), kMaxBurstFrameCount);
  EXPECT_EQ(mesh.get_drop_count(kRelay, DropReason::kNoRoute), 0U);
  EXPECT_EQ(mesh.get_drop_count(kPump, DropReason::kReplay), 0U);
}

TEST_P(RotationTest, DifferentRevocationsOnEachSideOfPartition) {
  // Each thief is on the side that does not revoke it, and so learns that side's key.
  constexpr NodeId kNearThief{5};
  constexpr NodeId kFarThief{8};
  FaultScenario scenario(GetParam(), 3, 4);
  scenario.duration = 60s;
  scenario.add_event(5s, Action::kPartition, make_id_range(7, 12));
  scenario.add_revocation(10s, {kFarThief}, {kPump});
  scenario.add_revocation(10s, {kNearThief}, {NodeId{12}});
  scenario.add_event(30s, Action::kHeal);
  FaultMesh mesh(scenario);
  mesh.simulation.run_until(29s);
  EXPECT_NE(mesh.get_status(kPump).state.digest, mesh.get_status(NodeId{12}).state.digest);
  EXPECT_EQ(mesh.get_status(kNearThief).key_commitment, mesh.get_status(kPump).key_commitment);
  EXPECT_EQ(mesh.get_status(kFarThief).key_commitment, mesh.get_status(NodeId{12}).key_commitment);
  expect_all_acknowledged(mesh.expect_no_violation());
  mesh.expect_common_key(2, {kNearThief, kFarThief});
}

TEST_P(RotationHeavyTest, YardOf120NodesInMutualRange) {
  FaultScenario scenario(GetParam(), 6, 1);
  scenario.warmup = 120s;
  scenario.duration = 60s;
  scenario.traffic.reading_interval = 30s;
  const Position yard = scenario.field.nodes.back().position;
  for (const NodeId id : make_id_range(7, 125))
    scenario.field.nodes.push_back({.id = id, .position = yard});
  scenario.add_revocation(10s, {kThief}, {kPump});
  scenario.add_rotation(40s, {NodeId{125}});
  FaultMesh mesh(scenario);
  ASSERT_GE(mesh.run->get_field().get_neighbors(124).size(), 119U);
  mesh.simulation.run_until(39s);
  mesh.expect_common_key(1, {kThief});
  expect_all_acknowledged(mesh.expect_no_violation());
  mesh.expect_common_key(2, {kThief});
}

}  // namespace
}  // namespace fieldmesh::harness
