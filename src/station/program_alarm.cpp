#include "station/program_alarm.h"

#include "station/device_list.h"

namespace fieldmesh::station {
namespace {

std::string describe_run_failures(const ProgramRun& run, const SiteIndex& sites) {
  std::map<WateringResult, std::vector<NodeId>> ids;
  std::vector<std::string> parts;
  for (const RunBatch& batch : run.batches) {
    if (!batch.error.empty()) parts.push_back(batch.error);
    for (const auto& [controller, result] : batch.valves) {
      if (is_failed_result(result)) ids[result].push_back(controller);
    }
  }
  for (const auto& [result, controllers] : ids) {
    parts.push_back(fmt::format("{} {} ({})", controllers.size(), get_result_name(result),
                                format_device_list(controllers, sites)));
  }
  if (parts.empty()) return {};
  return fmt::format("program {:?} of {}: {}", run.program_name,
                     format_local_time(run.occurrence.time, run.time_zone), fmt::join(parts, ", "));
}

}  // namespace

std::optional<std::string> RunFailureMonitor::check_latest_runs(
    const ProgramStore& store, const std::vector<StoredProgram>& programs, const SiteIndex& sites,
    const HostClocks& clocks) {
  std::map<std::int64_t, RunFailure> finished_runs;
  std::vector<std::string> messages;
  for (const StoredProgram& stored : programs) {
    for (const RunKey& key : store.list_runs(stored.program.name, kRunLookback.count() + 1)) {
      RunFailure failure;
      if (const auto known = finished_runs_.find(key.id);
          key.is_finished && known != finished_runs_.end()) {
        failure = known->second;
      } else if (const std::optional<StoredRun> found = store.find_run(key)) {
        failure = {found->run, describe_run_failures(found->run, sites)};
        failure.run.batches = {};
      } else if (key.is_finished) {
        // It is not cached, so that ProgramStore::check_damage() reports it after each call.
        break;
      }
      if (!failure.message.empty() && failure.run.update_clocks(clocks) < kRunLookback)
        messages.push_back(failure.message);
      if (key.is_finished) finished_runs[key.id] = failure;
      if (!failure.message.empty() || key.is_finished) break;
    }
  }
  finished_runs_ = std::move(finished_runs);
  if (messages.empty()) return std::nullopt;
  return fmt::to_string(fmt::join(messages, "; "));
}

}  // namespace fieldmesh::station
