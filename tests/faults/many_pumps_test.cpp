#include "faults/fault_mesh.h"

namespace fieldmesh::harness {
namespace {

// The table takes three beacons, and every route is in use. See
// journal/steady-state-current.md.
TEST(ManyPumpsHeavyTest, BeaconsOfAColdStartDoNotJamTheControlChannel) {
  FaultMesh mesh(R"(
    seed = 1
    warmup_s = 90
    duration_s = 10
    field = { node_count = 500, pump_count = 30, width_m = 2739, height_m = 2739 })");
  mesh.simulation.run_until(0s);
  std::size_t request_count = 0;
  mesh.add_frame_tap([&](NodeId /*sender*/, const Frame& frame) {
    if (frame.header.type == FrameType::kRouteRequest) ++request_count;
  });
  mesh.simulation.run_until(10s);
  ASSERT_LT(request_count, 500U);
  mesh.expect_no_violation();
}

/// Runs `mesh` from `start` to `end`, and returns the frames per second and node.
double measure_frame_rate(FaultMesh& mesh, ScenarioTime start, ScenarioTime end) {
  mesh.simulation.run_until(start);
  const auto frame_count = std::make_shared<double>();
  mesh.add_frame_tap([frame_count](NodeId /*sender*/, const Frame& /*frame*/) { ++*frame_count; });
  mesh.simulation.run_until(end);
  return *frame_count / std::chrono::duration<double>(end - start).count() /
         mesh.run->get_field().get_node_count();
}

/// A grid of 10 columns whose first `pump_count` nodes in a checkerboard are pumps.
FaultScenario build_checkerboard(std::uint32_t pump_count, NodeIds& pump_ids) {
  FaultScenario scenario(PowerMode::kLow, 10, (pump_count + 4) / 5);
  for (std::uint32_t index = 0; pump_ids.size() < pump_count; ++index) {
    if ((index / 10 + index) % 2 != 0) continue;
    scenario.field.nodes[index].role = Role::kPump;
    pump_ids.push_back(NodeId{index + 1});
  }
  scenario.warmup = 120s;
  return scenario;
}

TEST(ManyPumpsHeavyTest, RoutesToMoreFailedPumpsThanFitInATableEnd) {
  NodeIds pump_ids;
  FaultScenario scenario = build_checkerboard(50, pump_ids);
  scenario.traffic.reading_interval = 0s;
  scenario.traffic.commands_per_s = 0;
  scenario.duration = 300s;
  scenario.add_event(1s, Action::kKill, pump_ids);
  FaultMesh mesh(scenario);
  EXPECT_LT(measure_frame_rate(mesh, 240s, 300s), 20);
  mesh.expect_no_violation();
}

TEST(ManyPumpsHeavyTest, SummariesEndAfterAPowerCutOfEveryPumpOnTheSlowRadio) {
  FaultMesh mesh(R"(
    seed = 1
    warmup_s = 120
    duration_s = 300
    drain_s = 0
    field = { node_count = 60, pump_count = 28, width_m = 950, height_m = 950 }
    radio = { profile = "oqpsk-250k", loss = 0.1 }
    traffic = { reading_interval_s = 30, commands_per_s = 0.1 }
    [[event]]
    at_s = 30
    action = "kill"
    nodes = [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24]
    [[event]]
    at_s = 50
    action = "restart"
    nodes = [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24]
  )");
  const double undisturbed_rate = measure_frame_rate(mesh, 0s, 30s);
  EXPECT_LT(measure_frame_rate(mesh, 240s, 300s), 1.5 * undisturbed_rate);
  mesh.expect_no_violation();
}

// A smaller copy of scenarios/blackout_48_pumps.toml, with pumps that fit in every route table.
TEST(ManyPumpsHeavyTest, MeshRecoversFromABlackoutDuringARotation) {
  const Outcome outcome = FaultMesh(R"(
    seed = 1
    warmup_s = 60
    duration_s = 350
    drain_s = 60
    field = { node_count = 200, pump_count = 8, width_m = 1732, height_m = 1732 }
    radio = { profile = "oqpsk-250k", loss = 0.1 }
    traffic = { reading_interval_s = 30, commands_per_s = 0.1 }
    event = [{ at_s = 9.5, action = "rotate", via = [1] },
             { at_s = 10, action = "kill", nodes = [1, 2, 3, 4, 5, 6, 7, 8] },
             { at_s = 50, action = "restart", nodes = [1, 2, 3, 4, 5, 6, 7, 8] }]
  )")
                              .expect_no_violation();
  EXPECT_LE(outcome.report.at("recoveries").back().at("backlog_cleared_s"), 120);
  EXPECT_LE(outcome.report.at("rotations").at(0).at("lockout_s"), 50 + 120 - 9.5);
  EXPECT_LE(outcome.report.at("final_frame_rate").at("ratio"), 1.5);
}

TEST(ManyPumpsTest, IdleNextHopsAreRarelyQueried) {
  FaultMesh mesh(R"(
    seed = 1
    warmup_s = 150
    duration_s = 100
    traffic = { reading_interval_s = 0, commands_per_s = 0 }
    field = { node_count = 150, pump_count = 6, width_m = 1500, height_m = 1500 })");
  mesh.simulation.run_until(0s);
  std::size_t status_count = 0;
  mesh.add_frame_tap([&](NodeId /*sender*/, const Frame& frame) {
    if (frame.header.type == FrameType::kStatus) ++status_count;
  });
  mesh.simulation.run_until(100s);
  EXPECT_LT(status_count, 1200U);
}

}  // namespace
}  // namespace fieldmesh::harness
