// The routes to a pump that has failed, with and without a sinkhole that keeps advertising it.
#include "faults/fault_mesh.h"

namespace fieldmesh::harness {
namespace {

constexpr std::uint32_t kColumnCount = 20;
constexpr std::uint32_t kRowCount = 10;

/// Counts the controllers up to `last_id` that have a route to `pump_id`.
std::size_t count_routes(FaultMesh& mesh, NodeId pump_id, std::uint32_t last_id) {
  return std::ranges::count_if(make_id_range(2, last_id), [&](NodeId id) {
    return std::ranges::count(mesh.get_status(id).routes, pump_id, &RouteStatus::pump_id) > 0;
  });
}

FaultScenario make_lossy_grid(std::uint64_t seed) {
  FaultScenario scenario(PowerMode::kLow, kColumnCount, kRowCount);
  scenario.seed = seed;
  scenario.loss = 0.15;
  scenario.warmup = 70s;
  scenario.traffic.reading_interval = 30s;
  return scenario;
}

TEST(FailedPumpTest, DrainLastsUntilAStandbyHasTheReadings) {
  FaultMesh mesh(R"(
    warmup_s = 30
    duration_s = 20
    field = { nodes = [[1, "pump", 0, 0], [2, "pump", 200, 0], [3, "controller", 90, 0]] }
    traffic = { reading_interval_s = 5, commands_per_s = 0 }
    [[event]]
    at_s = 1
    action = "kill"
    nodes = [1]
  )");
  expect_all_acknowledged(mesh.expect_no_violation());
}

TEST(FailedPumpHeavyTest, MeshGoesQuietAndResumesWhenThePumpReturns) {
  constexpr std::uint32_t kNodeCount = kColumnCount * kRowCount;
  FaultScenario scenario = make_lossy_grid(1);
  scenario.duration = 320s;
  scenario.add_event(10s, Action::kKill, {kPump});
  scenario.add_event(300s, Action::kRestart, {kPump});
  FaultMesh mesh(scenario);
  mesh.simulation.run_until(55s);
  EXPECT_EQ(count_routes(mesh, kPump, kNodeCount), 0U);

  mesh.simulation.run_until(140s);
  std::size_t beacon_count = 0;
  mesh.add_frame_tap([&](NodeId /*sender*/, const Frame& frame) {
    if (frame.header.type == FrameType::kBeacon) ++beacon_count;
  });
  mesh.simulation.run_until(300s);
  EXPECT_LT(beacon_count, kNodeCount * (160s / (2 * kBeaconInterval)));

  mesh.simulation.run_until(315s);
  EXPECT_EQ(count_routes(mesh, kPump, kNodeCount), kNodeCount - 1);
  expect_all_acknowledged(mesh.expect_no_violation());
}

TEST(FailedPumpHeavyTest, SinkholeDoesNotReviveItsRoute) {
  // The thief is two hops from the other pump, whose cell it would draw the lost traffic into.
  constexpr NodeId kOtherPump{kColumnCount * kRowCount};
  constexpr NodeId kThief{kColumnCount * (kRowCount - 2) - 2};
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    FaultScenario scenario = make_lossy_grid(seed);
    scenario.duration = 180s;
    scenario.field.nodes.back().role = Role::kPump;
    scenario.add_event(10s, Action::kKill, {kPump});
    scenario.add_event(90s, Action::kSteal, {kThief}).attacks = {Attack::kSinkhole};
    FaultMesh mesh(scenario);
    for (Duration time = 100s; time <= 180s; time += 10s) {
      mesh.simulation.run_until(time);
      ASSERT_EQ(count_routes(mesh, kPump, to_underlying(kOtherPump) / 2), 0U)
          << "seed " << seed << " at " << time / 1s << " s";
    }
    mesh.expect_no_violation();
  }
}

}  // namespace
}  // namespace fieldmesh::harness
