// Scenario builders and assertions that the fault tests share.
#pragma once

#include <gmock/gmock.h>

#include "support/simulated_mesh.h"

namespace fieldmesh::harness {

using NodeIds = std::vector<NodeId>;

inline constexpr NodeId kPump{1};

NodeIds make_id_range(std::uint32_t first, std::uint32_t last);

struct FaultScenario : Scenario {
  /// Loads a file of the scenarios directory.
  explicit FaultScenario(const std::string& file_name)
      : Scenario(
            take_value_or_throw(load_scenario(FIELDMESH_SOURCE_DIR "/scenarios/" + file_name))) {}
  /// A grid with ids in row order and the pump in a corner. Adjacent nodes have good links. Traffic
  /// starts when the controllers have begun to sleep.
  FaultScenario(PowerMode power_mode, std::uint32_t column_count, std::uint32_t row_count);

  /// Adds stopped controllers out of range, as ids to revoke.
  NodeIds add_spare_nodes(std::uint32_t count);

  ScenarioEvent& add_event(ScenarioTime time, Action action, const NodeIds& nodes = {});
  void add_revocation(ScenarioTime time, const NodeIds& nodes, const NodeIds& via) {
    add_event(time, Action::kRevoke, nodes).via = via;
  }
  void add_rotation(ScenarioTime time, const NodeIds& via) {
    add_event(time, Action::kRotate).via = via;
  }
};

struct FaultMesh : SimulatedMesh {
  using SimulatedMesh::SimulatedMesh;

  /// Blocks every link except those between consecutive ids.
  void restrict_to_chain();
  void set_link_blocked(NodeId first, NodeId second, bool is_blocked);
  /// Calls `handler` at the start of each transmission, with the node that really sends it.
  void add_frame_tap(const std::function<void(NodeId, const Frame&)>& handler);
  /// Cuts the power of `id` during the disk operation that follows `skipped_count` others, and
  /// restarts it. Returns false if `timeout` passes first.
  bool interrupt_disk_operation(NodeId id, std::uint64_t skipped_count, Duration timeout);

  std::uint32_t get_epoch(NodeId id) { return to_underlying(get_status(id).state.epoch); }
  std::uint32_t get_drop_count(NodeId id, DropReason reason);
  /// Returns when `id` first adopted a key of `epoch` or above, or kMaxTime.
  ScenarioTime find_adoption_time(NodeId id, std::uint32_t epoch);

  /// Runs to the end and expects that no checker reports a violation.
  Outcome expect_no_violation();
  /// Expects that all running nodes except `revoked` share a key of `epoch`, which those lack.
  void expect_common_key(std::uint32_t epoch, const NodeIds& revoked = {});
};

/// Expects that there was traffic, and that none of it was refused or left unacknowledged.
void expect_all_acknowledged(const Outcome& outcome);

using PowerModeTest = testing::TestWithParam<PowerMode>;

inline std::string get_power_mode_name(const testing::TestParamInfo<PowerMode>& info) {
  return std::string(kPowerNames[to_underlying(info.param)]);
}

#define INSTANTIATE_FOR_POWER_MODES(suite)                                                  \
  INSTANTIATE_TEST_SUITE_P(, suite, testing::Values(PowerMode::kAlwaysOn, PowerMode::kLow), \
                           get_power_mode_name)

}  // namespace fieldmesh::harness
