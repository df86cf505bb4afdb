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

Result<> save_alarm_snapshot(const std::filesystem::path& path, const AlarmSnapshot& snapshot) {
  return write_file_with_spare(path, serialize_json(encode_alarm_snapshot(snapshot)),
                               kAlarmFileSpareBytes);
}

std::optional<AlarmSnapshot> load_alarm_snapshot(const std::filesystem::path& path) {
  try {
    const Json json = Json::parse(read_file(path).value_or(""));
    AlarmSnapshot snapshot{.unknown_codes = json.at("unknown_alarms")};
    for (const Json& alarm : json.at("alarms"))
      snapshot.alarms[alarm.at("code")] = {alarm.at("severity"), alarm.at("message")};
    return snapshot;
  } catch (const Json::exception&) {
    return std::nullopt;
  }
}

}  // namespace fieldmesh::station
