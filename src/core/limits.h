// The limits and timers of the protocol, each with its reason.
#pragma once

#include <cstddef>

#include "core/base/rate_limiter.h"
#include "core/base/time.h"

namespace fieldmesh {

// ---- Frame budget ----

/// The radio's limit, counting the checksum that the radio appends.
inline constexpr std::size_t kMaxAirFrameBytes = 250;
inline constexpr std::size_t kChecksumBytes = 2;
inline constexpr std::size_t kMaxFrameBytes = kMaxAirFrameBytes - kChecksumBytes;
inline constexpr std::size_t kTagBytes = 8;
/// Type 1, source 3, destination 3, key id 2, counter 4.
inline constexpr std::size_t kLinkHeaderBytes = 13;
inline constexpr std::size_t kMaxLinkPayloadBytes = kMaxFrameBytes - kLinkHeaderBytes - kTagBytes;
/// Flags, hop count and serial 3, origin 3, destination 3, rank 2, detour 2.
inline constexpr std::size_t kRoutingHeaderBytes = 13;
/// A segment is the transport's unit: end-to-end header, payload and tag.
inline constexpr std::size_t kMaxSegmentBytes = kMaxLinkPayloadBytes - kRoutingHeaderBytes;
inline constexpr std::size_t kSegmentOverheadBytes = 14;
inline constexpr std::size_t kMaxPayloadBytes = 200;
static_assert(kMaxPayloadBytes + kSegmentOverheadBytes <= kMaxSegmentBytes,
              "a reading must travel in one frame");
/// A pump's end-to-end acknowledgement has a fixed size, so that relays can regroup them.
inline constexpr std::size_t kReceiptBytes = 13;

// ---- Network size ----

/// No table of a controller depends on these two.
inline constexpr std::size_t kMaxPumpCount = 128;
inline constexpr std::size_t kMaxDeviceCount = 250'000;
/// The pumps that one node has routes to; see route_scope.h.
inline constexpr std::size_t kRouteCapacity = 32;
inline constexpr std::size_t kMaxRevokedCount = 65'536;
/// Revoked ids below this are in a bitmap in RAM: 250,000 devices and their replacements.
inline constexpr std::uint32_t kIndexedIdLimit = 319'488;

// ---- Orders ----

inline constexpr std::size_t kMaxOrderIdCount = 8192;
/// An order spans frames in chunks of at most this size.
inline constexpr std::size_t kMaxOrderChunkBytes = 214;
/// The first chunk without its extension (order.h), which may take the rest of a chunk.
inline constexpr std::size_t kMaxOrderHeadBytes = 172;

/// The highest limit of a duty key. One head holds that many ids.
inline constexpr std::size_t kMaxDutyIdCount = 25;
/// The most serials that are not void: that of the newest delegation, and the retired ones.
inline constexpr std::size_t kMaxDutySerialCount = 7;
/// Ids that duty keys have revoked, and the root has not: those of ten keys.
inline constexpr std::size_t kMaxHeldDutyIdCount = 10 * kMaxDutyIdCount;

// ---- Storage ----

/// Orders that a node keeps as proofs of its state. Each takes 4 bytes of RAM.
inline constexpr std::size_t kMaxStoredOrderCount = 512;
/// Flash for those orders: enough for kMaxRevokedCount packed ids below kIndexedIdLimit.
inline constexpr std::size_t kMaxStoredOrderBytes = 84'000;

// ---- Transport ----

/// Streams from its pump whose end a controller remembers, for a pump with a restored disk.
inline constexpr std::size_t kInboxMarkCount = 8;
/// Messages in flight. The maximum must stay below 128, because a segment carries 8 bits of its
/// sequence number.
inline constexpr std::size_t kMinWindowSize = 2;
inline constexpr std::size_t kInitialWindowSize = 8;
inline constexpr std::size_t kMaxWindowSize = 32;
/// Messages that follow a stream request at once, which saves a round trip after each boot.
inline constexpr std::size_t kMaxEarlyMessageCount = 4;
/// The mesh retries each hop, so a shorter timeout would mostly repeat segments still under way.
inline constexpr Duration kMinRetransmitTimeout = 700ms;
/// Bounds the recovery from a fault that the sender cannot observe. Only a long route or a long
/// measured round trip raises a timeout past this, and then at most to kMaxCongestedTimeout.
inline constexpr Duration kMaxRetransmitTimeout = 8s;
/// Each hop of a busy route adds this many hop times to a round trip, and a wait for loss bursts.
inline constexpr int kRoundTripHopTimes = 3;
inline constexpr Duration kLossDelayPerHop = 40ms;
/// On a congested channel, a request or segment that is late is usually still in a relay's queue.
inline constexpr int kRoundTripChannelDelays = 4;
inline constexpr Duration kMaxCongestedTimeout = 10min;
/// An idle controller refreshes the pump's reverse path, and finds out if the pump lost its disk.
inline constexpr Duration kKeepaliveInterval = 48s;
/// Periodic readings up to this far apart replace the keepalive, which would precede each of them.
inline constexpr Duration kMaxReadingIntervalWithoutKeepalive = 61s;
/// A controller checks for a change to report at a mean interval of this times its squared route
/// cost, within the bounds below. Far controllers are many, and their reports take more hops.
inline constexpr Duration kReportIntervalPerSquaredCost = 20s;
inline constexpr Duration kMinReportInterval = 30s;
inline constexpr Duration kMaxReportInterval = 20min;
/// An unchanged report is repeated after this long, in case it was lost. Clocks that differ by
/// 80 ppm drift apart by 0.6 s meanwhile.
inline constexpr Duration kReportRefreshInterval = 2h;
/// Reports of a new battery level, which a noisy measurement changes all the time.
inline constexpr RateLimit kBatteryReportRate{8, 1h};
/// The number of controllers nearer to the pump grows with the square of the route cost. Spreading
/// the first handshakes over that square bounds their rate at the pump, whatever the mesh's size.
inline constexpr std::int64_t kControllersPerSquaredCost = 12;
inline constexpr Duration kHelloInterval = 9ms;
/// On a strip the square is far too high. Relays discard the hellos that a pump cannot take yet.
inline constexpr Duration kMaxHelloSpread = 30s;
/// No round trip has been measured before the handshake, so the route cost stands in for it.
inline constexpr Duration kMinHelloTimeout = 1500ms;
inline constexpr Duration kHelloTimeoutPerCost = 400ms;
/// A session reject is not authenticated. This interval doubles with each short session, which
/// bounds the public-key work that a relay can cause.
inline constexpr Duration kMinSessionInterval = 2s;
inline constexpr Duration kMaxSessionInterval = 35s;
/// A shorter loss of the route, such as a key change, leaves the transport's timers unchanged.
inline constexpr Duration kMinOutage = 2s;
/// A rotation loses the packets that a revoked relay holds, and ends an insider's attacks. For this
/// long after it, receipts are hardly held and controllers repeat an unanswered segment early.
inline constexpr Duration kRotationRecoveryTime = 10s;
/// For this long after a state change, relays favour the packets between pumps that complete the
/// rotation.
inline constexpr Duration kMaxResultTime = 60s;
/// Each of those keeps the relays on its path awake for this long.
inline constexpr Duration kPathWakeTime = 3s;
/// An order that revokes more nodes may break a reverse path more often than searches can bridge.
/// Idle controllers then send a keepalive, spread over at least this time.
inline constexpr std::uint32_t kMaxSearchedBreakCount = 3;
inline constexpr Duration kMinPathRefreshSpread = 15s;
/// Spreads the backlog of the controllers that regain their routes at the same instant.
inline constexpr Duration kMaxResumeSpread = 2s;
/// Sessions with former pumps, each of which takes a handshake. Any insider can forge a BootTag.
inline constexpr RateLimit kSecondarySessionRate{16, 2min};
/// Leaves the CPU to received frames between two steps of a page erase.
inline constexpr Duration kMessageMaintenanceInterval = 20ms;

// ---- Valves ----

/// Bounds the water that one mistyped command can waste.
inline constexpr std::chrono::seconds kMaxValveDuration = 24h;
inline constexpr std::chrono::seconds kMaxValveExpiry = 24h;
/// How soon a report is retried that the outbox refused.
inline constexpr Duration kValveReportRetryInterval = 5s;
/// An unrevoked controller follows its neighbours to a later epoch within seconds.
inline constexpr Duration kExclusionTimeout = 30s;
inline constexpr Duration kExclusionProbeInterval = 5s;

// ---- Links ----

/// Twice the typical neighbourhood. A set of neighbours is a 32-bit mask.
inline constexpr std::size_t kNeighborCapacity = 32;
/// The other entries are kept for handshakes, so an unauthenticated hello never evicts a session.
inline constexpr std::size_t kMaxSessionCount = 28;
/// Beyond this count a node only adds a neighbour that it needs for a route or a key.
inline constexpr std::size_t kOptionalSessionCount = 22;
/// Beyond this count it does not ask for other links either, which leaves room for late nodes.
inline constexpr std::size_t kSufficientSessionCount = 12;
/// A link below this strength costs more in retries than it gains, unless the node needs it or has
/// fewer than kSparseSessionCount sessions.
inline constexpr int kGoodSnrDb = 10;
inline constexpr std::size_t kSparseSessionCount = 6;
/// Below this strength, the strobes of a dense layout out of range destroy most frames.
inline constexpr int kRobustSnrDb = 13;
/// Below this strength a link loses more than four frames in five.
inline constexpr int kMinSnrDb = 7;
/// After a boot, good links get this long to make the weak ones unnecessary.
inline constexpr Duration kWeakLinkDelay = 6s;
/// Handshake steps that lead to no session, per signal strength: burst and sustained interval.
inline constexpr RateLimit kHandshakeRate{6, 2s};
/// Of those at all strengths, the ones that check a certificate: at most 0.15 mA.
inline constexpr RateLimit kFirstContactRate{48, 1s};
/// And the replies to one node whose certificate is known.
inline constexpr RateLimit kKnownPeerReplyRate{12, 1s};
/// Long attempts of replies to weak hellos, since the last new session. Anyone can replay a hello,
/// and these attempts would otherwise keep the transmitter from all other frames.
inline constexpr RateLimit kWeakReplyRate{64, 1s};
/// Status queries that unauthenticated frames may cause.
inline constexpr RateLimit kHintRate{8, 1s};
/// The rate of the hints that a replay can cause on a link that has recently been proven to work.
inline constexpr RateLimit kReplayableHintRate{8, 20s};
/// The hints that nodes without a session cause, per state. A revoked node hears these for ever.
inline constexpr RateLimit kEpochHintRate{4, 30s};
/// Probes that answer a weak beacon of a lower epoch, per state. Anyone can replay such a beacon.
inline constexpr RateLimit kOutdatedBeaconRate{16, 30s};
/// Unanswered probes for a key or route, per state. The burst lasts a minute.
inline constexpr RateLimit kProbeRate{240, 4s};
/// A link is queried if no authenticated frame follows a packet within this time. It exceeds the
/// round trip of a reading and its receipt.
inline constexpr Duration kReachabilityTimeout = 12s;
/// The least time that a neighbour has to answer a series of queries.
inline constexpr Duration kAnswerTimeout = 4s;
/// A link that carries nothing is never queried, and falls silent after this time.
inline constexpr Duration kSilenceTimeout = 320s;
/// Five mean loss bursts: 1 burst in 150 makes routes avoid the link.
inline constexpr Duration kLinkSuspicionTimeout = 1s;
/// In a saturated neighbourhood, calls on a sound link can go unanswered for several seconds.
inline constexpr Duration kLinkFailureTimeout = 8s;
/// After a forged link acknowledgement, a node asks for confirmations for this long.
inline constexpr Duration kConfirmationPeriod = 10min;

/// On the reference profile, two samples in 36 ms, which take 0.06 mA. The sample interval bounds
/// the latency of each hop and the speed of a wake wave.
inline constexpr int kWakeTimeStrobePeriods = 80;
/// Each hop of a rotation takes about two intervals, and 250 hops must fit in 60 s.
inline constexpr Duration kMaxSampleInterval = 64ms;
/// From this load level, 6 packets a second, a relay samples twice as often, and four times from
/// twice that, or its senders would collide. On a slower profile, the level has the same
/// airtime.
inline constexpr int kBusyRelayLoad = 24;
/// From this level, a relay cannot catch up on a backlog with samples alone.
inline constexpr int kSaturatedRelayLoad = 192;
/// The handshakes after a boot are far cheaper between nodes that are awake.
inline constexpr Duration kBootAwakeTime = 20s;

// ---- Epochs ----

/// How long unicast frames under the previous state's key are still accepted.
inline constexpr Duration kKeyOverlap = 3s;
/// Scans of the wake channel. A wave takes a few, and a jammer's tone costs 0.01 mA.
inline constexpr RateLimit kToneScanRate{32, 2s};
/// Wake periods that no unused token justifies, since the last useful one: 0.02 mA.
inline constexpr RateLimit kWakeRate{3, 4min};
/// The wake strobes that a node's neighbours together send, in sample intervals.
inline constexpr unsigned kStrobeRedundancy = 8;
/// A woken node waits this long for the key: 6 s, or 170 hops that verify before they relay.
inline constexpr int kKeyWaitReplyTimeouts = 28;
/// Competing keys that are kept for one state.
inline constexpr std::size_t kKeysPerState = 4;
/// A node that lacks its state's key generates one after one to two times this timeout.
inline constexpr Duration kKeyTimeout = 2s;
/// Added once if an overheard offer claims that the key exists.
inline constexpr Duration kKeyTimeoutExtension = 6s;
/// From its first replacement within a state, a node adopts any better key for this many reply
/// timeouts and keys. Of n keys that a long heal generates, it adopts about ln n.
inline constexpr int kFreeReplacementReplyTimeouts = 12;
inline constexpr int kMaxFreeReplacementCount = 16;
/// Afterwards, a key that only one neighbour shows must last this long.
inline constexpr Duration kKeyStabilizationTime = 2s;
/// The keys that one neighbour may bring afterwards.
inline constexpr std::uint8_t kLateKeyQuota = 12;
/// Failed signature checks, for all broadcasts and for each neighbour's answers.
inline constexpr RateLimit kForgeryRate{2, 10s};
/// Order requests that only unauthenticated frames justify, since the last new token or chunk.
inline constexpr RateLimit kHintedRequestRate{8, 4min};
/// A broadcast is suppressed once its receivers have had this many chances to hear its content.
inline constexpr std::size_t kRedundancyConstant = 3;
/// Checks of all stored orders that received frames may cause.
inline constexpr RateLimit kOrderCheckRate{2, 10s};
/// How often an order is written again that the flash has refused.
inline constexpr Duration kOrderRetryInterval = 1s;
/// RAM for such orders: 16 with one id each, or one with 400.
inline constexpr std::size_t kOrderRetryBytes = 1400;
/// A corrupt order that no neighbour has supplied in this time may exist nowhere else.
inline constexpr Duration kLostOrderTimeout = 15s;

// ---- Routing ----

/// The longest mean interval of a node that may border a partition. Beacons reveal a healed link; a
/// single lossy one is also probed.
inline constexpr Duration kBeaconInterval = 8s;
/// The beacon interval of every other node. With its receptions, a beacon costs about 0.35 mC.
inline constexpr Duration kSteadyStateBeaconInterval = 32s;
/// A neighbour that has been silent for this long may be behind a partition.
inline constexpr Duration kPartitionDetectionTime = 4 * kSteadyStateBeaconInterval;
/// A route or link is in use for this long after a packet: longer than the keepalive interval.
inline constexpr Duration kActivityTimeout = 90s;
/// A node keeps a route to a far pump for this long after a packet, a search or a call of
/// Network::require_route(). It spans several steady-state beacons.
inline constexpr Duration kRouteDemandTimeout = 3min;
/// On an unused route, an advert expires after one to two of these without a repetition. The route
/// is removed after as long again without a next hop, by when every neighbour has its retraction.
inline constexpr Duration kRouteExpiryInterval = 4min;
/// Route requests for pumps other than the node's own, per state. Those for 30 pumps would
/// otherwise congest the channel, and so cause more of themselves.
inline constexpr RateLimit kTransitRequestRate{32, 4s};
/// A pump advances its sequence number on request at most this often.
inline constexpr Duration kMinSequenceInterval = 250ms;
/// While a node has a route, only its next hop and the pump may move the counter further than this.
inline constexpr std::uint32_t kMaxSequenceJump = 1U << 16U;
/// Four times the longest supported path of 250 hops; the field has 10 bits.
inline constexpr std::uint16_t kMaxHopCount = 1023;
/// Searches that a node starts.
inline constexpr RateLimit kSearchRate{4, 1s};
/// Searches that it relays beyond the radius of a first one, and so what an insider can cause
/// there.
inline constexpr RateLimit kWideSearchRate{8, 30s};
/// After a boot, a pump exceeds kSearchRate until each controller has had time for a keepalive.
inline constexpr Duration kBootSearchTime = 70s;
/// A relay drops a packet of this age that has no next hop. The sender still holds it.
inline constexpr Duration kNoRouteTimeout = 30s;
/// Under overload, a shorter wait would drop mostly the packets of distant controllers.
inline constexpr Duration kQueueTimeout = 10min;

}  // namespace fieldmesh
