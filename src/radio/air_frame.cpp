#include "radio/air_frame.h"

#include "core/wire/codec.h"

namespace fieldmesh::radio {
namespace {

// The flags byte of a call.
constexpr unsigned kChannelMask = 0x0F;
constexpr unsigned kFrameCountShift = 4;
constexpr unsigned kFrameCountMask = 0x07;
constexpr unsigned kBulkFlag = 0x80;
static_assert(kChannelCount == kChannelMask + 1 && kMaxBurstFrameCount <= kFrameCountMask);

FrameKind read_fields(AirFrame& frame) {
  Reader reader(frame.bytes);
  switch (FrameType{reader.read_u8()}) {
    case FrameType::kLinkAck:
    case FrameType::kLinkAckSampled:
    case FrameType::kLinkBusy:
      reader.read_u16();
      return reader.is_complete() ? FrameKind::kAnswer : FrameKind::kBroadcast;
    case FrameType::kCall: {
      frame.destination = reader.read_node_id();
      const unsigned flags = reader.read_u8();
      reader.read_u8();
      frame.data_channel = flags & kChannelMask;
      frame.frame_count = flags >> kFrameCountShift & kFrameCountMask;
      frame.is_bulk = (flags & kBulkFlag) != 0;
      return reader.is_complete() && frame.frame_count <= kMaxBurstFrameCount
                 ? FrameKind::kCall
                 : FrameKind::kBroadcast;
    }
    case FrameType::kAnnouncement:
      frame.data_channel = reader.read_u8() & kChannelMask;
      frame.countdown = Duration{reader.read_u24()};
      return reader.is_complete() ? FrameKind::kAnnouncement : FrameKind::kBroadcast;
    default:
      if (const auto parsed = parse_frame(frame.bytes)) {
        frame.destination = parsed->header.destination;
      }
      return frame.destination == kNoNode ? FrameKind::kBroadcast : FrameKind::kUnicast;
  }
}

}  // namespace

AirFrame parse_air_frame(ByteView bytes) {
  AirFrame frame{.bytes = bytes};
  if (bytes.size() >= sizeof frame.token) {
    frame.token = Reader(bytes.last(sizeof frame.token)).read_u16();
  }
  frame.kind = read_fields(frame);
  return frame;
}

ShortFrame encode_answer(FrameType type, std::uint16_t token) {
  ShortFrame frame;
  Writer(frame).write_u8(to_underlying(type)).write_u16(token);
  return frame;
}

ShortFrame encode_call(const TransmitRequest& request, std::size_t frame_count,
                       std::uint8_t nonce) {
  const auto flags = static_cast<std::uint8_t>(request.channel | frame_count << kFrameCountShift |
                                               (request.is_bulk ? kBulkFlag : 0U));
  ShortFrame frame;
  Writer(frame)
      .write_u8(to_underlying(FrameType::kCall))
      .write_node_id(request.destination)
      .write_u8(flags)
      .write_u8(nonce);
  return frame;
}

ShortFrame encode_announcement(std::uint8_t data_channel, Duration countdown) {
  ShortFrame frame;
  Writer(frame)
      .write_u8(to_underlying(FrameType::kAnnouncement))
      .write_u8(data_channel)
      .write_u24(static_cast<std::uint32_t>(countdown.count()));
  return frame;
}

}  // namespace fieldmesh::radio
