#include "pump_store/uptime_record.h"

#include "host/json_document.h"
#include "pump_store/clock_runs.h"
#include "pump_store/system_wall_clock.h"

namespace fieldmesh {
namespace {

constexpr DocumentFormat kUptimeFormat{"fieldmesh-uptime", 1};
constexpr const char* kUptimeFileName = "uptime.json";
constexpr std::chrono::hours kSaveInterval{1};

UptimeRecord parse_uptime_record(nlohmann::ordered_json& document) {
  const auto parse_time = [&](const char* name) {
    return WallTime{WallTime::duration{document.at(name).get<std::int64_t>()}};
  };
  return {parse_time("begin_ms"), parse_time("end_ms")};
}

}  // namespace

std::optional<UptimeRecord> load_uptime_record(const std::filesystem::path& directory) {
  const auto record =
      load_document(directory / kUptimeFileName, kUptimeFormat, parse_uptime_record);
  return record ? std::optional(*record) : std::nullopt;
}

void UptimeRecorder::update_record() {
  const WallTime now = get_system_time();
  if (record_ && record_->end <= now && now - kSaveInterval < record_->end) return;
  const WallTime booted_at = read_host_boot(now).started_at;
  const bool is_continued = record_ && booted_at - kMaxOutage <= record_->end;
  record_ = {is_continued ? std::min(record_->begin, booted_at) : booted_at, now};
  auto document = create_document(kUptimeFormat);
  document["begin_ms"] = record_->begin.time_since_epoch().count();
  document["end_ms"] = now.time_since_epoch().count();
  // An outdated or missing file can only cause a false alarm.
  std::ignore = write_file_atomically(directory_ / kUptimeFileName, document.dump(2) + '\n');
}

}  // namespace fieldmesh
