// The frames that a radio builds itself, and what a radio reads from any frame.
#pragma once

#include "core/platform/radio.h"

namespace fieldmesh::radio {

/// Size on the air, with the checksum.
inline constexpr std::size_t kAnnouncementBytes = 7;

using ShortFrame = ByteBuffer<kCallBytes - kChecksumBytes>;

enum class FrameKind : std::uint8_t { kBroadcast, kUnicast, kAnswer, kCall, kAnnouncement };

struct AirFrame {
  ByteView bytes;        // Without the checksum.
  Duration countdown{};  // kAnnouncement: from its end to the start of the announced frame.
  NodeId destination{};  // kUnicast and kCall.
  /// The last 2 bytes. An answer repeats the token of the call or frame that it answers.
  std::uint16_t token = 0;
  FrameKind kind = FrameKind::kBroadcast;
  std::uint8_t data_channel = 0;  // kCall and kAnnouncement.
  std::uint8_t frame_count = 0;   // kCall and kAnnouncement.
  Flow flow = kControlFlow;       // kCall.

  FrameType get_type() const { return FrameType{bytes[0]}; }
};

/// `bytes` is not empty. Bytes without a valid header are a kBroadcast.
AirFrame parse_air_frame(ByteView bytes);

/// `type` is kLinkAck, kLinkAckSampled or kLinkBusy.
ShortFrame encode_answer(FrameType type, std::uint16_t token);
/// `nonce` makes the token differ between callers of one destination.
ShortFrame encode_call(const TransmitRequest& request, std::size_t frame_count, std::uint8_t nonce);
ShortFrame encode_announcement(std::uint8_t data_channel, Duration countdown,
                               std::size_t frame_count = 1);

}  // namespace fieldmesh::radio
