#include "station/program_run.h"

#include <ctime>

#include "client/revocations.h"
#include "host/host_boot.h"
#include "pump_store/system_wall_clock.h"

namespace fieldmesh::station {
namespace {

constexpr std::array<std::string_view, 9> kWateringResultNames{"waiting",     "open",    "watered",
                                                               "overridden",  "stopped", "partial",
                                                               "interrupted", "missed",  "unknown"};

/// Appends the fewest batches that keep to `max_count`, with sizes as equal as possible. A step
/// without valves still takes its time, so that the pumps of a farm stay in the same step.
void append_batches(ProgramRun& run, RunBatch batch, std::chrono::seconds duration,
                    const std::vector<NodeId>& ids, std::uint64_t max_count) {
  const std::size_t batch_count = ids.empty() ? 1 : (ids.size() - 1) / max_count + 1;
  for (std::size_t index = 0; index < batch_count; ++index) {
    batch.begin = run.batches.empty() ? 0s : run.batches.back().end;
    batch.end = batch.begin + duration;
    batch.valves.clear();
    for (std::size_t id_index = index * ids.size() / batch_count;
         id_index < (index + 1) * ids.size() / batch_count; ++id_index) {
      batch.valves.push_back({ids[id_index]});
    }
    run.batches.push_back(batch);
  }
}

}  // namespace

HostClocks read_host_clocks() {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return {get_system_time(), get_host_boot_id(),
          std::chrono::floor<std::chrono::milliseconds>(std::chrono::seconds(time.tv_sec) +
                                                        std::chrono::nanoseconds(time.tv_nsec))};
}

std::chrono::milliseconds ProgramRun::update_clocks(const HostClocks& clocks) {
  if (std::exchange(boot_id, clocks.boot_id) != clocks.boot_id)
    start_uptime = clocks.uptime - std::max(clocks.wall_time - occurrence.time, min_elapsed);
  const std::chrono::milliseconds elapsed = clocks.uptime - start_uptime;
  // Both are rounded, so that the stored run changes rarely.
  min_elapsed = std::chrono::floor<std::chrono::minutes>(elapsed);
  if (clocks.wall_time - elapsed < history_begin - 1s) history_begin = clocks.wall_time - elapsed;
  return elapsed;
}

bool ProgramRun::has_final_results() const {
  return std::ranges::all_of(batches, [](const RunBatch& batch) {
    return std::ranges::all_of(batch.valves, is_final_result, &RunValve::result);
  });
}

std::string ProgramRun::get_request_prefix() const {
  return fmt::format("program/{}/{}/", program_name, occurrence.local_time);
}

ProgramRun plan_run(const Program& program, const Occurrence& occurrence, PumpClient& pump,
                    const SiteIndex& sites) {
  ProgramRun run{.program_name = program.name,
                 .time_zone = program.time_zone,
                 .occurrence = occurrence,
                 .max_open_count = program.max_open_count,
                 .history_begin = occurrence.time};
  if (const Json limit = pump.call_method({{"method", "open_valves"}}).at("max_open");
      !limit.is_null())
    run.max_open_count =
        std::min(limit.get<std::uint64_t>(), run.max_open_count.value_or(UINT64_MAX));
  const Json state = unwrap_result(client::fetch_revocations(
      [&pump](const Json& request) -> Result<Json> { return pump.call_method(request); }));
  const AssignmentMap assignments = parse_assignments(state.at("assignments"));
  const auto revoked_ids = state.at("revoked").get<std::set<NodeId>>();

  for (std::size_t index = 0; index < program.steps.size(); ++index) {
    const ProgramStep& step = program.steps[index];
    const auto members = client::select_group_sites(step.block, sites.get_sites());
    std::vector<NodeId> ids;
    for (const Site* site : members.value_or(std::vector<const Site*>{})) {
      if (!site->is_spare && !(site->is_retired && revoked_ids.contains(site->id)) &&
          resolve_pump(assignments, site->id, site->pump_id) == pump.get_greeting().node) {
        ids.push_back(site->id);
      }
    }
    append_batches(
        run,
        {.step_index = index, .block = step.block, .error = members ? "" : members.error().message},
        step.duration, ids, run.max_open_count.value_or(UINT64_MAX));
  }
  return run;
}

std::string_view get_result_name(WateringResult result) {
  return kWateringResultNames.at(to_underlying(result));
}

std::string serialize_run(const ProgramRun& run) {
  Json batches = Json::array();
  for (const RunBatch& batch : run.batches) {
    Json valves = Json::array();
    for (const auto& [controller, result] : batch.valves)
      valves.push_back(Json::array({controller, get_result_name(result)}));
    batches.push_back({{"step_index", batch.step_index},
                       {"block", batch.block},
                       {"begin_s", batch.begin.count()},
                       {"end_s", batch.end.count()},
                       {"valves", valves},
                       {"error", batch.error}});
  }
  return serialize_json({{"program", run.program_name},
                         {"time_zone", run.time_zone},
                         {"local_time", run.occurrence.local_time},
                         {"start_ms", run.occurrence.time.time_since_epoch().count()},
                         {"max_open", run.max_open_count.value_or(0)},
                         {"batches", batches},
                         {"boot_id", run.boot_id},
                         {"start_uptime_ms", run.start_uptime.count()},
                         {"min_elapsed_ms", run.min_elapsed.count()},
                         {"history_begin_ms", run.history_begin.time_since_epoch().count()}});
}

ProgramRun parse_run(std::string_view text) {
  const Json json = Json::parse(text);
  const auto get_milliseconds = [&json](const char* name) {
    return std::chrono::milliseconds(json.at(name).get<std::int64_t>());
  };
  ProgramRun run{.program_name = json.at("program"),
                 .time_zone = json.at("time_zone"),
                 .occurrence = {json.at("local_time"), WallTime(get_milliseconds("start_ms"))},
                 .boot_id = json.at("boot_id"),
                 .start_uptime = get_milliseconds("start_uptime_ms"),
                 .min_elapsed = get_milliseconds("min_elapsed_ms"),
                 .history_begin = WallTime(get_milliseconds("history_begin_ms"))};
  if (json.at("max_open") != 0) run.max_open_count = json.at("max_open").get<std::uint64_t>();
  for (const Json& entry : json.at("batches")) {
    RunBatch& batch = run.batches.emplace_back(
        RunBatch{.step_index = entry.at("step_index"),
                 .block = entry.at("block"),
                 .begin = std::chrono::seconds(entry.at("begin_s").get<std::int64_t>()),
                 .end = std::chrono::seconds(entry.at("end_s").get<std::int64_t>()),
                 .error = entry.at("error")});
    for (const Json& valve : entry.at("valves")) {
      const auto* name = std::ranges::find(kWateringResultNames, valve.at(1).get<std::string>());
      batch.valves.push_back(
          {valve.at(0), name == kWateringResultNames.end()
                            ? WateringResult::kUnknown
                            : static_cast<WateringResult>(name - kWateringResultNames.begin())});
    }
  }
  return run;
}

}  // namespace fieldmesh::station
