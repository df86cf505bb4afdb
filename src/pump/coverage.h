// Gives every interval of a controller's history one state. See docs/transport.md#coverage.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "pump/reading_range.h"

namespace fieldmesh {

enum class CoverageState : std::uint8_t {
  kComplete,
  kPending,
  kElsewhere,
  kMissing,
  kUnverified,
  kStandby
};
enum class CoverageAlarm : std::uint8_t { kNone, kReadingsLost, kReadingsUnverified };

/// A restart after which the sequence numbers do not continue raises no alarm up to this length.
inline constexpr Duration kMaxRestartDuration = std::chrono::minutes{5};

struct CoverageInterval {
  CoverageState state = CoverageState::kUnverified;
  /// As in ReadingRange. Both are zero if the state is kUnverified.
  MessageId first;
  SequenceNumber end{};
  /// Send times. Where a range has none, its neighbour's is the bound. Zero is unknown or open.
  PumpTime from{};
  PumpTime to{};
  NodeId holder{};
  CoverageAlarm alarm = CoverageAlarm::kNone;
  /// As in ReadingRange. Between two ranges, it is that of the later one.
  PumpTime detected_at{};

  std::size_t get_count() const { return end - first.sequence; }
  bool is_held() const {
    return state == CoverageState::kComplete || state == CoverageState::kStandby;
  }
  bool operator==(const CoverageInterval&) const = default;
};

/// Returns the sum of the steps that the wall clock has made since it dated the last message of
/// `range`, as far as the host knows.
using ClockStepQuery = std::function<Duration(const ReadingRange& range)>;

/// `ranges` are all those of one controller, in any order. The result is oldest first, as far as
/// send times and sequence numbers show. Its first and its last interval are kUnverified.
///
/// No node can tell which side of a clock step was right. So the times of a kComplete or kStandby
/// interval are narrowed to what holds on both sides, and are zero if nothing does.
std::vector<CoverageInterval> compute_coverage(std::span<const ReadingRange> ranges,
                                               const ClockStepQuery& sum_steps_since = {});

/// Returns the sum of the steps that the wall clock has made since it dated `message`, or zero if
/// none of `ranges` has it.
Duration find_clock_correction(std::span<const ReadingRange> ranges, MessageId message,
                               const ClockStepQuery& sum_steps_since);

}  // namespace fieldmesh
