// Traffic and routes while acknowledgements, relays and pumps fail.
#include "faults/fault_mesh.h"

namespace fieldmesh::harness {
namespace {

using RoutingTest = PowerModeTest;
INSTANTIATE_FOR_POWER_MODES(RoutingTest);
using RoutingHeavyTest = PowerModeTest;
INSTANTIATE_FOR_POWER_MODES(RoutingHeavyTest);

std::optional<RouteStatus> find_route(FaultMesh& mesh, NodeId id, NodeId pump_id) {
  const MeshStatus status = mesh.get_status(id);
  const auto* route = std::ranges::find(status.routes, pump_id, &RouteStatus::pump_id);
  return route == status.routes.end() ? std::nullopt : std::optional(*route);
}

TEST_P(RoutingHeavyTest, OnlyAcknowledgementsAreLostOver40Hops) {
  static constexpr NodeId kLeaf{41};
  FaultScenario scenario(GetParam(), 41, 1);
  scenario.warmup = 150s;
  scenario.duration = 150s;
  scenario.traffic = {.reading_interval = 30s, .commands_per_s = 0};
  FaultMesh mesh(scenario);
  mesh.restrict_to_chain();
  mesh.simulation.run_until(45s);
  ASSERT_GE(find_route(mesh, kLeaf, kPump).value().expected_transmissions, 40);
  const std::size_t acknowledged_count = mesh.find_events(EventType::kAck, kLeaf).size();
  mesh.simulation.set_drop_predicate([](NodeId receiver, const Frame& frame) {
    return receiver == kLeaf && uses_traffic_key(frame.header.type);
  });
  mesh.simulation.run_until(90s);
  const auto count_deliveries = [&]() -> std::size_t {
    return std::ranges::count(mesh.find_events(EventType::kDeliver, kPump), kLeaf,
                              &HistoryEvent::peer);
  };
  EXPECT_GT(count_deliveries(), acknowledged_count);
  EXPECT_EQ(mesh.find_events(EventType::kAck, kLeaf).size(), acknowledged_count);

  mesh.simulation.set_drop_predicate({});
  expect_all_acknowledged(mesh.expect_no_violation());
  EXPECT_EQ(count_deliveries(), mesh.find_events(EventType::kSend, kLeaf).size());
}

TEST_P(RoutingHeavyTest, OpposingBacklogsForTwoPumpsDoNotDeadlock) {
  constexpr NodeId kEastPump{16};
  FaultScenario scenario(GetParam(), 16, 3);
  scenario.field.nodes[15].role = Role::kPump;
  for (auto& node : scenario.field.nodes) {
    if (node.role == Role::kPump || to_underlying(node.id) % 3 != 0) continue;
    node.pump_id = (to_underlying(node.id) - 1) % 16 < 8 ? kEastPump : kPump;
  }
  scenario.duration = 150s;
  scenario.traffic.commands_per_s = 0;
  scenario.add_event(120s, Action::kRestart, {kPump, kEastPump}).disk = DiskMode::kEmpty;
  expect_all_acknowledged(FaultMesh(scenario).expect_no_violation());
}

TEST_P(RoutingTest, FlowsOfTwoPumpsDoNotBlockEachOther) {
  // Only kSender reports to kEastPump, through relays that hold a backlog for kPump.
  constexpr NodeId kSender{2};
  constexpr NodeId kRelay{3};
  constexpr NodeId kEastPump{10};
  constexpr std::size_t kRefusedCount = 109;  // A relay refuses a flow with this many packets.
  FaultScenario scenario(GetParam(), 100, 1);
  scenario.field.nodes[to_underlying(kEastPump) - 1].role = Role::kPump;
  for (auto& node : scenario.field.nodes) {
    if (node.role != Role::kPump) node.pump_id = node.id == kSender ? kEastPump : kPump;
  }
  scenario.duration = 20s;
  scenario.loss = 0;
  scenario.traffic = {.reading_interval = 500ms, .commands_per_s = 0};
  FaultMesh mesh(scenario);
  mesh.restrict_to_chain();
  mesh.simulation.run_until(10s);
  mesh.set_link_blocked(kPump, NodeId{2}, true);
  ASSERT_TRUE(mesh.simulation.wait_until(
      [&] { return mesh.get_status(kRelay).queued_packet_count >= kRefusedCount; }, 5s));

  mesh.simulation.run_until(mesh.simulation.get_time() + 500ms);
  const std::size_t delivered_count = mesh.find_events(EventType::kDeliver, kEastPump).size();
  mesh.simulation.run_until(mesh.simulation.get_time() + 2s);
  EXPECT_GE(mesh.find_events(EventType::kDeliver, kEastPump).size(), delivered_count + 3);
  EXPECT_GE(mesh.get_status(kRelay).queued_packet_count, kRefusedCount);

  mesh.set_link_blocked(kPump, NodeId{2}, false);
  expect_all_acknowledged(mesh.expect_no_violation());
}

TEST_P(RoutingTest, RelaysRebootUnderCommands) {
  constexpr NodeId kLeaf{6};
  FaultScenario scenario(GetParam(), 6, 1);
  scenario.duration = 130s;
  for (std::uint32_t count = 0; count < 8; ++count) {
    scenario.add_event(10s + count * 15s, Action::kRestart, {NodeId{2 + count % 4}});
  }
  FaultMesh mesh(scenario);
  mesh.restrict_to_chain();
  const Outcome outcome = mesh.expect_no_violation();
  expect_all_acknowledged(outcome);
  EXPECT_GE(mesh.find_events(EventType::kDeliver, kLeaf).size(), 10U);
  EXPECT_LT(outcome.report["commands"]["latency_s"]["max"].get<double>(), 30);
}

TEST_P(RoutingTest, RestartedPumpReachesIdleControllersBeforeTheirKeepalives) {
  FaultScenario scenario(GetParam(), 6, 1);
  scenario.duration = 120s;
  scenario.traffic = {.reading_interval = 1h, .commands_per_s = 0.5};
  scenario.traffic.command_zipf_exponent = 0;
  scenario.add_event(60s, Action::kRestart, {kPump});
  FaultMesh mesh(scenario);
  mesh.restrict_to_chain();
  const Outcome outcome = mesh.expect_no_violation();
  EXPECT_GE(outcome.report["commands"]["acked"].get<int>(), 40);
  EXPECT_LT(outcome.report["commands"]["latency_s"]["max"].get<double>(), 15);
}

TEST_P(RoutingTest, RouteThroughARestartedRelayExpiresDespiteItsAcknowledgements) {
  static constexpr NodeId kRelay{2};
  static constexpr NodeId kLeaf{3};
  FaultScenario scenario(GetParam(), 3, 1);
  scenario.duration = 60s;
  scenario.traffic = {.reading_interval = 1s, .commands_per_s = 0};
  scenario.add_event(10s, Action::kRestart, {kRelay});
  FaultMesh mesh(scenario);
  mesh.restrict_to_chain();
  mesh.simulation.run_until(10s);
  ASSERT_TRUE(find_route(mesh, kLeaf, kPump));

  // Only link acknowledgements arrive, between loss bursts that make the link suspect.
  mesh.simulation.set_drop_predicate(
      [](NodeId receiver, const Frame& /*frame*/) { return receiver == kLeaf; });
  for (ScenarioTime time = 10s; time < 38s; time += 2s) {
    mesh.set_link_blocked(kRelay, kLeaf, true);
    mesh.simulation.run_until(time + 1500ms);
    mesh.set_link_blocked(kRelay, kLeaf, false);
    mesh.simulation.run_until(time + 2s);
  }
  EXPECT_FALSE(find_route(mesh, kLeaf, kPump));

  mesh.simulation.set_drop_predicate({});
  EXPECT_TRUE(
      mesh.simulation.wait_until([&] { return find_route(mesh, kLeaf, kPump).has_value(); }, 20s));
}

/// Removes kPump from a grid of 16 with a second pump in the opposite corner.
void expect_routes_vanish(PowerMode power_mode, Action action) {
  constexpr NodeId kOtherPump{16};
  const NodeIds controllers = make_id_range(2, 15);
  FaultScenario scenario(power_mode, 4, 4);
  scenario.duration = 100s;
  scenario.field.nodes.back().role = Role::kPump;
  ScenarioEvent& event = scenario.add_event(10s, action, {kPump});
  if (event.has_order()) event.via = NodeIds{kOtherPump};
  FaultMesh mesh(scenario);
  mesh.simulation.run_until(9s);
  for (const NodeId id : controllers) ASSERT_TRUE(find_route(mesh, id, kPump));

  ScenarioTime last_route_time{};
  for (ScenarioTime time = 10s; time < scenario.duration; time += 50ms) {
    mesh.simulation.run_until(time);
    for (const NodeId id : controllers) {
      // A cost can count to infinity only around a loop.
      std::size_t hop_count = 0;
      for (auto route = find_route(mesh, id, kPump); route;
           route = route->next_hop == kPump ? std::nullopt
                                            : find_route(mesh, route->next_hop, kPump)) {
        ASSERT_LT(hop_count++, scenario.field.nodes.size());
        last_route_time = time;
      }
    }
  }
  EXPECT_LT(to_seconds(last_route_time - 10s), 30);
  for (const NodeId id : controllers) EXPECT_TRUE(find_route(mesh, id, kOtherPump));
  mesh.expect_no_violation();
}

TEST_P(RoutingTest, RoutesToDeadPumpVanish) { expect_routes_vanish(GetParam(), Action::kKill); }
TEST_P(RoutingTest, RoutesToRevokedPumpVanish) {
  expect_routes_vanish(GetParam(), Action::kRevoke);
}

}  // namespace
}  // namespace fieldmesh::harness
