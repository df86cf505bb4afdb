#include "core/mac/air_frame.h"

#include "core/wire/codec.h"

namespace fieldmesh::mac {
namespace {

// The last 2 bytes of a strobe hold, from the top: frame count - 1, channel, flow and nonce.
constexpr unsigned kFrameCountShift = 13;
constexpr unsigned kChannelShift = 9;
constexpr unsigned kFlowShift = 4;
constexpr unsigned kShortGapFlag = 0x80;
constexpr unsigned kJammedFlag = 0x40;
static_assert(kMaxBurstFrameCount == 4 && kMaxUnicastFrameCount == 8 && kChannelCount == 16 &&
              kFlowCount == 32);

FrameKind read_fields(AirFrame& frame) {
  Reader reader(frame.bytes);
  switch (FrameType{reader.read_u8()}) {
    case FrameType::kPhaseAck:
      frame.countdown = Duration{reader.read_u16()};
      frame.load = {.level = reader.read_u8(), .drain_cost = reader.read_u8()};
      [[fallthrough]];
    case FrameType::kLinkAck:
    case FrameType::kLinkBusy:
      reader.read_u16();
      return reader.is_complete() ? FrameKind::kAnswer : FrameKind::kBroadcast;
    case FrameType::kStrobe: {
      frame.destination = reader.read_node_id();
      const unsigned fields = reader.read_u16();
      frame.frame_count = static_cast<std::uint8_t>((fields >> kFrameCountShift) + 1);
      frame.data_channel = (fields >> kChannelShift) % kChannelCount;
      frame.flow = static_cast<Flow>((fields >> kFlowShift) % kFlowCount);
      return reader.is_complete() ? FrameKind::kStrobe : FrameKind::kBroadcast;
    }
    case FrameType::kBroadcastStrobe: {
      const unsigned fields = reader.read_u8();
      frame.frame_count =
          static_cast<std::uint8_t>(fields / kChannelCount % kMaxBurstFrameCount + 1);
      frame.data_channel = fields % kChannelCount;
      frame.has_short_gap = fields >= kShortGapFlag;
      frame.is_sender_jammed = (fields & kJammedFlag) != 0;
      frame.countdown = Duration{reader.read_u24()};
      const bool is_strobe = reader.is_valid() && frame.bytes.size() <= ShortFrame::capacity();
      return is_strobe ? FrameKind::kBroadcastStrobe : FrameKind::kBroadcast;
    }
    case FrameType::kPreamble:
      return FrameKind::kPreamble;
    default:
      if (const auto parsed = parse_frame(frame.bytes)) {
        frame.destination = parsed->header.destination;
      }
      return frame.destination == kNoNode ? FrameKind::kBroadcast : FrameKind::kUnicast;
  }
}

}  // namespace

std::uint16_t read_token(ByteView bytes) {
  return bytes.size() < sizeof(std::uint16_t)
             ? 0
             : Reader(bytes.last(sizeof(std::uint16_t))).read_u16();
}

AirFrame parse_air_frame(ByteView bytes) {
  AirFrame frame{.bytes = bytes, .token = read_token(bytes)};
  frame.kind = read_fields(frame);
  return frame;
}

ShortFrame encode_answer(FrameType type, std::uint16_t token) {
  ShortFrame frame;
  Writer(frame).write_u8(to_underlying(type)).write_u16(token);
  return frame;
}

ShortFrame encode_phase_ack(Duration countdown, LoadReport load, std::uint16_t token) {
  ShortFrame frame;
  Writer(frame)
      .write_u8(to_underlying(FrameType::kPhaseAck))
      .write_u16(static_cast<std::uint16_t>(countdown.count()))
      .write_u8(load.level)
      .write_u8(load.drain_cost)
      .write_u16(token);
  return frame;
}

ByteView get_preamble(std::size_t air_bytes) {
  static constexpr Bytes<kMaxFrameBytes> kPreamble{to_underlying(FrameType::kPreamble)};
  return ByteView(kPreamble).first(std::clamp(air_bytes, kChecksumBytes + 1, kMaxAirFrameBytes) -
                                   kChecksumBytes);
}

ShortFrame encode_strobe(const TransmitRequest& request, std::size_t frame_count,
                         std::uint8_t nonce, std::optional<std::uint8_t> data_channel) {
  const auto fields =
      static_cast<std::uint16_t>((frame_count - 1) << kFrameCountShift |
                                 unsigned{data_channel.value_or(request.channel)} << kChannelShift |
                                 unsigned{to_underlying(request.flow)} % kFlowCount << kFlowShift |
                                 nonce % (1U << kFlowShift));
  ShortFrame frame;
  Writer(frame)
      .write_u8(to_underlying(FrameType::kStrobe))
      .write_node_id(request.destination)
      .write_u16(fields);
  return frame;
}

ShortFrame encode_broadcast_strobe(std::uint8_t data_channel, Duration countdown,
                                   std::size_t frame_count, bool has_short_gap,
                                   bool is_sender_jammed) {
  ShortFrame frame;
  Writer(frame)
      .write_u8(to_underlying(FrameType::kBroadcastStrobe))
      .write_u8(static_cast<std::uint8_t>((frame_count - 1) * kChannelCount + data_channel +
                                          (has_short_gap ? kShortGapFlag : 0) +
                                          (is_sender_jammed ? kJammedFlag : 0)))
      .write_u24(static_cast<std::uint32_t>(countdown.count()));
  return frame;
}

}  // namespace fieldmesh::mac
