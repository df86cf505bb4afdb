// The cleartext header that starts every frame. docs/protocol.md has the byte layouts.
#pragma once

#include <optional>
#include <string_view>

#include "core/base/static_vector.h"
#include "core/base/types.h"
#include "core/limits.h"

namespace fieldmesh {

/// The first byte of a frame. The protocol version is in the labels of link_keys.cpp and
/// beacon.cpp.
enum class FrameType : std::uint8_t {
  // Frozen: every protocol version has these types and their header; see update/frozen_link.h.
  kUpdateAdvert = 0x01,  // Broadcast.
  kUpdateHello = 0x10,
  kUpdateReply = 0x11,
  kUpdateSealed = 0x12,
  // Built and consumed by the radio; see platform/radio.h.
  kLinkAck = 0xE0,
  kPhaseAck = 0xE1,
  kLinkBusy = 0xE2,
  kStrobe = 0xE3,
  kBroadcastStrobe = 0xE4,
  kPreamble = 0xE5,
  // Broadcast.
  kBeacon = 0xE8,          // State summary and route advert, MACed under the epoch key.
  kKeyOffer = 0xE9,        // Key wraps for several neighbours.
  kOrderBroadcast = 0xEA,  // One chunk of an order.
  kWake = 0xEB,            // The token that wakes the mesh for an order.
  // Neighbour handshake.
  kHello = 0xEC,
  kHelloReply = 0xED,
  kHelloConfirm = 0xEE,
  // Encrypted under the pairwise key alone, so they work across any number of epochs.
  kStatus = 0xF0,
  kOrderRequest = 0xF1,
  kOrderChunk = 0xF3,
  kConfirmation = 0xF5,
  kUpdate = 0xF7,
  // Encrypted under the pairwise key mixed with the epoch key.
  kPacket = 0xF8,
  kReceipts = 0xF9,
  kRouteUpdate = 0xFA,
  kRouteRequest = 0xFB,
};

/// Returns the name used in reports, or "unknown".
std::string_view get_frame_type_name(FrameType type);

constexpr bool is_broadcast(FrameType type) {
  return (type >= FrameType::kBeacon && type <= FrameType::kWake) ||
         type == FrameType::kUpdateAdvert;
}
constexpr bool is_frozen(FrameType type) {
  return type == FrameType::kUpdateAdvert ||
         (type >= FrameType::kUpdateHello && type <= FrameType::kUpdateSealed);
}
constexpr bool is_handshake(FrameType type) {
  return type >= FrameType::kHello && type <= FrameType::kHelloConfirm;
}
constexpr bool uses_control_key(FrameType type) {
  return (type >= FrameType::kStatus && type <= FrameType::kConfirmation) ||
         type == FrameType::kUpdate;
}
constexpr bool uses_traffic_key(FrameType type) {
  return type >= FrameType::kPacket && type <= FrameType::kRouteRequest;
}

/// The first 2 bytes of a KeyCommitment, big-endian.
enum class KeyId : std::uint16_t {};
/// Shown by a node that has no key for its state.
inline constexpr KeyId kNoKeyId{0};

constexpr KeyId get_key_id(const KeyCommitment& commitment) {
  return static_cast<KeyId>(commitment[0] << 8U | commitment[1]);
}

using FrameBuffer = ByteBuffer<kMaxFrameBytes>;

struct FrameHeader {
  FrameType type{};
  NodeId source{};
  NodeId destination{};  // kNoNode in a broadcast, which omits the field.
  KeyId key_id{};
};

/// A parsed frame. Nothing in it is authenticated.
struct Frame {
  FrameHeader header;
  ByteView body;   // Everything after the header.
  ByteView bytes;  // The whole frame.
};

/// Returns nullopt for a truncated or oversized frame, an unknown type and the radio's own types.
[[nodiscard]] std::optional<Frame> parse_frame(ByteView bytes);

FrameBuffer encode_frame_header(const FrameHeader& header);

}  // namespace fieldmesh
