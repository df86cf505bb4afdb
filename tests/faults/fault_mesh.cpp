#include "faults/fault_mesh.h"

namespace fieldmesh::harness {
namespace {

constexpr double kGridSpacingM = 130;
constexpr double kSpareSpacingM = 2000;

}  // namespace

NodeIds make_id_range(std::uint32_t first, std::uint32_t last) {
  NodeIds ids;
  for (std::uint32_t id = first; id <= last; ++id) ids.push_back(NodeId{id});
  return ids;
}

FaultScenario::FaultScenario(PowerMode power_mode, std::uint32_t column_count,
                             std::uint32_t row_count) {
  warmup = 30s;
  duration = 40s;
  drain = 200s;
  mesh.power_mode = power_mode;
  traffic.reading_interval = 5s;
  traffic.command_zipf_exponent = 0;
  for (std::uint32_t row = 0; row < row_count; ++row) {
    for (std::uint32_t column = 0; column < column_count; ++column) {
      field.nodes.push_back({.id = NodeId{1 + row * column_count + column},
                             .position = {column * kGridSpacingM, row * kGridSpacingM}});
    }
  }
  field.nodes[0].role = Role::kPump;
}

NodeIds FaultScenario::add_spare_nodes(std::uint32_t count) {
  const std::uint32_t last_id = to_underlying(field.nodes.back().id);
  NodeIds ids = make_id_range(last_id + 1, last_id + count);
  for (const NodeId id : ids) {
    const auto [row, column] = std::div(static_cast<int>(to_underlying(id) - last_id), 32);
    field.nodes.push_back(
        {.id = id, .position = {column * kSpareSpacingM, (row + 2) * kSpareSpacingM}});
  }
  add_event(get_start_time(), Action::kKill, ids);
  return ids;
}

ScenarioEvent& FaultScenario::add_event(ScenarioTime time, Action action, const NodeIds& nodes) {
  ScenarioEvent& event =
      *events.emplace(std::ranges::upper_bound(events, time, {}, &ScenarioEvent::time));
  event.time = time;
  event.action = action;
  if (!nodes.empty()) event.nodes = nodes;
  return event;
}

void FaultMesh::restrict_to_chain() {
  const std::uint32_t node_count = run->get_field().get_node_count();
  for (const NodeId first : make_id_range(1, node_count)) {
    for (const NodeId second : make_id_range(to_underlying(first) + 2, node_count)) {
      set_link_blocked(first, second, true);
    }
  }
}

void FaultMesh::set_link_blocked(NodeId first, NodeId second, bool is_blocked) {
  const NodeIndex first_index = run->get_field().find_index(first).value();
  const NodeIndex second_index = run->get_field().find_index(second).value();
  simulation.get_medium().set_link_blocked(first_index, second_index, is_blocked);
  simulation.get_medium().set_link_blocked(second_index, first_index, is_blocked);
}

void FaultMesh::add_frame_tap(const std::function<void(NodeId, const Frame&)>& handler) {
  simulation.get_medium().add_tap([this, handler](const radio::Transmission& transmission) {
    if (const auto frame = parse_frame(transmission.bytes)) {
      handler(run->get_field().get_id(transmission.sender), *frame);
    }
  });
}

bool FaultMesh::interrupt_disk_operation(NodeId id, std::uint64_t skipped_count, Duration timeout) {
  const auto record_step = [&](Action action) {
    run->add_step({{.time = simulation.get_time(), .action = action},
                   {run->get_field().find_index(id).value()}});
  };
  SimulatedNode& node = simulation.get_node(id);
  node.schedule_power_loss(skipped_count);
  if (!simulation.wait_until([&] { return !node.is_running(); }, timeout)) return false;
  record_step(Action::kKill);
  simulation.run_until(simulation.get_time() + 200ms);
  record_step(Action::kRestart);
  node.boot_firmware();
  return true;
}

std::uint32_t FaultMesh::get_drop_count(NodeId id, DropReason reason) {
  return simulation.get_node(id).get_drop_counts()[to_underlying(reason)];
}

ScenarioTime FaultMesh::find_adoption_time(NodeId id, std::uint32_t epoch) {
  for (const HistoryEvent& event : find_events(EventType::kEpoch, id)) {
    if (event.value >= epoch) return event.time;
  }
  return kMaxTime;
}

Outcome FaultMesh::expect_no_violation() {
  Outcome outcome = run_and_check();
  EXPECT_THAT(outcome.violations, testing::IsEmpty());
  return outcome;
}

void FaultMesh::expect_common_key(std::uint32_t epoch, const NodeIds& revoked) {
  std::set<KeyCommitment> commitments;
  for (const FieldNode& node : run->get_field().get_nodes()) {
    if (!simulation.get_node(node.id).is_running() || std::ranges::count(revoked, node.id) > 0)
      continue;
    const MeshStatus status = get_status(node.id);
    ASSERT_EQ(to_underlying(status.state.epoch), epoch) << "node " << to_underlying(node.id);
    ASSERT_TRUE(status.key_commitment) << "node " << to_underlying(node.id);
    commitments.insert(*status.key_commitment);
  }
  ASSERT_EQ(commitments.size(), 1U);
  for (const NodeId id : revoked) EXPECT_NE(get_status(id).key_commitment, *commitments.begin());
}

void expect_all_acknowledged(const Outcome& outcome) {
  EXPECT_GT(outcome.report["readings"]["sent"].get<int>(), 0);
  for (const char* kind : {"readings", "commands"}) {
    const auto& counts = outcome.report[kind];
    EXPECT_EQ(counts["refused"].get<int>(), 0) << kind;
    EXPECT_EQ(counts["acked"].get<int>(), counts["sent"].get<int>()) << kind;
  }
}

}  // namespace fieldmesh::harness
