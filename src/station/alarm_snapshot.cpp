#include "station/alarm_snapshot.h"

#include "host/file.h"

namespace fieldmesh::station {
namespace {

constexpr std::size_t kAlarmFileSpareBytes = 65536;

}  // namespace

Json encode_alarm_snapshot(const AlarmSnapshot& snapshot) {
  Json alarms = Json::array();
  for (const bool is_critical : {true, false}) {
    for (const auto& [code, alarm] : snapshot.alarms) {
      if ((alarm.severity == "critical") == is_critical)
        alarms.push_back(
            {{"code", code}, {"severity", alarm.severity}, {"message", alarm.message}});
    }
  }
  return {{"alarms", alarms}, {"unknown_alarms", snapshot.unknown_codes}};
}

Result<> save_alarm_file(const std::filesystem::path& path, const AlarmFile& file) {
  Json json = encode_alarm_snapshot(file.snapshot);
  for (Json& entry : json.at("alarms")) {
    const ActiveAlarm& alarm = file.snapshot.alarms.at(entry.at("code"));
    entry["node_boot"] = to_underlying(alarm.node_boot);
    entry["suspect_ids"] = alarm.suspect_ids;
  }
  json["state"] = file.state;
  return write_file_with_spare(path, serialize_json(json), kAlarmFileSpareBytes);
}

std::optional<AlarmFile> load_alarm_file(const std::filesystem::path& path) {
  try {
    const Json json = Json::parse(read_file(path).value_or(""));
    // A file of 0.4.0 lacks `state`, `node_boot` and `suspect_ids`.
    AlarmFile file{{.unknown_codes = json.at("unknown_alarms")}};
    file.state = json.value("state", Json::object());
    for (const Json& alarm : json.at("alarms")) {
      file.snapshot.alarms[alarm.at("code")] = {
          alarm.at("severity"), alarm.at("message"),
          client::BootId{alarm.value("node_boot", std::uint64_t{0})},
          alarm.value("suspect_ids", std::vector<NodeId>{})};
    }
    return file;
  } catch (const Json::exception&) {
    return std::nullopt;
  }
}

}  // namespace fieldmesh::station
