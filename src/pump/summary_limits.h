// The limits and timers of the exchange of summaries, each with its reason.
#pragma once

#include "core/base/rate_limiter.h"
#include "core/limits.h"
#include "pump/pump_limits.h"

namespace fieldmesh {

// ---- Publishing ----

/// How often a pump compares its controllers with its last summary, and selects its links.
inline constexpr Duration kSummaryInterval = 1s;
/// A table without a change for this long names only controllers that are off or cut off. The
/// results of many pumps delay the last confirmations, by up to these frame times for each.
inline constexpr Duration kSummaryStableTime = 2s;
inline constexpr int kStableFrameTimesPerPump = 30;
/// Even an unstable table is published after one reading interval.
inline constexpr Duration kMaxSummaryDelay = 31s;
/// Every link carries every summary, so these intervals are multiplied by the number of pumps. The
/// load of a link then does not depend on that number.
inline constexpr Duration kPublishIntervalPerPump = 250ms;
inline constexpr Duration kStatusIntervalPerPump = 5s;
inline constexpr Duration kHeartbeatIntervalPerPump = 20s;
/// An unstable table that needs new attachments waits for these, if they exceed the two above.
inline constexpr Duration kTableStableTimePerPump = 250ms;
inline constexpr Duration kMaxTableDelayPerPump = 2s;
/// The longest time for which a pump withholds a change of its table.
constexpr Duration compute_max_table_delay(int pump_count) {
  return std::max(kMaxSummaryDelay, pump_count * kMaxTableDelayPerPump);
}
/// Beyond the first few, each pump that publishes a record delays the routine summaries of the
/// others by this many frame times. With their attachments, they then take a fifth of a link's
/// rate.
inline constexpr int kFreeRoutineCount = 16;
inline constexpr int kRoutineFrameTimesPerPump = 600;
/// A statement can list this many controllers that have yet to confirm.
inline constexpr std::size_t kMaxStragglerCount = 48;
/// A burst has this many summaries, as far as their intervals fit into kMaxPublishBurstTime.
inline constexpr int kPublishBurstCount = 3;
inline constexpr Duration kMaxPublishBurstTime = 6s;
/// The interval doubles with 4 fragments, and so on up to this, which leaves a challenge time to
/// be answered.
inline constexpr Duration kMaxPublishInterval = 45s;
/// Larger changes to a table go into its attachments: those beyond one fragment once they are
/// stable, and those beyond three fragments always.
inline constexpr std::size_t kMaxStableChangeBytes = 25;
inline constexpr std::size_t kMaxInlineChangeBytes = 300;
/// A controller with a route to its pump sends a segment more often.
inline constexpr Duration kControllerSilenceTime = kKeepaliveInterval * 5 / 4 + 5s;

// ---- Freshness ----

/// The least time that has passed on this pump's clock during `time` on another's.
constexpr Duration subtract_clock_drift(Duration time) {
  return time - time / (1'000'000 / kMaxClockDriftPpm);
}

/// The bounds of the wait for the answer to a challenge, which follows the costliest route.
inline constexpr Duration kMinChallengeTimeout = 7s;
inline constexpr Duration kMaxChallengeTimeout = 60s;
/// Times the number of pumps: a longer gap between first summaries ends the discovery.
inline constexpr Duration kDiscoveryTimePerPump = 150ms;
/// A pump that has not answered a roll call for this long is unreachable.
inline constexpr Duration kRollCallTimeout = 60s;

// ---- Links ----

inline constexpr Duration kLinkKeepaliveInterval = 20s;
/// A peer that has been silent for this long is queried with expedited packets.
inline constexpr Duration kLinkQueryDelay = 2 * kLinkKeepaliveInterval + 2s;
/// Three keepalives. It is no shorter than kRollCallTimeout, so a dead pump's last summary is too
/// old to answer the roll call that follows.
inline constexpr Duration kLinkTimeout = 65s;
/// The bounds of a link's retransmission timeout, which the route's round trip is added to.
inline constexpr Duration kMinSummaryTimeout = 1s;
inline constexpr Duration kMaxSummaryTimeout = 30s;
/// An entry of a VersionList waits for others to share its segment: for the longest of this time,
/// half of the link's round trip, and these frame times for each pump.
inline constexpr Duration kMinVersionListDelay = 700ms;
inline constexpr int kListFrameTimesPerPump = 30;
inline constexpr int kUrgentListFrameTimesPerPump = 10;
/// An entry that is neither urgent nor an acknowledgement waits this many times as long.
inline constexpr int kOfferDelayFactor = 4;
/// Beyond a burst, a link sends one segment in this many frame times, but for urgent summaries.
/// That is about a tenth of what a path carries.
inline constexpr int kLinkSegmentFrameTimes = 40;
inline constexpr int kLinkBurstCount = 16;
/// A summary that is sent again counts as this many more segments. Its first copy is usually only
/// late, because of a congestion that the second would add to.
inline constexpr int kRepairSegmentCount = 6;
/// Unacknowledged segments of urgent records, and of the others. A link's rate thus falls as its
/// path gets longer or congested.
inline constexpr std::size_t kLinkWindowSize = 24;
/// A long path holds more: two for each unit of its route cost, up to this many.
inline constexpr std::size_t kMaxLinkWindowSize = 96;
/// How long a record may lag while others arrive, before another link is asked for it.
inline constexpr Duration kMaxRecordLag = 30s;
/// With at most this many pumps, each also sends its own urgent records straight to the others.
inline constexpr std::size_t kMaxSmallFarmPumpCount = 16;
/// Urgent segments are this far apart, or they would wait for each other at every hop.
inline constexpr int kUrgentSegmentFrameTimes = 20;
/// The routes change after a rotation, so a path is woken several times in each kPathWakeTime.
inline constexpr Duration kPathWakeInterval = kPathWakeTime / 3;
/// How long the direct link to an overdue pump is tried, and how long until the next attempt. Its
/// route may take a search of the whole mesh.
inline constexpr Duration kDirectLinkTime = 2min;
inline constexpr Duration kDirectLinkInterval = 1h;
/// A pump waits this many frame times for each hop that the lists of a new direct link will take.
inline constexpr int kDirectLinkFrameTimesPerHop = 50;
/// Only a pump that has been unreachable for this long is searched for. Congestion makes many pumps
/// overdue at once, and searches for all of them would overflow every node's route table.
inline constexpr Duration kPumpSearchDelay = 10min;

// ---- What a stolen pump can make the others store ----

/// 250,000 devices, and 65,536 revoked ones.
inline constexpr std::size_t kMaxSummaryEntryCount = 320'000;
inline constexpr std::size_t kMaxAttachmentBytes = 8 * kMaxSummaryEntryCount;

}  // namespace fieldmesh
