#include "pump/coverage.h"

#include <algorithm>
#include <list>
#include <map>
#include <tuple>

#include "core/transport/stream_clock.h"

namespace fieldmesh {
namespace {

/// How far the errors of two send times can reverse their order.
constexpr Duration kMaxSendTimeDisorder = 30s;

struct CorrectedRange : ReadingRange {
  /// The steps of the wall clock since it has dated the range.
  Duration correction{};
};

/// Returns zero if `time` is unknown.
PumpTime shift_time(PumpTime time, Duration offset) {
  return time == PumpTime{} ? time : to_pump_time(to_unix_time(time) + offset);
}

/// Sorts by series and sequence number. Within a series, the origins show each step, even one while
/// the host was off. Only `sum_steps_since` knows those after its last message.
std::vector<CorrectedRange> correct_ranges(std::span<const ReadingRange> ranges,
                                           const ClockStepQuery& sum_steps_since) {
  std::vector<CorrectedRange> sorted;
  for (const ReadingRange& range : ranges) sorted.push_back({range});
  std::ranges::sort(sorted, {}, [](const ReadingRange& range) {
    return std::tuple(get_series(range.first.stream), range.first.sequence);
  });
  const CorrectedRange* later = nullptr;
  for (auto range = sorted.rbegin(); range != sorted.rend(); ++range) {
    if (later != nullptr && !is_same_series(range->first.stream, later->first.stream))
      later = nullptr;
    if (later != nullptr) {
      range->correction = later->correction + measure_clock_step(*range, *later);
    } else if (range->last_origin != PumpTime{} && sum_steps_since) {
      range->correction = sum_steps_since(*range);
    }
    if (range->first_origin != PumpTime{}) later = &*range;
  }
  return sorted;
}

/// Adjacent ranges of one series, or of unknown streams.
struct RangeRun {
  std::span<const CorrectedRange> ranges;
  /// The first known send time with its correction, or zero.
  PumpTime sent_at{};

