#pragma once

#include "core/wire/codec.h"
#include "core/wire/frame.h"
#include "radio/link_table.h"

namespace fieldmesh::radio {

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

}  // namespace fieldmesh::radio
