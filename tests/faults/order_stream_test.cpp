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

/// Heals the partition. Expects that nodes 3 to `node_count` then adopt the pump's epoch in time,
/// and no key of an earlier one.
void expect_timely_adoption(FaultScenario scenario, std::uint32_t node_count) {
  scenario.add_event(kHealTime, Action::kHeal);
  FaultMesh mesh(scenario);
  mesh.expect_no_violation();
  for (const NodeId id : make_id_range(3, node_count)) {
    const std::vector<HistoryEvent> events = mesh.find_events(EventType::kEpoch, id);
    const auto adoption = std::ranges::upper_bound(events, kHealTime, {}, &HistoryEvent::time);
    ASSERT_NE(adoption, events.end()) << "node " << to_underlying(id);
    ASSERT_EQ(adoption->value, mesh.get_epoch(kPump)) << "node " << to_underlying(id);
    ASSERT_LT(adoption->time, kHealTime + 60s) << "node " << to_underlying(id);
  }
}

void expect_timely_fetch(FaultScenario scenario, std::uint32_t revoked_count) {
  const auto node_count = static_cast<std::uint32_t>(scenario.field.nodes.size());
  scenario.history = {revoked_count, 8};
  scenario.add_event(0s, Action::kRestart, make_id_range(3, node_count)).disk = DiskMode::kEmpty;
  expect_timely_adoption(scenario, node_count);
}

TEST(OrderStreamTest, StripFetchesAFullLogWithoutIntermediateKeys) {
  expect_timely_fetch(make_partitioned_scenario(60, 2), kMaxRevokedCount);
}

TEST(OrderStreamTest, GridFetchesAFullLogWithoutIntermediateKeys) {
  expect_timely_fetch(make_partitioned_scenario(12, 12), kMaxRevokedCount);
}

TEST(OrderStreamTest, YardFetchesALongLogWithoutIntermediateKeys) {
  FaultScenario scenario = make_partitioned_scenario(10, 10);
  for (FieldNode& node : scenario.field.nodes)
    node.position = {node.position.x_m / 5, node.position.y_m / 5};
  expect_timely_fetch(scenario, 40'000);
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
  expect_timely_adoption(scenario, 200);
}

TEST(CorruptOrderHeavyTest, NodeThatAlsoLacksManyNewerIdsRegainsItsKey) {
  FaultMesh(R"(
    warmup_s = 20
    duration_s = 20
    drain_s = 130
    field = { node_count = 12, width_m = 400, height_m = 400 }
    radio = { profile = "gfsk-2m", power = "always_on" }
    traffic = { reading_interval_s = 0, commands_per_s = 0 }
    history = { revoked_count = 64000, order_count = 8, missed_order_count = 5 }
    event = [
      { at_s = 0, action = "partition", nodes = [1, 2] },
      { at_s = 1, action = "restart", nodes = [3, 4, 5, 6, 7, 8, 9, 10, 11, 12], disk = "snapshot" },
      { at_s = 5, action = "restart", nodes = [3, 4, 5, 6, 7, 8, 9, 10, 11, 12], disk = "corrupt" },
      { at_s = 5, action = "heal" },
    ]
  )")
      .expect_no_violation();
}

}  // namespace
}  // namespace fieldmesh::harness