  SequenceNumber get_begin() const { return ranges.front().first.sequence; }
  SequenceNumber get_end() const { return ranges.back().end; }
};

/// `ranges` are sorted by series and sequence number.
std::vector<RangeRun> split_runs(std::span<const CorrectedRange> ranges) {
  std::vector<RangeRun> runs;
  for (const CorrectedRange& range : ranges) {
    if (runs.empty() || runs.back().get_end() != range.first.sequence ||
        !is_same_series(runs.back().ranges.back().first.stream, range.first.stream)) {
      runs.push_back({{&range, 0}});
    }
    RangeRun& run = runs.back();
    run.ranges = {run.ranges.data(), run.ranges.size() + 1};
    if (run.sent_at == PumpTime{}) run.sent_at = shift_time(range.first_sent_at, range.correction);
    if (run.sent_at == PumpTime{}) run.sent_at = shift_time(range.last_sent_at, range.correction);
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

/// `ranges` are consecutive, and either all stored or all of a standby.
CoverageInterval make_held_interval(std::span<const CorrectedRange> ranges) {
  CoverageInterval interval = make_interval(ranges.front());
  interval.end = ranges.back().end;
  interval.from = interval.to = {};
  for (const CorrectedRange& range : ranges) {
    const PumpTime from = shift_time(range.first_sent_at, std::max(range.correction, Duration{}));
    const PumpTime to = shift_time(range.last_sent_at, std::min(range.correction, Duration{}));
    if (from != PumpTime{} && (interval.from == PumpTime{} || from < interval.from))
      interval.from = from;
    interval.to = std::max(interval.to, to);
  }
  const bool is_erased = interval.to == PumpTime{} && ranges.back().last_sent_at != PumpTime{};
  if (is_erased || (interval.to != PumpTime{} && interval.from > interval.to))
    interval.from = interval.to = {};
  return interval;
}

void append_interval(const CoverageInterval& interval, std::vector<CoverageInterval>& intervals) {
  CoverageInterval& last = intervals.back();
  if (last.state != CoverageState::kUnverified || interval.state != CoverageState::kUnverified) {
    intervals.push_back(interval);
  } else if (std::tuple(interval.alarm, interval.detected_at) >
             std::tuple(last.alarm, last.detected_at)) {
    last = interval;
  }
}

void append_run(const RangeRun& run, std::vector<CoverageInterval>& intervals) {
  for (auto range = run.ranges.begin(); range != run.ranges.end();) {
    if (!range->is_held()) {
      append_interval(make_interval(*range++), intervals);
      continue;
    }
    const auto end = std::find_if(range, run.ranges.end(), [&range](const ReadingRange& next) {
      return !next.is_held() || next.is_stored() != range->is_stored();
    });
    append_interval(make_held_interval({range, end}), intervals);
    range = end;
  }
}

/// Gives the interval before each run its alarm. One run may begin the history, and one may
/// continue each end. Any other shows that the controller's log was replaced or rolled back.
class ContinuityCheck {
 public:
  explicit ContinuityCheck(const std::list<RangeRun>& runs) {
    for (const RangeRun& run : runs) ++junctions_[run.get_end()].free_count;
  }

  /// Call it for each run, oldest first.
  CoverageInterval make_restart(const RangeRun& run) {
    const auto end = junctions_.find(run.get_begin());
    Junction& junction = end == junctions_.end() ? beginning_ : end->second;
    const PumpTime detected_at = run.ranges.front().detected_at;
    // After a step back of the clock, the run that was found last need not sort last.
    junction.detected_at = std::max(junction.detected_at, detected_at);
    if (--junction.free_count >= 0 || detected_at == PumpTime{})
      return {.detected_at = detected_at};
    return {.alarm = CoverageAlarm::kReadingsUnverified, .detected_at = junction.detected_at};
  }

 private:
  struct Junction {
    /// How many more runs may begin here.
    int free_count = 0;
    PumpTime detected_at{};
  };

  std::map<SequenceNumber, Junction> junctions_;
  Junction beginning_{1};
};

/// Replaces each unknown time with the nearest known one outside the interval.
void fill_unknown_times(std::vector<CoverageInterval>& intervals) {
  const std::vector<CoverageInterval> known = intervals;
  PumpTime earlier{};
  PumpTime later{};
  for (std::size_t index = 0; index < known.size(); ++index) {
    const std::size_t reverse_index = known.size() - 1 - index;
    // The time of a held interval is a claim, which a bound would widen.
    if (known[index].from == PumpTime{} && !known[index].is_held()) intervals[index].from = earlier;
    if (known[reverse_index].to == PumpTime{} && !known[reverse_index].is_held())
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
         to_unix_time(interval.to) - to_unix_time(interval.from) <= kMaxRestartDuration &&
         // A restart that seems to end before it begins contains a step back of the clock.
         to_unix_time(interval.from) - to_unix_time(interval.to) <= kMaxSendTimeDisorder;
}

}  // namespace

Duration find_clock_correction(std::span<const ReadingRange> ranges, MessageId message,
                               const ClockStepQuery& sum_steps_since) {
  for (const CorrectedRange& range : correct_ranges(ranges, sum_steps_since)) {
    if (is_same_series(range.first.stream, message.stream) &&
        range.first.sequence <= message.sequence && message.sequence < range.end) {
      return range.correction;
    }
  }
  return {};
}

std::vector<CoverageInterval> compute_coverage(std::span<const ReadingRange> ranges,
                                               const ClockStepQuery& sum_steps_since) {
  const std::vector<CorrectedRange> sorted = correct_ranges(ranges, sum_steps_since);
  const std::list<RangeRun> runs = order_runs(split_runs(sorted));
  ContinuityCheck continuity(runs);
  std::vector<CoverageInterval> intervals(1);
  for (const RangeRun& run : runs) {
    append_interval(continuity.make_restart(run), intervals);
    append_run(run, intervals);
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
