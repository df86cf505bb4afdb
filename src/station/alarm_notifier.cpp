#include "station/alarm_notifier.h"

#include <spdlog/spdlog.h>

#include <set>

#include "station/shell_command.h"

namespace fieldmesh::station {
namespace {

/// A message that counts down must not send a text for each step.
constexpr std::chrono::minutes kMinChangeInterval{10};
constexpr std::chrono::seconds kMinDeliveryDelay{5};
constexpr std::chrono::seconds kMaxDeliveryDelay{300};
/// Far below the kernel's limit on one environment variable.
constexpr std::size_t kMaxAlarmMessageBytes = 32768;

/// Returns nullopt if the alarm is unknown.
std::optional<bool> is_alarm_active(const AlarmSnapshot& snapshot, const std::string& code) {
  if (std::ranges::count(snapshot.unknown_codes, code) > 0) return std::nullopt;
  return snapshot.alarms.contains(code);
}

}  // namespace

AlarmNotifier::AlarmNotifier(const PumpDirectory& directory, std::string command)
    : directory_(directory), command_(std::move(command)) {
  const std::filesystem::path path = directory.get_delivered_alarm_path();
  AlarmFile file = load_alarm_file(path).value_or(AlarmFile{});
  try {
    restore_state(file.state);
    alarms_ = std::move(file.snapshot.alarms);
  } catch (const Json::exception& exception) {
    spdlog::warn("{} is damaged, so the alarms are delivered again: {}", path.native(),
                 exception.what());
  }
  // Allocates the file before the disk can fill.
  save_state();
}

void AlarmNotifier::restore_state(const Json& state) {
  for (const Json& change : state.value("changes", Json::array())) {
    changes_.push_back(
        {change.at("code"), change.at("state"), change.at("severity"), change.at("message")});
  }
  const Json times = state.value("delivery_times", Json::object());
  for (const auto& [code, time] : times.items()) delivery_times_[code] = decode_saved_instant(time);
}

void AlarmNotifier::save_state() {
  Json state{{"changes", Json::array()}, {"delivery_times", Json::object()}};
  for (const auto& [code, change_state, severity, message] : changes_) {
    state["changes"].push_back(
        {{"code", code}, {"state", change_state}, {"severity", severity}, {"message", message}});
  }
  for (const auto& [code, time] : delivery_times_)
    state["delivery_times"][code] = encode_saved_instant(time);
  is_save_due_ = !save_alarm_file(directory_.get_delivered_alarm_path(), {{alarms_}, state});
}

void AlarmNotifier::queue_changes(const AlarmSnapshot& snapshot) {
  const std::scoped_lock lock(mutex_);
  std::set<std::string> codes;
  for (const ActiveAlarms* alarms : {&snapshot.alarms, &std::as_const(alarms_)}) {
    for (const auto& [code, alarm] : *alarms) codes.insert(code);
  }
  codes.erase("alarm_command_failed");
  for (const std::string& code : codes) {
    const char* state = find_change(code, snapshot);
    if (state == nullptr) continue;
    const bool is_active = snapshot.alarms.contains(code);
    if (is_active) alarms_[code] = snapshot.alarms.at(code);
    queue_change({code, state, alarms_.at(code).severity, alarms_.at(code).message});
    if (!is_active) alarms_.erase(code);
    is_save_due_ = true;
  }
  previous_ = snapshot;
  if (is_save_due_) save_state();
}

const char* AlarmNotifier::find_change(const std::string& code,
                                       const AlarmSnapshot& snapshot) const {
  const std::optional<bool> is_active = is_alarm_active(snapshot, code);
  if (!is_active || !previous_ || is_alarm_active(*previous_, code) != is_active) return nullptr;
  if (*is_active != alarms_.contains(code)) return *is_active ? "raised" : "cleared";
  if (!*is_active || snapshot.alarms.at(code).message == alarms_.at(code).message ||
      count_queued_changes(code) > 0) {
    return nullptr;
  }
  const auto delivery = delivery_times_.find(code);
  const bool is_due = delivery == delivery_times_.end() ||
                      std::chrono::steady_clock::now() >= delivery->second + kMinChangeInterval;
  return is_due ? "changed" : nullptr;
}

void AlarmNotifier::queue_change(Change change) {
  if (change.state != "raised" || count_queued_changes(change.code) < kMaxQueuedCount)
    return changes_.push_back(std::move(change));
  // The last queued change of this alarm is `cleared`, and the two cancel out.
  const auto last = std::find_if(changes_.rbegin(), changes_.rend(),
                                 [&](const Change& queued) { return queued.code == change.code; });
  changes_.erase(std::next(last).base());
}

std::size_t AlarmNotifier::count_queued_changes(const std::string& code) const {
  return std::ranges::count(changes_, code, &Change::code);
}

bool AlarmNotifier::deliver_next_change() {
  std::unique_lock lock(mutex_);
  const SteadyTime start_time = std::chrono::steady_clock::now();
  const auto change = std::ranges::find_if(changes_, [&](const Change& queued) {
    const auto failure = failures_.find(queued.code);
    return failure == failures_.end() || start_time >= failure->second.retry_time;
  });
  if (change == changes_.end()) return false;
  lock.unlock();
  const Result<> result = run_command(*change);
  lock.lock();
  const SteadyTime now = std::chrono::steady_clock::now();
  if (result) {
    failures_.erase(change->code);
    delivery_times_[change->code] = now;
    changes_.erase(change);
    save_state();
    return true;
  }
  Failure& failure = failures_[change->code];
  failure.message =
      fmt::format("--alarm-command has not delivered {}: {}", change->code, result.error().message);
  failure.delay = std::clamp(2 * failure.delay, kMinDeliveryDelay, kMaxDeliveryDelay);
  failure.retry_time = now + failure.delay;
  spdlog::warn("{}", failure.message);
  // Runs that keep timing out must not starve the other alarms.
  std::list<Change> failed_changes;
  const std::string code = change->code;
  for (auto next = change; next != changes_.end();) {
    if (const auto queued = next++; queued->code == code)
      failed_changes.splice(failed_changes.end(), changes_, queued);
  }
  changes_.splice(changes_.end(), failed_changes);
  return true;
}

Result<> AlarmNotifier::run_command(const Change& change) const {
  return run_shell_command(
      command_,
      {{"FIELDMESH_PUMP", fmt::to_string(directory_.read_pump_id().value_or(kNoNode))},
       {"FIELDMESH_ALARM_CODE", change.code},
       {"FIELDMESH_ALARM_STATE", change.state},
       {"FIELDMESH_ALARM_SEVERITY", change.severity},
       {"FIELDMESH_ALARM_MESSAGE", change.message.substr(0, kMaxAlarmMessageBytes)}},
      kCommandTimeout);
}

std::optional<std::string> AlarmNotifier::get_failure() const {
  const std::scoped_lock lock(mutex_);
  return failures_.empty() ? std::nullopt : std::optional(failures_.begin()->second.message);
}

ActiveAlarms AlarmNotifier::get_alarms() const {
  const std::scoped_lock lock(mutex_);
  return alarms_;
}

}  // namespace fieldmesh::station
