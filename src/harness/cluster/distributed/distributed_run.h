// One scenario on several hosts. The participants exchange nothing but radio frames: each derives
// its work from the scenario and a common start time, and their records are merged afterwards.
#pragma once

#include "harness/cluster/distributed/host_record.h"
#include "harness/measurements.h"
#include "harness/scenario_run.h"

namespace fieldmesh::cluster {

struct HostSettings {
  HostIdentity identity;
  std::string medium_address;
  std::filesystem::path mesh_directory;
  std::filesystem::path record_path;
};

struct MediumSettings {
  RunIdentity identity;
  std::string listen_address;
  std::filesystem::path record_path;
};

/// Returns the time of a scenario's step in the merged history. Steps with one scheduled time are
/// spaced out, so that an observation can lie between them.
constexpr ScenarioTime get_step_time(ScenarioTime scheduled_time, std::size_t step_index) {
  return scheduled_time + static_cast<Duration::rep>(step_index) * 2us;
}

/// Refuses a run that has already ended, and events that need more than one participant's state.
[[nodiscard]] Result<> check_distributed_run(const harness::Scenario& scenario,
                                             const RunIdentity& identity);

/// Runs the host's nodes and their clients until the scenario ends. If the record exists, the host
/// has lost power, and it rejoins the run.
[[nodiscard]] Result<> run_host(harness::ScenarioRun& run, const HostSettings& settings);

/// Runs the medium, with the scenario's radio faults, and writes its record at the end.
[[nodiscard]] Result<> run_medium(harness::ScenarioRun& run, const MediumSettings& settings);

/// Fills the steps and the history of `run`, in which a host's power loss becomes a kill and a
/// restart of its nodes. The caller passes the result to harness::finish_run().
[[nodiscard]] Result<harness::Measurements> merge_records(
    harness::ScenarioRun& run, std::string_view scenario_digest,
    const std::filesystem::path& medium_record_path,
    std::span<const std::filesystem::path> host_record_paths);

}  // namespace fieldmesh::cluster
