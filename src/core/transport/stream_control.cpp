#include "core/transport/stream_control.h"

#include "core/transport/field_codec.h"

namespace fieldmesh {
namespace {

constexpr std::uint8_t kHasStatus = 0x01;
constexpr std::uint8_t kHasClosedEnd = 0x02;
constexpr std::uint8_t kHasRequest = 0x04;
constexpr std::uint8_t kHasAnchor = 0x08;
constexpr std::uint8_t kAcceptsReceipt = 0x10;
constexpr std::uint8_t kIsUnordered = 0x20;
constexpr std::uint8_t kHasCloseId = 0x40;

}  // namespace

MessageState StreamBounds::get_message_state(SequenceNumber sequence) const {
  if (sequence < begin) return MessageState::kFailed;
  return sequence < ordered_end ? MessageState::kAcknowledged : MessageState::kUnordered;
}

ByteBuffer<8> encode_stream_bounds(StreamBounds bounds) {
  ByteBuffer<8> bytes;
  Writer(bytes).write_u32(to_underlying(bounds.begin)).write_u32(to_underlying(bounds.ordered_end));
  return bytes;
}

StreamBounds read_stream_bounds(Reader& reader) {
  return {SequenceNumber{reader.read_u32()}, SequenceNumber{reader.read_u32()}};
}

MessageState StreamStatus::get_message_state(MessageId id) const {
  const auto is_before = [id](MessageId end) { return id.stream == end.stream && id < end; };
  if (is_before(position)) return open_bounds.get_message_state(id.sequence);
  if (closed_end && is_before(*closed_end)) return closed_bounds.get_message_state(id.sequence);
  return MessageState::kQueued;
}

Payload encode_stream_control(const StreamControl& control) {
  Payload bytes;
  Writer writer(bytes);
  writer.write_u8(control.accepts_receipt ? kAcceptsReceipt : 0);
  std::uint8_t& flags = bytes[0];
  if (const auto& status = control.status) {
    flags |= kHasStatus;
    writer.write_bytes(encode_message_id(status->position))
        .write_u32(status->echo)
        .write_bytes(encode_instant(status->time))
        .write_bytes(encode_stream_bounds(status->open_bounds));
    if (status->closed_end) {
      flags |= kHasClosedEnd;
      writer.write_bytes(encode_message_id(*status->closed_end))
          .write_bytes(encode_stream_bounds(status->closed_bounds));
    }
  }
  if (const auto& request = control.request) {
    flags |= kHasRequest;
    if (request->is_unordered) flags |= kIsUnordered;
    writer.write_bytes(encode_message_id(request->first))
        .write_bytes(encode_message_id(request->expected_position));
    if (request->anchor) {
      flags |= kHasAnchor;
      writer.write_u64(to_underlying(*request->anchor));
    }
  }
  if (control.close_id) {
    flags |= kHasCloseId;
    writer.write_bytes(encode_message_id(*control.close_id));
  }
  return bytes;
}

std::optional<StreamControl> parse_stream_control(ByteView bytes) {
  Reader reader(bytes);
  const std::uint8_t flags = reader.read_u8();
  StreamControl control{.accepts_receipt = (flags & kAcceptsReceipt) != 0};
  if (flags & kHasStatus) {
    control.status = StreamStatus{read_message_id(reader), reader.read_u32(), read_instant(reader)};
    control.status->open_bounds = read_stream_bounds(reader);
    if (flags & kHasClosedEnd) {
      control.status->closed_end = read_message_id(reader);
      control.status->closed_bounds = read_stream_bounds(reader);
    }
  }
  if (flags & kHasRequest) {
    control.request = StreamRequest{read_message_id(reader), read_message_id(reader)};
    control.request->is_unordered = (flags & kIsUnordered) != 0;
    if (flags & kHasAnchor) control.request->anchor = StreamId{reader.read_u64()};
  }
  if (flags & kHasCloseId) control.close_id = read_message_id(reader);
  if (!reader.is_complete()) return std::nullopt;
  return control;
}

}  // namespace fieldmesh
