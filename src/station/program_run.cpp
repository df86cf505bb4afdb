#include "station/program_run.h"

namespace fieldmesh::station {
namespace {

constexpr std::array<std::string_view, 9> kWateringResultNames{"waiting",     "open",    "watered",
                                                               "overridden",  "stopped", "partial",
                                                               "interrupted", "missed",  "unknown"};

std::chrono::milliseconds get_milliseconds(const Json& json, const char* name) {
  return std::chrono::milliseconds(json.at(name).get<std::int64_t>());
}

Json encode_origin(const RunOrigin& origin) {
  return {{"time_ms", origin.read_at.wall_time.time_since_epoch().count()},
          {"boot_id", origin.read_at.boot_id},
          {"uptime_ms", origin.read_at.uptime.count()},
          {"start_uptime_ms", origin.start_uptime.count()},
          {"earlier_boot_ids", origin.earlier_boot_ids}};
}

RunOrigin parse_origin(const Json& json) {
  return {{WallTime(get_milliseconds(json, "time_ms")), json.at("boot_id"),
           get_milliseconds(json, "uptime_ms")},
          get_milliseconds(json, "start_uptime_ms"),
          json.at("earlier_boot_ids")};
}

}  // namespace

void ProgramRun::set_occurrence(const Occurrence& start) {
  occurrence = start;
  // Two time zones can give one local time to different starts.
  request_prefix =
      fmt::format("{}{}/{}@{}/", kRunRequestPrefix, program_name, start.local_time,
                  std::chrono::floor<std::chrono::seconds>(start.time.time_since_epoch()).count());
}

std::chrono::milliseconds ProgramRun::update_clocks(const HostClocks& clocks) {
  if (std::exchange(boot_id, clocks.boot_id) != clocks.boot_id)
    start_uptime =
        clocks.uptime - std::max(clocks.wall_time - clock_advance - occurrence.time, min_elapsed);
  const std::chrono::milliseconds elapsed = clocks.uptime - start_uptime;
  // Both are rounded, so that the stored run changes rarely.
  const auto advance = std::max(clocks.wall_time - elapsed - occurrence.time, 0ms);
  if (std::chrono::abs(advance - clock_advance) > 1s)
    clock_advance = std::chrono::round<std::chrono::seconds>(advance);
  min_elapsed = std::chrono::floor<std::chrono::minutes>(elapsed);
  return elapsed;
}

bool ProgramRun::has_final_results() const {
  return std::ranges::all_of(batches, [](const RunBatch& batch) {
    return std::ranges::all_of(batch.valves, is_final_result, &RunValve::result);
  });
}

bool ProgramRun::has_failure() const {
  return std::ranges::any_of(batches, [](const RunBatch& batch) {
    return !batch.error.empty() ||
           std::ranges::any_of(batch.valves, is_failed_result, &RunValve::result);
  });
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
                         {"clock_advance_s", run.clock_advance.count()},
                         {"request_prefix", run.request_prefix},
                         {"origin", run.origin ? encode_origin(*run.origin) : Json()},
                         {"has_lost_history", run.has_lost_history}});
}

ProgramRun parse_run(std::string_view text) {
  const Json json = Json::parse(text);
  ProgramRun run{
      .program_name = json.at("program"),
      .time_zone = json.at("time_zone"),
      .occurrence = {json.at("local_time"), WallTime(get_milliseconds(json, "start_ms"))},
      .boot_id = json.at("boot_id"),
      .start_uptime = get_milliseconds(json, "start_uptime_ms"),
      .min_elapsed = get_milliseconds(json, "min_elapsed_ms"),
      .clock_advance = std::chrono::seconds(json.value("clock_advance_s", std::int64_t{0})),
      .has_lost_history = json.value("has_lost_history", true)};
  // A run of schema version 1 lacks these fields. The pump has stored no ValveEvent for it, so it
  // counts as `has_lost_history`.
  run.request_prefix = json.value(
      "request_prefix", fmt::format("program/{}/{}/", run.program_name, run.occurrence.local_time));
  if (const Json origin = json.value("origin", Json()); !origin.is_null())
    run.origin = parse_origin(origin);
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
