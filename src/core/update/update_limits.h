// The limits and timers of updates, each with its reason. None is part of the frozen protocol,
// except kFrozenAwakeFrameCount.
#pragma once

#include "core/base/rate_limiter.h"

namespace fieldmesh {

/// Between two requests lies the airtime of this many frames for each neighbour, because all of
/// them fetch at once: 0.7 s on the reference profile, in which an image takes a tenth of the air.
inline constexpr int kRequestFrameTimes = 56;
inline constexpr std::size_t kMinPacedNeighborCount = 2;
inline constexpr std::size_t kMaxPacedNeighborCount = 12;
/// Serving one image costs a third of fetching it, so more clients would drain a few batteries.
inline constexpr std::size_t kMaxUpdateClientCount = 2;
/// The limit for clients that have no other source.
inline constexpr std::size_t kMaxUrgentClientCount = 4;
/// Answers and offers to one peer, and requests that bring no chunk. A status takes one token, and
/// a burst several: five images for each new manifest, and then 0.01 mA.
inline constexpr RateLimit kUpdatePeerRate{4096, 10s};
/// Each transmission on the frozen link takes as many, because it keeps the receiver on.
inline constexpr int kBurstTokenCount = 4;
/// Frozen handshakes that no progress follows, in each direction: 0.04 mA.
inline constexpr RateLimit kFrozenHandshakeRate{8, 60s};
/// Requests and adverts that an unauthenticated advert may cause.
inline constexpr RateLimit kAdvertResponseRate{8, 2min};
/// After an advert or a frozen frame, its sender listens for the airtime of this many full frames.
inline constexpr int kFrozenAwakeFrameCount = 320;
/// With its listening, an advert costs 2.5 mC. One of 15 neighbours sends one every 4 minutes.
inline constexpr Duration kUpdateAdvertInterval = 1h;
/// From its boot. A node with neighbours of its own version is reconciled sooner.
inline constexpr Duration kUnreconciledServingDelay = 12s;
/// A source on the frozen link counts as one of another version if no link with it follows within
/// this time.
inline constexpr Duration kFrozenSourceTimeout = 60s;
/// Bounds the delay that a source can cause by never reaching the node's state.
inline constexpr Duration kMaxFrozenSourceTimeout = 10min;
/// A node offers an activation to its neighbours for at least this long before it restarts.
inline constexpr Duration kActivationDelay = 10s;
/// After a flash error in the bootloader. Each attempt takes the node off the air, and wears the
/// flash.
inline constexpr Duration kBootloaderRetryDelay = 1h;
/// The longest that an activation waits for a newer file that a peer has named, and may not have.
inline constexpr Duration kNewerFileTimeout = 10min;
/// The longest that a node which has booted with an activation waits for a withdrawal of it. A
/// cancellation crosses a hop in about 0.4 s.
inline constexpr Duration kRestartActivationDelay = 3min;
/// Between two attempts to store a manifest that the flash has refused.
inline constexpr Duration kManifestRetryInterval = 10s;

}  // namespace fieldmesh
