#include "pump_store/clock_spans.h"

#include <algorithm>

namespace fieldmesh {
namespace {

/// A span's end is rewritten only this often, so it may lag by as much.
constexpr auto kUpdateInterval = 1min;
/// A row can be dated this long before the commit that stores it.
constexpr auto kMaxCommitDelay = 1h;
/// The same for a command, whose commit is not repeated.
constexpr auto kMaxCommandDelay = 10s;

struct ClockSpan {
  HostBoot boot;
  WallTime first;
  WallTime last;
};

Query start_span_query(const Database& database) {
  return database.start_query(
      "SELECT host_boot_id, booted_at_ms, first_ms, last_ms FROM clock_spans ORDER BY position "
      "DESC");
}

/// Returns the spans newest first.
std::optional<ClockSpan> fetch_span(Query& query) {
  if (!query.fetch_row()) return std::nullopt;
  return ClockSpan{{query.get_integer<std::uint64_t>(0), query.get_time(1)},
                   query.get_time(2),
                   query.get_time(3)};
}

std::optional<ClockSpan> load_last_span(const Database& database) {
  Query query = start_span_query(database);
  return fetch_span(query);
}

}  // namespace

bool is_clock_span_due(const Database& database, WallTime now, bool is_precise) {
  const std::optional<ClockSpan> span = load_last_span(database);
  return !span || !span->boot.has_same_clock(read_host_boot(now)) ||
         now - span->last >= (is_precise ? 1s : kUpdateInterval);
}

void record_clock_span(Database& database, WallTime now) {
  const HostBoot boot = read_host_boot(now);
  const std::optional<ClockSpan> span = load_last_span(database);
  if (!span || !boot.has_same_clock(span->boot)) {
    database.execute_statement("INSERT INTO clock_spans VALUES (NULL, ?1, ?2, ?3, ?3)", boot.id,
                               boot.started_at, now);
  } else {
    database.execute_statement(
        "UPDATE clock_spans SET last_ms = ? "
        "WHERE position = (SELECT max(position) FROM clock_spans)",
        now);
  }
}

std::optional<WallTime> find_first_start_time(const Database& database) {
  Query query = database.start_query("SELECT first_ms FROM clock_spans ORDER BY position LIMIT 1");
  return query.fetch_row() ? std::optional(query.get_time(0)) : std::nullopt;
}

WallTime find_earliest_time_since(const Database& database, WallTime time) {
  WallTime earliest = time;
  WallTime earliest_later = time;
  for (Query query = start_span_query(database); const auto span = fetch_span(query);) {
    if (span->first - kMaxCommitDelay <= time && time <= span->last + kUpdateInterval)
      earliest = earliest_later;
    earliest_later = std::min(earliest_later, span->first);
  }
  return earliest;
}

WallTime::duration compute_min_age(const Database& database, WallTime time, const HostBoot& boot,
                                   WallTime now) {
  std::uint64_t boot_id = boot.id;
  // Of the start of that boot.
  WallTime::duration boot_age = now - boot.started_at;
  for (Query query = start_span_query(database); const auto span = fetch_span(query);) {
    if (span->boot.id != boot_id) boot_age += span->last - span->boot.started_at;
    boot_id = span->boot.id;
    if (span->first - kMaxCommandDelay <= time && time <= span->last + kUpdateInterval)
      return boot_age - (std::max(time, span->first) - span->boot.started_at);
  }
  return {};
}

WallTime find_steady_clock_begin(const Database& database, WallTime now) {
  Query query = start_span_query(database);
  const std::optional<ClockSpan> last = fetch_span(query);
  if (!last || !last->boot.has_same_clock(read_host_boot(now))) return WallTime::max();
  WallTime begin = last->boot.started_at;
  while (const auto span = fetch_span(query)) begin = std::max(begin, span->last + kUpdateInterval);
  return begin;
}

ClockSteps::ClockSteps(const Database& database) {
  std::optional<HostBoot> last_of_boot;
  for (Query query = start_span_query(database); const auto span = fetch_span(query);) {
    if (!last_of_boot || last_of_boot->id != span->boot.id) last_of_boot = span->boot;
    spans_.push_back({span->boot,
                      {span->first - kClockJitter, span->last + kUpdateInterval},
                      last_of_boot->started_at - span->boot.started_at});
  }
}

WallTime::duration ClockSteps::sum_steps_since(WallTime time,
                                               const std::optional<HostBoot>& boot) const {
  WallTime::duration largest{};
  for (const auto& [span_boot, times, sum] : spans_) {
    if (!times.contains_time(time)) continue;
    if (boot && boot->has_same_clock(span_boot)) return sum;
    if (std::chrono::abs(sum) > std::chrono::abs(largest)) largest = sum;
  }
  return largest;
}

bool ClockSteps::may_have_stepped(TimeRange times) const {
  return std::ranges::count_if(spans_, [times](const Span& span) {
           return span.times.begin <= times.end && times.begin < span.times.end;
         }) > 1;
}

RecentTimes::RecentTimes(const Database& database, WallTime now, WallTime::duration duration)
    : periods_{{now - duration}} {
  ClockSpan later{read_host_boot(now), now, now};
  WallTime::duration remaining = duration;
  for (Query query = start_span_query(database); const auto span = fetch_span(query);) {
    const WallTime step_free_end = later.first - (later.boot.started_at - span->boot.started_at);
    const WallTime end =
        span->boot.id == later.boot.id ? std::max(span->last, step_free_end) : span->last;
    periods_.push_back({std::max<WallTime>(end - remaining, span->first - kMaxCommitDelay),
                        end + kUpdateInterval});
    remaining -= end - span->first;
    if (remaining <= WallTime::duration{}) return;
    later = *span;
  }
  // What precedes the first span can be aged only by the clock of that span.
  periods_.push_back({later.first - remaining, later.first});
}

bool RecentTimes::contains_time(WallTime time) const {
  return std::ranges::any_of(
      periods_, [time](const TimeRange& period) { return period.contains_time(time); });
}

WallTime RecentTimes::get_earliest_time() const {
  return std::ranges::min(periods_, {}, &TimeRange::begin).begin;
}

}  // namespace fieldmesh
