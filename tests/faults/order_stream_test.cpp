// Whole regions that lack a backlog of orders when their partition heals, on the slowest profile.
#include "faults/fault_mesh.h"

namespace fieldmesh::harness {
namespace {

constexpr ScenarioTime kHealTime = 60s;

/// Only the pump and node 2 are outside the partition.
FaultScenario make_partitioned_scenario(std::uint32_t column_count, std::uint32_t row_count) {
  FaultScenario scenario(PowerMode::kLow, column_count, row_count);
  scenario.mesh.profile = kOqpsk250k;
  scenario.traffic.reading_interval = {};
  scenario.traffic.commands_per_s = 0;
  scenario.duration = kHealTime + 61s;
  scenario.add_event(0s, Action::kPartition, {kPump, NodeId{2}});
  return scenario;
}

/// Expects that each node of the partition adopts one key after the heal, and in time.
void expect_one_timely_adoption(FaultScenario scenario, std::uint32_t revoked_count) {
  const auto node_count = static_cast<std::uint32_t>(scenario.field.nodes.size());
  scenario.history = {revoked_count, 8};
  scenario.add_event(0s, Action::kRestart, make_id_range(3, node_count)).disk = DiskMode::kEmpty;
  scenario.add_event(kHealTime, Action::kHeal);
  FaultMesh mesh(scenario);
  mesh.expect_no_violation();
  for (const NodeId id : make_id_range(3, node_count)) {
    EXPECT_LT(mesh.find_adoption_time(id, revoked_count), kHealTime + 60s) << to_underlying(id);
    EXPECT_EQ(mesh.find_adoption_time(id, 1), mesh.find_adoption_time(id, revoked_count))
        << "node " << to_underlying(id) << " has adopted the key of an intermediate state";
  }
}

TEST(OrderStreamTest, StripFetchesAFullLogWithoutIntermediateKeys) {
  expect_one_timely_adoption(make_partitioned_scenario(60, 2), kMaxRevokedCount);
}

TEST(OrderStreamTest, GridFetchesAFullLogWithoutIntermediateKeys) {
  expect_one_timely_adoption(make_partitioned_scenario(12, 12), kMaxRevokedCount);
}

TEST(OrderStreamTest, YardFetchesALongLogWithoutIntermediateKeys) {
  FaultScenario scenario = make_partitioned_scenario(10, 10);
  for (FieldNode& node : scenario.field.nodes)
    node.position = {node.position.x_m / 5, node.position.y_m / 5};
  expect_one_timely_adoption(scenario, 40'000);
}

TEST(OrderStreamTest, ChainHealsInTimeAfterManyDutyOrders) {
  constexpr std::uint32_t kOrderCount = 20;
  FaultScenario scenario = make_partitioned_scenario(200, 1);
  scenario.history.duty_key_limit = kMaxDutyIdCount;
  ScenarioTime time = 1s;
  for (const NodeId id : scenario.add_spare_nodes(kOrderCount)) {
    scenario.add_revocation(time += 1s, {id}, {kPump});
    scenario.events.back().uses_duty_key = true;
  }
  scenario.add_event(kHealTime, Action::kHeal);
  FaultMesh mesh(scenario);
  mesh.expect_no_violation();
  EXPECT_LT(mesh.find_adoption_time(NodeId{200}, mesh.get_epoch(kPump)), kHealTime + 60s);
}

}  // namespace
}  // namespace fieldmesh::harness
