// Fields with more pumps than a node advertises.
#include "faults/fault_mesh.h"

namespace fieldmesh::harness {
namespace {

using testing::Contains;
using testing::IsSupersetOf;
using testing::Not;

constexpr std::uint32_t kColumnCount = 60;
constexpr std::uint32_t kRowCount = 3;

NodeId get_grid_id(std::uint32_t column, std::uint32_t row) {
  return NodeId{1 + row * kColumnCount + column};
}

/// A strip with a pump in every `step`-th column of the first row.
FaultScenario build_strip(std::uint32_t step) {
  FaultScenario scenario(PowerMode::kLow, kColumnCount, kRowCount);
  for (std::uint32_t column = 0; column < kColumnCount; column += step)
    scenario.field.nodes[column].role = Role::kPump;
  scenario.traffic.reading_interval = 30s;
  scenario.traffic.commands_per_s = 0.05;
  scenario.warmup = 90s;
  return scenario;
}

NodeIds list_routed_pumps(FaultMesh& mesh, NodeId id) {
  NodeIds pump_ids;
  for (const RouteStatus& route : mesh.get_status(id).routes) pump_ids.push_back(route.pump_id);
  return pump_ids;
}

/// 30 pumps. The last one is neither a landmark nor near to the first columns.
class FarPumpTest : public testing::Test {
 protected:
  FaultScenario scenario = build_strip(2);
  const NodeId far_pump_id = get_grid_id(kColumnCount - 2, 0);
  const NodeId controller_id = get_grid_id(0, 2);
};

TEST_F(FarPumpTest, ControllerHasOnlyNearRoutesAndLandmarks) {
  FaultMesh mesh(scenario);
  mesh.simulation.run_until(30s);
  EXPECT_THAT(list_routed_pumps(mesh, controller_id), Not(Contains(far_pump_id)));
  EXPECT_THAT(list_routed_pumps(mesh, get_grid_id(kColumnCount - 1, 2)),
              IsSupersetOf({get_grid_id(0, 0), get_grid_id(2, 0), far_pump_id}));
  mesh.expect_no_violation();
}

TEST_F(FarPumpTest, ProvisionedFarPumpIsFoundAndSurvivesABreakAndARotation) {
  scenario.field.nodes[to_underlying(controller_id) - 1].pump_id = far_pump_id;
  scenario.duration = 420s;
  // After the search has ended, when only the path in use has the route.
  scenario.add_event(300s, Action::kKill, {get_grid_id(9, 1), get_grid_id(10, 1)});
  scenario.add_rotation(360s, {kPump});
  FaultMesh mesh(scenario);
  mesh.simulation.run_until(0s);
  EXPECT_THAT(list_routed_pumps(mesh, controller_id), Contains(far_pump_id));
  mesh.expect_no_violation();
  EXPECT_GE(mesh.find_events(EventType::kAck, controller_id).size(), 14U);
}

TEST_F(FarPumpTest, FormerFarPumpIsRefilledLongAfterTheMove) {
  scenario.duration = 720s;
  scenario.traffic.commands_per_s = 0;
  for (const auto& [time, pump_id] : {std::pair(5s, far_pump_id), std::pair(100s, kPump)}) {
    ScenarioEvent& move = scenario.add_event(time, Action::kAssign, {controller_id});
    move.pump_id = pump_id;
    move.via = NodeIds{kPump};
  }
  scenario.add_event(520s, Action::kRestart, {far_pump_id}).disk = DiskMode::kEmpty;
  FaultMesh mesh(scenario);
  mesh.expect_no_violation();
  std::array<int, 2> counts{};
  for (const HistoryEvent& event : mesh.find_events(EventType::kDeliver, far_pump_id)) {
    if (event.peer == controller_id) ++counts[event.time > 520s ? 1 : 0];
  }
  EXPECT_GE(counts[0], 2);
  EXPECT_EQ(counts[1], counts[0]);
}

TEST(PumpClusterTest, LandmarksConnectTwoClustersAndAreReplacedWhenTheyFail) {
  FaultScenario scenario = build_strip(kColumnCount);
  for (std::uint32_t row = 0; row < kRowCount; ++row) {
    for (std::uint32_t column = 0; column < 5; ++column) {
      for (const NodeId id :
           {get_grid_id(column, row), get_grid_id(kColumnCount - 1 - column, row)})
        scenario.field.nodes[to_underlying(id) - 1].role = Role::kPump;
    }
  }
  scenario.traffic.commands_per_s = 0;
  scenario.warmup = 150s;
  scenario.duration = 300s;
  scenario.add_event(1s, Action::kKill, make_id_range(1, 2));
  FaultMesh mesh(scenario);
  const NodeId last_pump_id = get_grid_id(kColumnCount - 1, 2);
  mesh.simulation.run_until(0s);
  EXPECT_THAT(list_routed_pumps(mesh, last_pump_id), IsSupersetOf(make_id_range(1, 2)));
  EXPECT_THAT(list_routed_pumps(mesh, last_pump_id), Not(Contains(get_grid_id(0, 2))));
  mesh.simulation.run_until(300s);
  EXPECT_THAT(list_routed_pumps(mesh, last_pump_id), IsSupersetOf(make_id_range(3, 4)));
}

}  // namespace
}  // namespace fieldmesh::harness
