#include "station/prune_selection.h"

#include "pump_store/clock_spans.h"
#include "pump_store/inbox_query.h"

namespace fieldmesh::station {
namespace {

/// A longer interval between two messages may be a step of the clock that no ClockRun records, so
/// it adds nothing to an age. An age must also exceed its limit by this much, which covers a
/// shorter one.
constexpr auto kMaxCountedInterval = 1h;

/// A message from an unset clock is old only if a later message is. `end` is exclusive.
InboxCursor find_last_old_cursor(const Database& database, WallTime cutoff, InboxCursor end) {
  const auto last = query_inbox(database, {.before = end,
                                           .received = TimeRange{kEarliestValidWallTime, cutoff},
                                           .is_newest_first = true,
                                           .max_count = 1});
  return last.empty() ? InboxCursor{} : last.front().message.cursor;
}

InboxCursor find_last_cursor(const Database& database, WallTime cutoff, WallTime now) {
  // Read first, so that a message that arrives after the query below is never selected.
  auto end = database.query_integer<InboxCursor>("SELECT max(cursor) + 1 FROM inbox");
  const auto kept = query_inbox(
      database, {.received = TimeRange{cutoff, now + kMaxCountedInterval}, .max_count = 1});
  if (!kept.empty()) end = std::min(end, kept.front().message.cursor);
  return find_last_old_cursor(database, cutoff, end);
}

/// Returns how much of the interval between the clock's readings in `run` and in `later`, the next
/// run, may be a step. Across a reboot that is the whole interval without messages. Returns nullopt
/// if that interval's start has been pruned.
std::optional<WallTime::duration> measure_clock_step(const Database& database, const ClockRun& run,
                                                     const ClockRun& later) {
  if (run.boot.id == later.boot.id) return later.boot.started_at - run.boot.started_at;
  const auto last = query_inbox(
      database, {.before = later.first_cursor, .is_newest_first = true, .max_count = 1});
  if (last.empty()) return std::nullopt;
  return later.first_received_at - last.front().received_at;
}

struct CorrectedRun {
  InboxCursor first_cursor;
  InboxCursor end_cursor;
  /// The most by which the clock was behind during the run, if it reads `now` correctly.
  WallTime::duration correction;
  /// The run's clock had no later reading.
  WallTime end_time;
};

/// Newest first. The messages before the first run get its correction.
std::vector<CorrectedRun> load_corrected_runs(const Database& database, const HostBoot& boot,
                                              WallTime now) {
  std::vector<ClockRun> runs = load_clock_runs(database);
  if (!runs.empty()) runs.push_back({InboxCursor{1}, {}, runs.back().boot});
  std::vector<CorrectedRun> corrected_runs;
  ClockRun later{InboxCursor{INT64_MAX}, now, boot};
  WallTime::duration correction{};
  for (const ClockRun& run : runs) {
    const auto step = measure_clock_step(database, run, later);
    if (!step) break;
    correction += *step;
    corrected_runs.push_back(
        {run.first_cursor, later.first_cursor, correction, later.first_received_at - *step});
    later = run;
  }
  return corrected_runs;
}

InboxCursor find_last_cursor(const Database& database, std::chrono::days max_age,
                             WallTime /*now*/) {
  const ReadSnapshot snapshot(database);
  const std::vector<ClockRun> runs = load_clock_runs(database);
  Query minutes = database.start_query(
      "SELECT minute_ms, first_cursor - 1, first_cursor FROM inbox_minutes ORDER BY first_cursor "
      "DESC");
  WallTime::duration age{};
  std::size_t run_index = 0;
  for (bool has_row = minutes.fetch_row(); has_row;) {
    const WallTime later_minute = minutes.get_time(0);
    const auto cursor = minutes.get_integer<InboxCursor>(1);
    has_row = minutes.fetch_row();
    if (!has_row) break;
    auto interval = later_minute - minutes.get_time(0);
    // Each run that has started since the first message of the earlier minute.
    for (; run_index + 1 < runs.size() &&
           runs[run_index].first_cursor > minutes.get_integer<InboxCursor>(2);
         ++run_index) {
      interval -=
          measure_clock_step(database, runs[run_index + 1], runs[run_index]).value_or(interval);
    }
    if (std::chrono::abs(interval) <= kMaxCountedInterval) age += interval;
    if (age > max_age + kMaxCountedInterval) return cursor;
  }
  return {};
}

}  // namespace

InboxCursor find_last_prunable_cursor(const Database& database, const PruneCutoff& cutoff,
                                      WallTime now) {
  return std::visit([&](auto limit) { return find_last_cursor(database, limit, now); }, cutoff);
}

std::optional<InboxCursor> find_first_doubtful_cursor(const Database& database, WallTime cutoff,
                                                      const HostBoot& boot, WallTime now) {
  std::optional<InboxCursor> first_doubtful;
  for (const CorrectedRun& run : load_corrected_runs(database, boot, now)) {
    if (run.correction <= kClockJitter) continue;
    const auto doubtful = query_inbox(
        database, {.after = InboxCursor{to_underlying(run.first_cursor) - 1},
                   .before = run.end_cursor,
                   .received = TimeRange{cutoff - run.correction, now + kMaxCountedInterval},
                   .max_count = 1});
    if (!doubtful.empty()) first_doubtful = doubtful.front().message.cursor;
  }
  const InboxCursor end = first_doubtful.value_or(InboxCursor{INT64_MAX});
  // A message is older than a later one, whatever its date.
  const InboxCursor last_old = find_last_old_cursor(database, cutoff, end);
  const auto future = query_inbox(database, {.after = last_old,
                                             .before = end,
                                             .received = TimeRange{now + kMaxCountedInterval},
                                             .max_count = 1});
  return future.empty() ? first_doubtful : future.front().message.cursor;
}

std::uint64_t find_first_doubtful_command(const Database& database, WallTime cutoff,
                                          const HostBoot& boot, WallTime now) {
  const RecentTimes recent_times(database, now, now - cutoff);
  // Before schema version 7, only messages have recorded the clock.
  std::vector<TimeRange> doubtful_times;
  for (const CorrectedRun& run : load_corrected_runs(database, boot, now)) {
    if (run.correction > kClockJitter && cutoff - run.correction < run.end_time)
      doubtful_times.push_back({cutoff - run.correction, run.end_time + kMaxCountedInterval});
  }
  // Any other date keeps its own command, but says nothing about the next one.
  const TimeRange plausible_times{kEarliestValidWallTime, now + kMaxCountedInterval};
  const auto is_doubtful = [&](WallTime time) {
    const auto has_time = [time](const TimeRange& times) { return times.contains_time(time); };
    return has_time(plausible_times) &&
           (recent_times.contains_time(time) || std::ranges::any_of(doubtful_times, has_time));
  };
  // Each query is a short read transaction.
  for (std::uint64_t end = 0;;) {
    const std::uint64_t begin = end;
    for (Query row =
             database.start_query("SELECT position, created_at_ms, updated_at_ms FROM "
                                  "commands WHERE position >= ? ORDER BY position LIMIT 1000",
                                  begin);
         row.fetch_row();) {
      const auto position = row.get_integer<std::uint64_t>(0);
      const WallTime updated_at = row.get_time(2);
      if (is_doubtful(row.get_time(1)) || (updated_at < cutoff && is_doubtful(updated_at)))
        return position;
      end = position + 1;
    }
    if (end == begin) return end;
  }
}

}  // namespace fieldmesh::station
