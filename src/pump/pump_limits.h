// The limits and timers that apply only to a pump, each with its reason.
#pragma once

#include <cstddef>

#include "core/base/rate_limiter.h"

namespace fieldmesh {

/// A commit blocks for about 5 ms, during which the radio queues only 8 frames.
inline constexpr Duration kGroupCommitDelay = 25ms;
inline constexpr Duration kCommitRetryInterval = 1s;
/// While commits fail, further messages are dropped unacknowledged.
inline constexpr std::size_t kMaxUncommittedMessageCount = 1024;
/// Bounds the changes that wait for commands on a damaged page.
inline constexpr std::size_t kMaxDeferredUpdateCount = 1024;
/// Handshake replies, statuses and rejects that wait for the mesh. Further ones are dropped.
inline constexpr std::size_t kMaxQueuedReplyCount = 1024;
/// Control segments that answer a probe or a retry; receipts answer the others. Each takes a call
/// on every hop, and more timeouts than this are due to congestion and not to a broken path.
inline constexpr RateLimit kOptionalStatusRate{64, 1s};
/// After a boot, a pump asks each controller for its valve's position. That must not delay
/// readings.
inline constexpr RateLimit kValveQueryRate{256, 50ms};
inline constexpr std::size_t kMaxQueuedCommandsPerController = 1024;
inline constexpr std::size_t kMaxQueuedCommandCount = 65536;
/// Further timeouts send a stream request, which costs a round trip once the path works again.
inline constexpr unsigned kMaxCommandRepeatCount = 5;
/// A controller answers a solicitation with three round trips. The interval doubles each time.
inline constexpr Duration kMinSolicitationInterval = 2s;
/// How often the path to a controller with queued commands is checked. Nothing is transmitted.
inline constexpr Duration kReachabilityPollInterval = 200ms;
/// A controller that is silent for this long may have left its standby, which takes no new close.
inline constexpr Duration kMaxStandbySilence = 3min;
/// Segments sealed under this many of the pump's latest revocation states are accepted.
inline constexpr std::size_t kRecentStateCount = 16;
/// Two clocks of 40 ppm each, with a margin.
inline constexpr int kMaxClockDriftPpm = 200;
constexpr Duration compute_max_drift(Duration elapsed) {
  return std::chrono::abs(elapsed) / (1'000'000 / kMaxClockDriftPpm);
}
/// An older clock sample would shorten an expiry by more than 0.72 s.
inline constexpr Duration kMaxClockSampleAge = 1h;

/// Until a controller's clock has this many samples, an origin that is up to kMaxTransitTime later
/// than the stored one is put down to queueing, and not to a change of the wall clock.
inline constexpr unsigned kConvergedClockSampleCount = 8;
/// Samples that arrive within this time count as one, because they may have waited in one queue.
inline constexpr Duration kMinClockSampleInterval = 20s;
inline constexpr Duration kMaxTransitTime = 10min;
/// A pump corrects a controller's copy of the origin if it differs by more.
inline constexpr Duration kMaxOriginError = 1s;
/// The row of an open range is rewritten when drift has moved its origin by more.
inline constexpr Duration kMaxOriginLag = 500ms;
/// A larger change of the origin between two messages ends a range.
inline constexpr Duration kMaxOriginJitter = kMaxOriginError + kMaxOriginLag;

}  // namespace fieldmesh
