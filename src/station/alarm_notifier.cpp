#include "station/alarm_notifier.h"

#include <spdlog/spdlog.h>

#include <set>

#include "station/shell_command.h"

namespace fieldmesh::station {
namespace {

constexpr std::chrono::seconds kAlarmCommandTimeout{30};
/// A message that counts down must not send a text for each step.
constexpr std::chrono::minutes kMinChangeInterval{10};
constexpr std::chrono::seconds kMinDeliveryDelay{5};
constexpr std::chrono::seconds kMaxDeliveryDelay{300};
/// Far below the kernel's limit on one environment variable.
constexpr std::size_t kMaxAlarmMessageBytes = 32768;

}  // namespace

AlarmNotifier::AlarmNotifier(const PumpDirectory& directory, std::string command)
    : directory_(directory),
      command_(std::move(command)),
      delivered_(
          load_alarm_snapshot(directory.get_delivered_alarm_path()).value_or(AlarmSnapshot{})) {}

std::optional<std::string> AlarmNotifier::deliver_changes(const AlarmSnapshot& snapshot) {
  std::set<std::string> codes;
  for (const AlarmSnapshot* source : {&snapshot, &std::as_const(delivered_)}) {
    for (const auto& [code, alarm] : source->alarms) codes.insert(code);
  }
  codes.erase("alarm_command_failed");
  std::erase_if(failures_, [&](const auto& entry) { return !find_change(entry.first, snapshot); });
  for (const std::string& code : codes) {
    if (const char* state = find_change(code, snapshot))
      deliver_change(code, state,
                     (snapshot.alarms.contains(code) ? snapshot : delivered_).alarms.at(code));
  }
  previous_ = snapshot;
  if (failures_.empty()) return std::nullopt;
  return failures_.begin()->second.message;
}

const char* AlarmNotifier::find_change(const std::string& code, const AlarmSnapshot& snapshot) {
  const bool is_active = snapshot.alarms.contains(code);
  if (!previous_ || previous_->alarms.contains(code) != is_active ||
      std::ranges::count(snapshot.unknown_codes, code) > 0) {
    return nullptr;
  }
  if (is_active != delivered_.alarms.contains(code)) return is_active ? "raised" : "cleared";
  const bool is_changed = is_active && snapshot.alarms.at(code) != delivered_.alarms.at(code) &&
                          std::chrono::steady_clock::now() >= next_change_times_[code];
  return is_changed ? "changed" : nullptr;
}

void AlarmNotifier::deliver_change(const std::string& code, const char* state, ActiveAlarm alarm) {
  const auto failure = failures_.find(code);
  if (failure != failures_.end() && std::chrono::steady_clock::now() < failure->second.retry_time)
    return;
  const Result<> result = run_shell_command(
      command_,
      {{"FIELDMESH_PUMP", fmt::to_string(directory_.read_pump_id().value_or(kNoNode))},
       {"FIELDMESH_ALARM_CODE", code},
       {"FIELDMESH_ALARM_STATE", state},
       {"FIELDMESH_ALARM_SEVERITY", alarm.severity},
       {"FIELDMESH_ALARM_MESSAGE", alarm.message.substr(0, kMaxAlarmMessageBytes)}},
      kAlarmCommandTimeout);
  const SteadyTime now = std::chrono::steady_clock::now();
  if (!result) {
    Failure& entry = failures_[code];
    entry.message =
        fmt::format("--alarm-command has not delivered {}: {}", code, result.error().message);
    entry.delay = std::clamp(2 * entry.delay, kMinDeliveryDelay, kMaxDeliveryDelay);
    entry.retry_time = now + entry.delay;
    spdlog::warn("{}", entry.message);
    return;
  }
  failures_.erase(code);
  next_change_times_[code] = now + kMinChangeInterval;
  delivered_.alarms.erase(code);
  if (std::string_view(state) != "cleared") delivered_.alarms[code] = std::move(alarm);
  // Without the file, the next station only repeats a delivery.
  std::ignore = save_alarm_snapshot(directory_.get_delivered_alarm_path(), delivered_);
}

}  // namespace fieldmesh::station
