// What a pump knows about a run of one controller's messages. See docs/transport.md#coverage.
#pragma once

#include <vector>

#include "core/transport/stream_clock.h"
#include "core/transport/stream_series.h"
#include "pump/pump_limits.h"

namespace fieldmesh {

/// The values are stored.
enum class RangeState : std::uint8_t {
  /// Committed on this disk, in send order.
  kStored = 0,
  /// Committed on this disk as MessageKind::kUnordered.
  kUnordered = 1,
  /// This pump is responsible for them, and the controller's next inventory or messages resolve it.
  kPending = 2,
  /// Another pump is responsible for them.
  kElsewhere = 3,
  /// They existed, and are neither on this disk nor in the controller's log.
  kMissing = 4,
  /// Sequence numbers that an earlier release has accounted for. The stream is kUnknownStream.
  kMigrated = 5,
  /// As kPending, but no pump has acknowledged them, or only a standby: an ordinary backlog.
  kQueued = 6,
  /// Committed on this disk as MessageKind::kStandby. If this pump becomes their owner, it fetches
  /// them again.
  kStandby = 7,
};

/// The messages of one stream series from `first` to just before `end`. The ranges of one series
/// never overlap.
struct ReadingRange {
  NodeId source{};
  /// The stream is any one of the series, or kUnknownStream for evicted or corrupt messages.
  MessageId first;
  SequenceNumber end{};
  RangeState state{};
  /// The pump that has acknowledged them, this pump if none has, or kNoNode if that is unknown.
  NodeId holder{};
  /// The send times of the first and the last message; each is zero if unknown.
  PumpTime first_sent_at{};
  PumpTime last_sent_at{};
  /// When the range got its state; zero if a migration has created it.
  PumpTime detected_at{};
  /// The clock origins that have dated the first and the last message of a held range; each is zero
  /// if unknown. `last_origin` may lag by kMaxOriginLag.
  PumpTime first_origin{};
  PumpTime last_origin{};

  std::size_t get_count() const { return end - first.sequence; }
  bool is_stored() const { return state == RangeState::kStored || state == RangeState::kUnordered; }
  /// True if this disk has the messages, of any kind.
  bool is_held() const { return is_stored() || state == RangeState::kStandby; }
  bool is_awaited() const { return state == RangeState::kPending || state == RangeState::kQueued; }
  bool operator==(const ReadingRange&) const = default;
};

/// Returns how far the pump's wall clock has stepped between dating the last message of `left` and
/// the first of `right`, which are in one series. Returns zero if drift and rounding can explain
/// it.
inline Duration measure_clock_step(const ReadingRange& left, const ReadingRange& right) {
  if (left.last_origin == PumpTime{} || right.first_origin == PumpTime{}) return {};
  const Duration step = to_unix_time(right.first_origin) - to_unix_time(left.last_origin);
  const Duration elapsed =
      to_unix_time(right.first_sent_at) - to_unix_time(left.last_sent_at) - step;
  return std::chrono::abs(step) > kMaxOriginJitter + compute_max_drift(elapsed) ? step : Duration{};
}

/// Replaces the element of `ranges` that `open_range` has grown from. See
/// ControllerRecord::open_range.
inline void apply_open_range(const ReadingRange& open_range, std::vector<ReadingRange>& ranges) {
  for (ReadingRange& range : ranges) {
    if (range.first == open_range.first && range.is_held() && range.end < open_range.end) {
      range.end = open_range.end;
      range.last_sent_at = open_range.last_sent_at;
    }
  }
}

}  // namespace fieldmesh
