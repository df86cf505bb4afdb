// The frames that the MAC builds itself, and what it reads from any frame.
#pragma once

#include "core/platform/radio.h"

namespace fieldmesh::mac {

/// Size on the air, with the checksum.
inline constexpr std::size_t kBroadcastStrobeBytes = 7;

using ShortFrame = ByteBuffer<kStrobeBytes - kChecksumBytes>;

enum class FrameKind : std::uint8_t { kBroadcast, kUnicast, kAnswer, kStrobe, kBroadcastStrobe };

struct AirFrame {
  ByteView bytes;        // Without the checksum.
  Duration countdown{};  // kBroadcastStrobe: from its end to the start of the announced frame.
  NodeId destination{};  // kUnicast and kStrobe.
  /// The last 2 bytes. An answer repeats the token of the strobe or frame that it answers.
  std::uint16_t token = 0;
  FrameKind kind = FrameKind::kBroadcast;
  std::uint8_t data_channel = 0;  // kStrobe and kBroadcastStrobe.
  std::uint8_t frame_count = 0;   // kStrobe and kBroadcastStrobe.
  Flow flow = kControlFlow;       // kStrobe.

  FrameType get_type() const { return FrameType{bytes[0]}; }
};

/// See AirFrame::token.
std::uint16_t read_token(ByteView bytes);
/// `bytes` is not empty. Bytes without a valid header are a kBroadcast.
AirFrame parse_air_frame(ByteView bytes);

/// `type` is kLinkAck, kLinkAckSampled or kLinkBusy.
ShortFrame encode_answer(FrameType type, std::uint16_t token);
/// `nonce` makes the token differ between senders to one destination.
ShortFrame encode_strobe(const TransmitRequest& request, std::size_t frame_count,
                         std::uint8_t nonce);
ShortFrame encode_broadcast_strobe(std::uint8_t data_channel, Duration countdown,
                                   std::size_t frame_count = 1);

}  // namespace fieldmesh::mac
