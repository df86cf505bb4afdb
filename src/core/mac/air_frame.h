// The frames that the MAC builds itself, and what it reads from any frame.
#pragma once

#include "core/platform/radio.h"

namespace fieldmesh::mac {

/// A broadcast strobe without a gap is padded, because the next is prepared one turnaround before
/// its end.
constexpr std::size_t get_gapless_strobe_bytes(const RadioProfile& profile) {
  return std::max(kBroadcastStrobeBytes, profile.get_air_bytes(profile.turnaround));
}

using ShortFrame = ByteBuffer<get_gapless_strobe_bytes(kGfsk2m) - kChecksumBytes>;

enum class FrameKind : std::uint8_t {
  kBroadcast,
  kUnicast,
  kAnswer,
  kStrobe,
  kBroadcastStrobe,
  kPreamble
};

struct AirFrame {
  ByteView bytes;  // Without the checksum.
  /// From its end: to the frame of a kBroadcastStrobe, or to the sample of a kPhaseAck's sender.
  Duration countdown{};
  NodeId destination{};  // kUnicast and kStrobe.
  /// The last 2 bytes. An answer repeats the token of the strobe or frame that it answers.
  std::uint16_t token = 0;
  LoadReport load;  // kPhaseAck.
  FrameKind kind = FrameKind::kBroadcast;
  std::uint8_t data_channel = 0;  // kStrobe and kBroadcastStrobe.
  std::uint8_t frame_count = 0;   // kStrobe and kBroadcastStrobe.
  bool has_short_gap = false;     // kBroadcastStrobe.
  bool is_sender_jammed = false;  // kBroadcastStrobe.
  Flow flow = kControlFlow;       // kStrobe.

  FrameType get_type() const { return FrameType{bytes[0]}; }
};

/// See AirFrame::token.
std::uint16_t read_token(ByteView bytes);
/// `bytes` is not empty. Bytes without a valid header are a kBroadcast.
AirFrame parse_air_frame(ByteView bytes);

/// `type` is kLinkAck or kLinkBusy.
ShortFrame encode_answer(FrameType type, std::uint16_t token);
ShortFrame encode_phase_ack(Duration countdown, LoadReport load, std::uint16_t token);
/// Returns padding of `air_bytes` in static storage.
ByteView get_preamble(std::size_t air_bytes);
/// `nonce` makes the token differ between senders to one destination.
ShortFrame encode_strobe(const TransmitRequest& request, std::size_t frame_count,
                         std::uint8_t nonce, std::optional<std::uint8_t> data_channel = {});
ShortFrame encode_broadcast_strobe(std::uint8_t data_channel, Duration countdown,
                                   std::size_t frame_count = 1, bool has_short_gap = false,
                                   bool is_sender_jammed = false);

}  // namespace fieldmesh::mac
