#include "station/clock_monitor.h"

#include <fmt/format.h>

#include <utility>

#include "core/base/time.h"
#include "pump_store/clock_runs.h"
#include "station/time_text.h"

namespace fieldmesh::station {
namespace {

constexpr auto kMaxCorrection = 2min;
constexpr std::chrono::minutes kAlarmDuration = 24h;

std::string describe_step(WallTime before, WallTime after) {
  return fmt::format(
      "the clock went from {} to {}; check it, because times on one side may be wrong",
      format_time(before), format_time(after));
}

/// Finds a step within one boot of the host, whether or not the station was running.
std::optional<std::string> find_recorded_step(const Database& database) {
  const WallTime now = get_system_time();
  ClockRun later{{}, now, read_host_boot(now)};
  // A step after the last message counts from that message.
  Query last =
      database.start_query("SELECT minute_ms FROM inbox_minutes ORDER BY first_cursor DESC");
  if (!last.fetch_row()) return std::nullopt;
  bool is_last_run = true;
  for (const ClockRun& run : load_clock_runs(database, kAlarmDuration.count())) {
    if (now - later.first_received_at > kAlarmDuration) break;
    const auto step = later.boot.started_at - run.boot.started_at;
    const bool is_expired =
        std::exchange(is_last_run, false) && now - step - last.get_time(0) > kAlarmDuration;
    if (run.boot.id == later.boot.id && std::chrono::abs(step) > kMaxCorrection && !is_expired) {
      return describe_step(later.first_received_at - step, later.first_received_at);
    }
    later = run;
  }
  return std::nullopt;
}

/// True if the host may have been off for over kMaxOutage between `message_time` and `booted_at`.
bool may_have_long_outage(WallTime message_time, WallTime booted_at,
                          const std::optional<UptimeRecord>& uptime) {
  const bool is_covered =
      uptime && uptime->begin <= message_time + kMaxOutage && booted_at - kMaxOutage <= uptime->end;
  return booted_at > message_time + kMaxOutage && !is_covered;
}

/// Also finds a step that occurred while the host was off.
std::optional<std::string> find_stored_step(const Database& database,
                                            const std::optional<UptimeRecord>& uptime) {
  const std::vector<ClockRun> runs = load_clock_runs(database, kAlarmDuration.count());
  auto run = runs.begin();
  WallTime after = get_system_time();
  // The uptime accounts for the time from here to `after`, however long no message has arrived.
  WallTime booted_at = read_host_boot(after).started_at;
  Query minutes = database.start_query(
      "SELECT minute_ms, first_cursor FROM inbox_minutes ORDER BY first_cursor DESC LIMIT ?",
      kAlarmDuration.count());
  while (minutes.fetch_row()) {
    const WallTime before = minutes.get_time(0);
    if (after < before - kMaxCorrection || may_have_long_outage(before, booted_at, uptime)) {
      return describe_step(before, after);
    }
    while (run != runs.end() && run->first_cursor > minutes.get_integer<InboxCursor>(1)) ++run;
    after = before;
    booted_at = run == runs.end() ? before : run->boot.started_at;
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> ClockMonitor::find_fault(const Database& database,
                                                    const std::optional<UptimeRecord>& uptime) {
  if (const WallTime now = get_system_time(); now < kEarliestValidWallTime) {
    return fmt::format("the clock reads {}; set it", format_time(now));
  }
  if (auto step = find_observed_step()) return step;
  if (auto step = find_recorded_step(database)) return step;
  return find_stored_step(database, uptime);
}

Json ClockMonitor::encode_observed_step() {
  const std::scoped_lock lock(mutex_);
  return observed_step_ ? encoded_step_ : Json();
}

void ClockMonitor::restore_observed_step(const Json& json) {
  if (json.is_null()) return;
  const std::scoped_lock lock(mutex_);
  observed_at_ = decode_saved_instant(json.at("observed_at"));
  observed_step_ = json.at("message").get<std::string>();
  encoded_step_ = json;
}

std::optional<std::string> ClockMonitor::find_observed_step() {
  const std::scoped_lock lock(mutex_);
  const SteadyTime now = std::chrono::steady_clock::now();
  const WallTime expected_time =
      last_wall_time_ + std::chrono::floor<WallTime::duration>(now - last_steady_time_);
  last_steady_time_ = now;
  last_wall_time_ = get_system_time();
  if (std::chrono::abs(last_wall_time_ - expected_time) > kMaxCorrection) {
    observed_step_ = describe_step(expected_time, last_wall_time_);
    observed_at_ = now;
    encoded_step_ = {{"message", *observed_step_}, {"observed_at", encode_saved_instant(now)}};
  }
  if (now > observed_at_ + kAlarmDuration) observed_step_.reset();
  return observed_step_;
}

}  // namespace fieldmesh::station
