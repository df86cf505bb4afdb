// A duty key on the simulated radio, in honest and in stolen hands.
#include "faults/fault_mesh.h"

namespace fieldmesh::harness {
namespace {

using DutyKeyTest = PowerModeTest;
INSTANTIATE_FOR_POWER_MODES(DutyKeyTest);

constexpr NodeId kStolenController{20};

FaultScenario make_delegated_strip(PowerMode power_mode) {
  FaultScenario scenario(power_mode, 40, 2);
  scenario.history.duty_key_limit = 5;
  return scenario;
}

TEST_P(DutyKeyTest, OrdersSpreadAsFastAsThoseOfTheRoot) {
  // One rotation varies by a third with the phases of the sleeping nodes.
  const auto measure_rotations = [](bool uses_duty_key) {
    FaultScenario scenario = make_delegated_strip(GetParam());
    const NodeIds ids = scenario.add_spare_nodes(5);
    for (int index = 0; index < std::ssize(ids); ++index) {
      scenario.add_revocation((index + 1) * 10s, {ids[index]}, {kPump});
      scenario.events.back().uses_duty_key = uses_duty_key;
    }
    FaultMesh mesh(scenario);
    expect_all_acknowledged(mesh.expect_no_violation());
    mesh.expect_common_key(6);
    Duration total{};
    for (int index = 0; index < std::ssize(ids); ++index)
      total += mesh.find_adoption_time(NodeId{80}, index + 2) - (index + 1) * 10s;
    return to_seconds(total);
  };
  EXPECT_LT(measure_rotations(true), 1.25 * measure_rotations(false));
}

TEST_P(DutyKeyTest, OrderThatCrossesTheCancellationSpreadsAfterTheHeal) {
  const NodeIds branch{NodeId{39}, NodeId{40}, NodeId{79}, NodeId{80}};
  FaultScenario scenario = make_delegated_strip(GetParam());
  scenario.duration = 100s;
  scenario.add_event(1s, Action::kPartition, branch);
  scenario.add_revocation(5s, {kStolenController}, {branch.back()});
  scenario.events.back().uses_duty_key = true;
  scenario.add_event(40s, Action::kHeal);
  FaultMesh mesh(scenario);

  mesh.simulation.run_until(10s);
  const SignedOrder cancellation = Authority(mesh.run->get_authority()).sign_delegation({}).value();
  mesh.simulation.get_node(kPump).submit_order(cancellation);
  mesh.simulation.run_until(39s);
  ASSERT_EQ(mesh.get_epoch(NodeId{38}), 2U);
  mesh.simulation.run_until(70s);
  mesh.expect_common_key(3, {kStolenController});
}

TEST_P(DutyKeyTest, ThievesAtBothEndsNeitherSplitTheMeshNorUndoARevocation) {
  const NodeIds thieves{NodeId{3}, NodeId{78}};
  FaultScenario scenario = make_delegated_strip(GetParam());
  scenario.duration = 100s;
  scenario.add_revocation(5s, {kStolenController}, {kPump});
  scenario.events.back().uses_duty_key = true;
  scenario.add_event(20s, Action::kPartition, make_id_range(21, 40));
  std::ranges::copy(make_id_range(61, 80),
                    std::back_inserter(std::get<NodeIds>(*scenario.events.back().nodes)));
  scenario.add_event(21s, Action::kSteal, thieves).attacks = {Attack::kMisuseDutyKey};
  scenario.add_event(30s, Action::kHeal);
  scenario.add_event(40s, Action::kRestart, {NodeId{60}}).disk = DiskMode::kEmpty;
  scenario.add_revocation(90s, thieves, {kPump});
  FaultMesh mesh(scenario);

  mesh.simulation.run_until(89s);
  EXPECT_NE(mesh.get_status(NodeId{60}).key_commitment, std::nullopt);
  for (const NodeId id : {NodeId{40}, NodeId{60}})
    EXPECT_EQ(mesh.get_status(id).key_commitment, mesh.get_status(kPump).key_commitment);
  mesh.expect_no_violation();
  mesh.expect_common_key(DutyState::kClosingIncrement + 3,
                         {thieves[0], kStolenController, thieves[1]});
}

}  // namespace
}  // namespace fieldmesh::harness
