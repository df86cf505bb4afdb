#include "pump/coverage.h"

#include <algorithm>
#include <list>
#include <map>
#include <set>
#include <tuple>

#include "core/transport/stream_clock.h"

namespace fieldmesh {
namespace {

/// Adjacent ranges of one series, or of unknown streams.
struct RangeRun {
  std::span<const ReadingRange> ranges;
  /// The first known send time, or zero.
  PumpTime sent_at{};

  SequenceNumber get_begin() const { return ranges.front().first.sequence; }
  SequenceNumber get_end() const { return ranges.back().end; }
};

/// `ranges` are sorted by series and sequence number.
std::vector<RangeRun> split_runs(std::span<const ReadingRange> ranges) {
  std::vector<RangeRun> runs;
  for (const ReadingRange& range : ranges) {
    if (runs.empty() || runs.back().get_end() != range.first.sequence ||
        !is_same_series(runs.back().ranges.back().first.stream, range.first.stream)) {
      runs.push_back({{&range, 0}});
    }
    RangeRun& run = runs.back();
    run.ranges = {run.ranges.data(), run.ranges.size() + 1};
    if (run.sent_at == PumpTime{}) run.sent_at = range.first_sent_at;
    if (run.sent_at == PumpTime{}) run.sent_at = range.last_sent_at;
  }
  return runs;
}

/// Sorts by send time. A run without one follows the run that it continues, or else precedes the
/// run with the next sequence numbers.
std::list<RangeRun> order_runs(std::vector<RangeRun> runs) {
  std::ranges::sort(runs, {},
                    [](const RangeRun& run) { return std::tuple(run.sent_at, run.get_begin()); });
  const auto first_dated = std::ranges::upper_bound(runs, PumpTime{}, {}, &RangeRun::sent_at);
  std::list<RangeRun> ordered(first_dated, runs.end());
  std::map<SequenceNumber, std::list<RangeRun>::iterator> runs_by_begin;
  std::map<SequenceNumber, std::list<RangeRun>::iterator> runs_by_end;
  for (auto run = ordered.begin(); run != ordered.end(); ++run) {
    runs_by_begin.emplace(run->get_begin(), run);
    runs_by_end.emplace(run->get_end(), run);
  }
  auto earliest_dated = ordered.begin();
  for (const RangeRun& run : std::span(runs.begin(), first_dated)) {
    const auto previous = runs_by_end.find(run.get_begin());
    const auto next = runs_by_begin.lower_bound(run.get_end());
    auto position = next == runs_by_begin.end() ? earliest_dated : next->second;
    if (previous != runs_by_end.end()) position = std::next(previous->second);
    runs_by_end.emplace(run.get_end(), ordered.insert(position, run));
  }
  return ordered;
}

CoverageInterval make_interval(const ReadingRange& range) {
  CoverageInterval interval{.first = range.first,
                            .end = range.end,
                            .from = range.first_sent_at,
                            .to = range.last_sent_at,
                            .holder = range.holder,
                            .detected_at = range.detected_at};
  switch (range.state) {
    case RangeState::kStored:
    case RangeState::kUnordered:
      interval.state = CoverageState::kComplete;
      break;
    case RangeState::kStandby:
      interval.state = CoverageState::kStandby;
      break;
    case RangeState::kPending:
    case RangeState::kQueued:
      interval.state = CoverageState::kPending;
      break;
    case RangeState::kElsewhere:
      if (range.holder == kNoNode) return {};  // Nothing shows that any pump has them.
      interval.state = CoverageState::kElsewhere;
      break;
    case RangeState::kMissing:
      interval.state = CoverageState::kMissing;
      interval.alarm = range.holder == kNoNode ? CoverageAlarm::kReadingsUnverified
                                               : CoverageAlarm::kReadingsLost;
      break;
    case RangeState::kMigrated:
      return {};
  }
  return interval;
}

void append_interval(const CoverageInterval& interval, std::vector<CoverageInterval>& intervals) {
  CoverageInterval& last = intervals.back();
  if (last.state == CoverageState::kUnverified && interval.state == CoverageState::kUnverified) {
    if (interval.detected_at > last.detected_at) last = interval;
  } else if (last.state == CoverageState::kComplete && interval.state == CoverageState::kComplete) {
    last.end = interval.end;
    last.to = interval.to;
  } else {
    intervals.push_back(interval);
  }
}

/// Replaces each unknown time with the nearest known one outside the interval.
void fill_unknown_times(std::vector<CoverageInterval>& intervals) {
  const std::vector<CoverageInterval> known = intervals;
  PumpTime earlier{};
  PumpTime later{};
  for (std::size_t index = 0; index < known.size(); ++index) {
    const std::size_t reverse_index = known.size() - 1 - index;
    // The time of a complete interval is a claim, which a bound would widen.
    if (known[index].from == PumpTime{} && known[index].state != CoverageState::kComplete)
      intervals[index].from = earlier;
    if (known[reverse_index].to == PumpTime{} &&
        known[reverse_index].state != CoverageState::kComplete)
      intervals[reverse_index].to = later;
    for (const PumpTime time : {known[index].from, known[index].to}) {
      if (time != PumpTime{}) earlier = time;
    }
    for (const PumpTime time : {known[reverse_index].to, known[reverse_index].from}) {
      if (time != PumpTime{}) later = time;
    }
  }
}

bool is_short_restart(const CoverageInterval& interval) {
  return interval.from != PumpTime{} && interval.to != PumpTime{} &&
         std::chrono::abs(to_unix_time(interval.to) - to_unix_time(interval.from)) <=
             kMaxRestartDuration;
}

}  // namespace

std::vector<CoverageInterval> compute_coverage(std::span<const ReadingRange> ranges) {
  std::vector<ReadingRange> sorted(ranges.begin(), ranges.end());
  std::ranges::sort(sorted, {}, [](const ReadingRange& range) {
    return std::tuple(get_series(range.first.stream), range.first.sequence);
  });
  const std::list<RangeRun> runs = order_runs(split_runs(sorted));
  std::set<SequenceNumber> ends;
  for (const RangeRun& run : runs) ends.insert(run.get_end());

  std::vector<CoverageInterval> intervals(1);
  for (const RangeRun& run : runs) {
    const PumpTime detected_at = run.ranges.front().detected_at;
    const bool is_discontinuous =
        &run != &runs.front() && !ends.contains(run.get_begin()) && detected_at != PumpTime{};
    append_interval(
        {.alarm = is_discontinuous ? CoverageAlarm::kReadingsUnverified : CoverageAlarm::kNone,
         .detected_at = detected_at},
        intervals);
    for (const ReadingRange& range : run.ranges) append_interval(make_interval(range), intervals);
  }
  append_interval({}, intervals);
  fill_unknown_times(intervals);
  for (CoverageInterval& interval : intervals) {
    if (interval.state == CoverageState::kUnverified && is_short_restart(interval))
      interval.alarm = CoverageAlarm::kNone;
  }
  return intervals;
}

}  // namespace fieldmesh
