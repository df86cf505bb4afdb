// Power loss at every disk operation, and repeated reboots. Unsynced writes are lost or torn.
#include "faults/fault_mesh.h"

namespace fieldmesh::harness {
namespace {

using PowerLossHeavyTest = PowerModeTest;
INSTANTIATE_FOR_POWER_MODES(PowerLossHeavyTest);

constexpr NodeId kVia{3};
constexpr NodeId kThief{4};

/// The epoch of the stored orders, and whether the stored key has that epoch.
using RestartState = std::pair<std::uint32_t, bool>;

/// Returns the state of `victim` at its restart, or nullopt if the rotation has too few
/// operations.
std::optional<RestartState> interrupt_rotation(const Scenario& scenario, std::uint32_t epoch,
                                               NodeId victim, std::uint64_t skipped_count) {
  SCOPED_TRACE(fmt::format("epoch {}, node {}, operation {}", epoch, victim, skipped_count));
  FaultMesh mesh(scenario);
  mesh.simulation.run_until(900ms);
  if (!mesh.interrupt_disk_operation(victim, skipped_count, 10s)) return std::nullopt;
  const std::uint32_t stored_epoch = mesh.get_epoch(victim);
  const ScenarioTime restart_time = mesh.simulation.get_time();
  if (mesh.find_events(EventType::kSubmit, kVia).empty()) {
    // The operator repeats a hand-over that was not confirmed.
    const auto step = std::ranges::find(mesh.run->get_steps(), Action::kRevoke, &Step::action);
    mesh.simulation.get_node(kVia).submit_order(step->order);
  }
  mesh.expect_no_violation();
  mesh.expect_common_key(epoch, {kThief});
  // A boot reports the stored key first. A pump then opens its seal, so its status shows no gap.
  const std::vector<HistoryEvent> keys = mesh.find_events(EventType::kEpoch, victim);
  const auto stored_key = std::ranges::lower_bound(keys, restart_time, {}, &HistoryEvent::time);
  return RestartState{stored_epoch, stored_key != keys.end() && stored_key->value == stored_epoch};
}

TEST_P(PowerLossHeavyTest, AtEveryWriteOfRotation) {
  for (const std::uint32_t id_count : {1, 100}) {
    FaultScenario scenario(GetParam(), 2, 2);
    scenario.traffic = {.reading_interval = 0s, .commands_per_s = 0};
    NodeIds ids = scenario.add_spare_nodes(id_count - 1);
    ids.push_back(kThief);
    scenario.add_rotation(-10s, {kPump});  // So that a stored key has to be replaced.
    scenario.add_revocation(1s, ids, {kVia});
    const std::uint32_t epoch = 1 + id_count;
    for (const NodeId victim : make_id_range(1, 3)) {
      std::set<RestartState> restart_states;
      for (std::uint64_t count = 0;
           const auto state = interrupt_rotation(scenario, epoch, victim, count); ++count) {
        restart_states.insert(*state);
        ++scenario.seed;  // Varies how the write is torn.
      }
      EXPECT_EQ(restart_states, (std::set<RestartState>{{1, true}, {epoch, false}, {epoch, true}}));
    }
  }
}

TEST_P(PowerLossHeavyTest, AtEveryWriteOfDelivery) {
  FaultScenario scenario(GetParam(), 2, 1);
  scenario.duration = 6s;
  scenario.traffic.reading_interval = 1s;
  scenario.traffic.commands_per_s = 2;
  for (const NodeId victim : make_id_range(1, 2)) {
    std::uint64_t count = 0;
    for (;; ++count) {
      SCOPED_TRACE(fmt::format("node {}, operation {}", victim, count));
      FaultMesh mesh(scenario);
      if (!mesh.interrupt_disk_operation(victim, count, scenario.warmup + 15s)) break;
      const Outcome outcome = mesh.expect_no_violation();
      for (const char* kind : {"readings", "commands"}) {
        const auto& counts = outcome.report[kind];
        EXPECT_GT(counts["sent"].get<int>(), 0);
        EXPECT_EQ(counts["delivered"].get<int>(), counts["sent"].get<int>());
      }
    }
    EXPECT_GE(count, 15U);
  }
}

TEST_P(PowerLossHeavyTest, ThousandsOfReboots) {
  constexpr NodeId kVictim{2};
  constexpr std::uint32_t kRebootCount = 2000;
  constexpr std::uint32_t kRebootsPerRotation = 100;
  FaultScenario scenario(GetParam(), 2, 2);
  scenario.traffic.commands_per_s = 0.2;
  ScenarioTime time = 0s;
  for (std::uint32_t count = 0; count < kRebootCount; ++count) {
    // Uptimes from 10 ms to 4 s interrupt every stage of a boot.
    scenario.add_event(time += 10ms + count * 397 % 4000 * 1ms, Action::kRestart, {kVictim});
    if (count % kRebootsPerRotation == 0) scenario.add_rotation(time, {kPump});
  }
  scenario.duration = time + 20s;
  FaultMesh mesh(scenario);
  const Outcome outcome = mesh.expect_no_violation();
  mesh.expect_common_key(kRebootCount / kRebootsPerRotation);
  EXPECT_GE(mesh.find_events(EventType::kEpoch, kVictim).size(), kRebootCount);
  EXPECT_LT(mesh.find_events(EventType::kAck, kVictim).at(100).time, time);
  EXPECT_EQ(outcome.report["readings"]["delivered"], outcome.report["readings"]["sent"]);
}

}  // namespace
}  // namespace fieldmesh::harness
