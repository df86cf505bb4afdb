#include <set>

#include "harness/cluster/distributed/clock_skew.h"
#include "harness/cluster/distributed/distributed_run.h"
#include "harness/cluster/distributed/medium_record.h"
#include "harness/cluster/history_recorder.h"
#include "harness/node_condition.h"

namespace fieldmesh::cluster {
namespace {

using harness::Action;
using harness::Step;

/// A host that first starts later than this after the cold start was without power until then.
constexpr Duration kStartTolerance = 1s;

bool has_valid_indices(const RecordEntry& entry, NodeIndex node_count) {
  if (const auto* event = std::get_if<HostEvent>(&entry)) {
    return std::ranges::all_of(event->nodes, [&](NodeIndex node) { return node < node_count; });
  }
  const auto& observation = std::get<Observation>(entry);
  const auto* request = std::get_if<SendRequest>(&observation.detail);
  return observation.node < node_count && (!request || request->offer.destination < node_count);
}

Result<std::vector<HostRecord>> load_host_records(std::span<const std::filesystem::path> paths,
                                                  const RunIdentity& run, NodeIndex node_count) {
  std::vector<HostRecord> records;
  std::set<std::uint32_t> host_indices;
  for (const std::filesystem::path& path : paths) {
    FIELDMESH_TRY_ASSIGN(HostRecord record, load_host_record(path));
    const auto is_valid = [&](const auto& entry) { return has_valid_indices(entry, node_count); };
    if (record.identity.run != run || !std::ranges::all_of(record.entries, is_valid)) {
      return make_input_error("{} and the medium's record are from different runs", path.native());
    }
    if (record.identity.host_count != paths.size() ||
        !host_indices.insert(record.identity.host_index).second) {
      return make_input_error("{} is from a run with {} hosts; pass the record of each host once",
                              path.native(), record.identity.host_count);
    }
    records.push_back(std::move(record));
  }
  return records;
}

/// A host kills a node slightly after the time that the step has in the merged history. This
/// moves what the node did in between to before the step.
void backdate_to_stops(HostRecord& record) {
  std::map<NodeIndex, ScenarioTime> stop_times;
  for (auto entry = record.entries.rbegin(); entry != record.entries.rend(); ++entry) {
    if (auto* observation = std::get_if<Observation>(&*entry)) {
      const auto stop = stop_times.find(observation->node);
      if (stop == stop_times.end()) continue;
      observation->time = std::min(observation->time, stop->second);
    } else if (const auto& event = std::get<HostEvent>(*entry);
               event.type == HostEvent::Type::kStop) {
      for (const NodeIndex node : event.nodes) {
        stop_times[node] = get_step_time(event.time, event.step_count - 1) - 1us;
      }
    }
  }
}

/// Appends the steps that keep `nodes` stopped from `start` to `end`.
void add_outage(const harness::Scenario& scenario, const std::vector<NodeIndex>& nodes,
                ScenarioTime start, ScenarioTime end, std::vector<Step>& steps) {
  steps.push_back({{.time = start, .action = Action::kKill}, nodes});
  for (const harness::ScenarioEvent& event : scenario.events) {
    if (event.action == Action::kRestart && event.time > start && event.time < end) {
      steps.push_back({{.time = event.time, .action = Action::kKill}, nodes});
    }
  }
}

/// Appends a kill for each power loss of the host, and a restart for each recovery.
void add_power_steps(const harness::ScenarioRun& run, const HostRecord& record,
                     std::vector<Step>& steps) {
  const harness::Scenario& scenario = run.get_scenario();
  const std::vector<NodeIndex> nodes = record.identity.list_nodes(run.get_field());
  ScenarioTime last_time = scenario.get_start_time();
  bool has_booted = false;
  for (const RecordEntry& entry : record.entries) {
    const auto* event = std::get_if<HostEvent>(&entry);
    if (event != nullptr && event->is_boot() &&
        (std::exchange(has_booted, true) || event->time > last_time + kStartTolerance)) {
      add_outage(scenario, nodes, last_time + 1us, event->time, steps);
      const auto disk = event->type == HostEvent::Type::kEmptyBoot ? harness::DiskMode::kEmpty
                                                                   : harness::DiskMode::kKeep;
      steps.push_back(
          {{.time = event->time, .action = Action::kRestart, .disk = disk}, event->nodes});
    }
    last_time =
        std::max(last_time, std::visit([](const auto& value) { return value.time; }, entry));
  }
  if (last_time < scenario.get_end_time()) {
    add_outage(scenario, nodes, last_time + 1us, harness::kMaxTime, steps);
  }
}

/// Returns whether the steps that `run` has taken leave each of `nodes` stopped.
bool are_nodes_stopped(const harness::ScenarioRun& run, const std::vector<NodeIndex>& nodes) {
  std::map<NodeIndex, harness::NodeCondition> conditions;
  for (const Step& step : run.get_steps()) {
    for (const NodeIndex node : step.nodes) conditions[node].apply_step(step);
  }
  return std::ranges::all_of(nodes, [&](NodeIndex node) { return conditions[node].is_stopped; });
}

/// Gives `run` the scenario's steps and those of the power losses, in time order.
void replay_steps(harness::ScenarioRun& run, const std::vector<HostRecord>& records) {
  std::vector<Step> power_steps;
  for (const HostRecord& record : records) add_power_steps(run, record, power_steps);
  std::ranges::stable_sort(power_steps, {}, &Step::time);
  ScenarioTime last_time = ScenarioTime::min();
  std::size_t step_index = 0;
  const auto take_steps_before = [&](ScenarioTime end) {
    while (run.get_next_step_time() < end) {
      last_time = std::max(last_time, get_step_time(run.get_next_step_time(), step_index++));
      run.take_step(last_time, {});
    }
  };
  for (Step& step : power_steps) {
    take_steps_before(step.time + 1us);
    if (step.action == Action::kKill && are_nodes_stopped(run, step.nodes)) continue;
    last_time = step.scheduled_time = step.time = std::max(last_time, step.time);
    run.add_step(std::move(step));
  }
  take_steps_before(harness::kMaxTime);
}

/// Returns the observations of all hosts. Those of each host stay in order.
std::vector<Observation> collect_observations(const std::vector<HostRecord>& records) {
  std::vector<Observation> observations;
  for (const HostRecord& record : records) {
    for (const RecordEntry& entry : record.entries) {
      if (const auto* observation = std::get_if<Observation>(&entry)) {
        observations.push_back(*observation);
      }
    }
  }
  return observations;
}

void add_crashes(const harness::Field& field, const HostRecord& record,
                 std::vector<harness::Violation>& violations) {
  for (const RecordEntry& entry : record.entries) {
    const auto* event = std::get_if<HostEvent>(&entry);
    if (event == nullptr || event->type != HostEvent::Type::kCrash) continue;
    for (const NodeIndex node : event->nodes) {
      violations.push_back({"process_crash", event->time, field.get_id(node),
                            fmt::format("fieldmeshd ended by itself; its log is on host {}",
                                        record.identity.host_index)});
    }
  }
}

}  // namespace

Result<harness::Measurements> merge_records(
    harness::ScenarioRun& run, std::string_view scenario_digest,
    const std::filesystem::path& medium_record_path,
    std::span<const std::filesystem::path> host_record_paths) {
  FIELDMESH_TRY_ASSIGN(MediumRecord medium, load_medium_record(medium_record_path));
  harness::Measurements& measurements = medium.measurements;
  const NodeIndex node_count = run.get_field().get_node_count();
  if (medium.identity.scenario_digest != scenario_digest) {
    return make_input_error("{} was recorded with another scenario file or --seed",
                            medium_record_path.native());
  }
  if (measurements.usage.size() != node_count || measurements.radio_samples.empty()) {
    return make_input_error("{} is incomplete: the medium has not reached the end of the run",
                            medium_record_path.native());
  }
  FIELDMESH_TRY_ASSIGN(auto records,
                       load_host_records(host_record_paths, medium.identity, node_count));
  replay_steps(run, records);
  for (HostRecord& record : records) {
    backdate_to_stops(record);
    add_crashes(run.get_field(), record, measurements.violations);
  }
  std::vector<Observation> observations = collect_observations(records);
  const Duration order_correction = correct_order_skew(run.get_steps(), observations);
  const Duration send_correction = correct_send_skew(observations);
  measurements.backend = "cluster";
  measurements.max_read_lag = kMaxReadLag;
  measurements.extra["hosts"] = {
      {"count", records.size()},
      {"max_clock_correction_s", harness::to_seconds(std::max(order_correction, send_correction))}};

  // The history needs each send, an unconfirmed one included, before its delivery.
  const auto deliveries =
      std::stable_partition(observations.begin(), observations.end(), [](const auto& observation) {
        return !std::holds_alternative<InboxRead>(observation.detail);
      });
  HistoryRecorder recorder(run, measurements.violations);
  const auto record_observation = std::bind_front(&HistoryRecorder::record_observation, &recorder);
  std::for_each(observations.begin(), deliveries, record_observation);
  recorder.close_open_requests();
  std::for_each(deliveries, observations.end(), record_observation);
  return std::move(measurements);
}

}  // namespace fieldmesh::cluster
