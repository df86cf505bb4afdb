// The limits and timers of the protocol, each with its reason.
#pragma once

#include <cstddef>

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
/// Kind and hop count 2, origin 3, destination 3, rank 2, detour target 3.
inline constexpr std::size_t kRoutingHeaderBytes = 13;
/// A segment is the transport's unit: end-to-end header, payload and tag.
inline constexpr std::size_t kMaxSegmentBytes = kMaxLinkPayloadBytes - kRoutingHeaderBytes;
inline constexpr std::size_t kSegmentOverheadBytes = 14;
inline constexpr std::size_t kMaxPayloadBytes = 200;
static_assert(kMaxPayloadBytes + kSegmentOverheadBytes <= kMaxSegmentBytes,
              "a reading must travel in one frame");
/// A pump's end-to-end acknowledgement has a fixed size, so that relays can regroup them.
inline constexpr std::size_t kReceiptBytes = 12;

// ---- Network size ----

inline constexpr std::size_t kMaxPumpCount = 32;
inline constexpr std::size_t kMaxRevokedCount = 8192;

// ---- Orders ----

/// An order spans frames in chunks of at most this size.
inline constexpr std::size_t kMaxOrderChunkBytes = 214;
/// The first chunk is smaller, so that it fits in one frame beside a key wrap.
inline constexpr std::size_t kMaxOrderHeadBytes = 172;

// ---- Storage ----

/// Orders that a node keeps as proofs of its state. Each takes 2 bytes of RAM.
inline constexpr std::size_t kMaxStoredOrderCount = 512;
/// Flash for those orders: enough for kMaxRevokedCount ids, however they are split among them.
inline constexpr std::size_t kMaxStoredOrderBytes = 80'000;

// ---- Transport ----

/// Streams from its pump whose end a controller remembers, for a pump with a restored disk.
inline constexpr std::size_t kInboxMarkCount = 8;

// ---- Valves ----

// ---- Links ----

}  // namespace fieldmesh
