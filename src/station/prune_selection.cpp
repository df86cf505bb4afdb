#include "station/prune_selection.h"

#include "pump_store/inbox_query.h"

namespace fieldmesh::station {
namespace {

/// A longer interval between two messages may be a step of the clock, so it adds nothing to an age.
/// An age must also exceed its limit by this much, which covers a shorter step.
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

InboxCursor find_last_cursor(const Database& database, std::chrono::days max_age,
                             WallTime /*now*/) {
  Query minutes = database.start_query(
      "SELECT minute_ms, first_cursor - 1 FROM inbox_minutes ORDER BY first_cursor DESC");
  WallTime::duration age{};
  for (bool has_row = minutes.fetch_row(); has_row;) {
    const WallTime later_minute = minutes.get_time(0);
    const auto cursor = minutes.get_integer<InboxCursor>(1);
    has_row = minutes.fetch_row();
    const auto interval = has_row ? later_minute - minutes.get_time(0) : 0ms;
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
  std::vector<ClockRun> runs = load_clock_runs(database);
  // The messages before the first run get its correction.
  if (!runs.empty()) runs.push_back({InboxCursor{1}, {}, runs.back().boot});
  ClockRun later{InboxCursor{INT64_MAX}, now, boot};
  // The most by which the clock was behind during the run.
  WallTime::duration correction{};
  for (const ClockRun& run : runs) {
    if (run.boot.id == later.boot.id) {
      correction += later.boot.started_at - run.boot.started_at;
    } else {
      const auto last = query_inbox(
          database, {.before = later.first_cursor, .is_newest_first = true, .max_count = 1});
      if (last.empty()) break;
      correction += later.first_received_at - last.front().received_at;
    }
    if (correction > kClockJitter) {
      const auto doubtful = query_inbox(
          database, {.after = InboxCursor{to_underlying(run.first_cursor) - 1},
                     .before = later.first_cursor,
                     .received = TimeRange{cutoff - correction, now + kMaxCountedInterval},
                     .max_count = 1});
      if (!doubtful.empty()) first_doubtful = doubtful.front().message.cursor;
    }
    later = run;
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

}  // namespace fieldmesh::station
