#include "station/program_requests.h"

#include "pump_store/system_wall_clock.h"
#include "station/host_time_zone.h"
#include "station/run_planner.h"

namespace fieldmesh::station {
namespace {

constexpr std::size_t kListedRunCount = 14;

/// Sets the fields `name`_us and `name`_local.
void add_time_fields(Json& json, const std::string& name, WallTime time,
                     const std::string& time_zone) {
  json[name + "_us"] = client::to_microseconds(time);
  json[name + "_local"] = format_local_time(time, time_zone);
}

Json encode_stored_program(const ProgramStore& store, const StoredProgram& stored) {
  if (!stored.error.empty())
    return {{"name", stored.program.name}, {"paused", stored.is_paused}, {"error", stored.error}};
  Json json = encode_program(stored.program);
  json["paused"] = stored.is_paused;
  json["next_start_us"] = json["next_start_local"] = nullptr;
  if (!stored.is_paused) {
    add_time_fields(json, "next_start",
                    store.find_next_start(stored.program, get_system_time()).time,
                    stored.program.time_zone);
  }
  return json;
}

const char* get_run_state(const StoredRun& stored) {
  if (!stored.is_finished) return stored.run.is_stopped ? "stopping" : "running";
  if (stored.run.is_stopped) return "stopped";
  return stored.run.has_failure() ? "incomplete" : "complete";
}

}  // namespace

Json ProgramRequests::list_programs() const {
  Json programs = Json::array();
  Json unreadable_programs = Json::array();
  if (std::filesystem::exists(directory_.get_program_path())) {
    const ProgramStore store(directory_);
    for (const StoredProgram& stored : store.load_programs())
      (stored.error.empty() ? programs : unreadable_programs)
          .push_back(encode_stored_program(store, stored));
  }
  return {{"programs", programs},
          {"unreadable_programs", unreadable_programs},
          {"host_time_zone", find_host_time_zone().value_or("")}};
}

Json ProgramRequests::set_program(const Program& program) const {
  const HostClocks clocks = read_host_clocks(get_system_time());
  RunPlanner planner(directory_, sites_);
  for (const ProgramStep& step : program.steps) planner.check_block(step.block);
  const ProgramRun timetable = planner.plan_timetable(program);
  if (const std::chrono::seconds duration = timetable.get_duration(); duration > kMaxRunDuration) {
    throw ServiceError(kBadRequest, "the {} batches take {} minutes, and a run may take {} hours",
                       timetable.batches.size(),
                       std::chrono::ceil<std::chrono::minutes>(duration).count(),
                       kMaxRunDuration.count());
  }
  // The stored form has the defaults added, so it can exceed a limit that the request has kept.
  parse_program(serialize_json(encode_program(program)));
  ProgramStore::create_file(directory_);
  ProgramStore store(directory_);
  store.save_program(program, timetable, clocks);
  return encode_preview(store, store.load_program(program.name), timetable);
}

Json ProgramRequests::preview_program(const std::string& name) const {
  const ProgramStore store = open_store(name);
  const StoredProgram stored = store.load_program(name);
  if (!stored.error.empty()) throw ServiceError(kInternalError, "{}", stored.error);
  return encode_preview(store, stored,
                        RunPlanner(directory_, sites_).plan_timetable(stored.program));
}

Json ProgramRequests::change_program(const std::string& name, ProgramChange change) const {
  ProgramStore store = open_store(name);
  store.change_program(name, change, read_host_clocks(get_system_time()));
  if (change == ProgramChange::kDelete) return {{"name", name}, {"deleted", true}};
  return encode_stored_program(store, store.load_program(name));
}

Json ProgramRequests::list_runs(const std::optional<std::string>& name) const {
  Json runs = Json::array();
  if (!name && !std::filesystem::exists(directory_.get_program_path())) return {{"runs", runs}};
  const ProgramStore store = open_store(name.value_or(""));
  for (const RunKey& key : store.list_runs(name, kListedRunCount)) {
    const std::optional<StoredRun> stored = store.find_run(key);
    if (!stored) continue;
    runs.push_back(encode_run(stored->run));
    runs.back()["state"] = get_run_state(*stored);
  }
  if (name && runs.empty()) store.load_program(*name);  // Reports a mistyped name.
  Json result{{"runs", runs}};
  try {
    store.check_damage();
  } catch (const CorruptDatabaseError& error) {
    result["warning"] = fmt::format("the list of runs may be incomplete: {}", error.what());
  }
  return result;
}

ProgramStore ProgramRequests::open_store(const std::string& name) const {
  if (!std::filesystem::exists(directory_.get_program_path()))
    throw make_unknown_program_error(name);
  return ProgramStore(directory_);
}

Json ProgramRequests::encode_preview(const ProgramStore& store, const StoredProgram& stored,
                                     ProgramRun timetable) const {
  timetable.set_occurrence(store.find_next_start(stored.program, get_system_time()));
  limit_run_duration(timetable);
  Json preview = encode_stored_program(store, stored);
  preview["next_run"] = encode_run(timetable);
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
