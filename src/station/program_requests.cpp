#include "station/program_requests.h"

#include "pump_store/system_wall_clock.h"

namespace fieldmesh::station {
namespace {

constexpr std::size_t kListedRunCount = 14;

Occurrence find_next_occurrence(const Program& program) {
  const WallTime now = get_system_time();
  return list_occurrences(program, now, now + std::chrono::weeks(2)).at(0);
}

/// Sets the fields `name`_us and `name`_local.
void add_time_fields(Json& json, const std::string& name, WallTime time,
                     const std::string& time_zone) {
  json[name + "_us"] = client::to_microseconds(time);
  json[name + "_local"] = format_local_time(time, time_zone);
}

Json encode_stored_program(const StoredProgram& stored) {
  Json json = encode_program(stored.program);
  json["paused"] = stored.is_paused;
  json["next_start_us"] = json["next_start_local"] = nullptr;
  if (!stored.is_paused)
    add_time_fields(json, "next_start", find_next_occurrence(stored.program).time,
                    stored.program.time_zone);
  return json;
}

const char* get_run_state(const StoredRun& stored) {
  if (!stored.is_finished) return stored.run.is_stopped ? "stopping" : "running";
  const bool has_failure = std::ranges::any_of(stored.run.batches, [](const RunBatch& batch) {
    return !batch.error.empty() ||
           std::ranges::any_of(batch.valves, is_failed_result, &RunValve::result);
  });
  if (stored.run.is_stopped) return "stopped";
  return has_failure ? "incomplete" : "complete";
}

}  // namespace

Json ProgramRequests::list_programs() const {
  Json programs = Json::array();
  if (std::filesystem::exists(directory_.get_program_path())) {
    for (const StoredProgram& stored : ProgramStore(directory_).load_programs())
      programs.push_back(encode_stored_program(stored));
  }
  return {{"programs", programs}, {"host_time_zone", get_host_time_zone()}};
}

Json ProgramRequests::set_program(const Program& program) const {
  const WallTime now = get_system_time();
  const ProgramRun run = plan_next_run(program);
  for (const RunBatch& batch : run.batches) {
    if (!batch.error.empty()) throw ServiceError(kBadRequest, "{}", batch.error);
  }
  if (const std::chrono::seconds duration = run.batches.back().end; duration > kMaxRunDuration) {
    throw ServiceError(kBadRequest, "the {} batches take {} minutes, and a run may take {} hours",
                       run.batches.size(),
                       std::chrono::ceil<std::chrono::minutes>(duration).count(),
                       kMaxRunDuration.count());
  }
  ProgramStore store(directory_);
  store.save_program(program, now);
  return encode_preview(store.load_program(program.name), run);
}

Json ProgramRequests::preview_program(const std::string& name) const {
  const StoredProgram stored = ProgramStore(directory_).load_program(name);
  return encode_preview(stored, plan_next_run(stored.program));
}

Json ProgramRequests::change_program(const std::string& name, ProgramChange change) const {
  ProgramStore store(directory_);
  store.change_program(name, change, get_system_time());
  if (change == ProgramChange::kDelete) return {{"name", name}, {"deleted", true}};
  return encode_stored_program(store.load_program(name));
}

Json ProgramRequests::list_runs(const std::optional<std::string>& name) const {
  Json runs = Json::array();
  if (!name && !std::filesystem::exists(directory_.get_program_path())) return {{"runs", runs}};
  const ProgramStore store(directory_);
  for (const StoredRun& stored : store.load_runs(name, kListedRunCount)) {
    runs.push_back(encode_run(stored.run));
    runs.back()["state"] = get_run_state(stored);
  }
  if (name && runs.empty()) store.load_program(*name);  // Reports a mistyped name.
  return {{"runs", runs}};
}

ProgramRun ProgramRequests::plan_next_run(const Program& program) const {
  PumpClient pump(directory_);
  return plan_run(program, find_next_occurrence(program), pump, *sites_);
}

Json ProgramRequests::encode_preview(const StoredProgram& stored, const ProgramRun& run) const {
  Json preview = encode_stored_program(stored);
  preview["next_run"] = encode_run(run);
  return preview;
}

Json ProgramRequests::encode_run(const ProgramRun& run) const {
  Json json{{"program", run.program_name},
            {"max_open", run.max_open_count ? Json(*run.max_open_count) : Json()}};
  add_time_fields(json, "start", run.occurrence.time, run.time_zone);
  add_time_fields(json, "end", run.occurrence.time + run.batches.back().end, run.time_zone);
  std::map<std::string, std::size_t> counts;
  Json batches = Json::array();
  for (const RunBatch& batch : run.batches) {
    Json entry{{"step", batch.step_index + 1},
               {"block", batch.block},
               {"error", batch.error.empty() ? Json() : Json(batch.error)},
               {"valves", Json::array()}};
    add_time_fields(entry, "start", run.occurrence.time + batch.begin, run.time_zone);
    add_time_fields(entry, "end", run.occurrence.time + batch.end, run.time_zone);
    for (const auto& [controller, result] : batch.valves) {
      ++counts[std::string(get_result_name(result))];
      entry["valves"].push_back({{"controller", controller},
                                 {"site", sites_->get_site_name(controller, run.occurrence.time)},
                                 {"result", get_result_name(result)}});
    }
    batches.push_back(std::move(entry));
  }
  json["counts"] = counts;
  json["batches"] = std::move(batches);
  return json;
}

}  // namespace fieldmesh::station
