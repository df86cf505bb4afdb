#pragma once

#include "core/platform/radio.h"
#include "core/wire/codec.h"
#include "radio/link_table.h"

namespace fieldmesh::radio {

inline constexpr std::uint8_t kDataChannel = 7;
/// 1,024 ticks of the sleep timer.
inline constexpr Duration kSampleInterval = 31'250us;
inline constexpr Duration kSampleWindow = 470us;

constexpr NodeId get_address(NodeIndex node) { return NodeId{node + 1}; }

/// Returns a frame of `size` bytes that has a valid header and ends with `sequence`.
inline FrameBuffer make_frame(NodeIndex sender, NodeId destination, std::size_t size,
                              std::uint32_t sequence = 0) {
  const FrameType type = destination == kNoNode ? FrameType::kBeacon : FrameType::kPacket;
  FrameBuffer frame = encode_frame_header({type, get_address(sender), destination});
  frame.resize(size - sizeof sequence);
  Writer(frame).write_u32(sequence);
  return frame;
}

inline std::uint32_t get_sequence(ByteView frame) {
  return Reader(frame.last(sizeof(std::uint32_t))).read_u32();
}

/// Returns a request without backoff for full frames with the sequences 0 to frame_count - 1.
inline TransmitRequest make_unicast(NodeIndex sender, NodeIndex receiver,
                                    std::uint8_t channel = kControlChannel,
                                    std::uint32_t frame_count = 1) {
  TransmitRequest request{
      .destination = get_address(receiver), .channel = channel, .backoff_slot_count = 1};
  for (std::uint32_t sequence = 0; sequence < frame_count; ++sequence) {
    request.frames.push_back(make_frame(sender, request.destination, kMaxFrameBytes, sequence));
  }
  return request;
}

/// Returns a request without backoff.
inline TransmitRequest make_broadcast(NodeIndex sender, std::uint8_t channel = kControlChannel,
                                      std::size_t size = kMaxFrameBytes) {
  TransmitRequest request{.channel = channel, .backoff_slot_count = 1};
  request.frames.push_back(make_frame(sender, kNoNode, size));
  return request;
}

inline ListenSettings make_sampling_settings(NodeIndex node, Duration phase = 0us) {
  return {.address = get_address(node),
          .continuous_until = Instant{},
          .samples = {Instant{phase}, kSampleInterval},
          .sample_window = kSampleWindow,
          .sample_extension = kSampleWindow,
          .base_interval = kSampleInterval};
}

}  // namespace fieldmesh::radio
