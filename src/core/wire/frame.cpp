#include "core/wire/frame.h"

#include "core/wire/codec.h"

namespace fieldmesh {

std::string_view get_frame_type_name(FrameType type) {
  switch (type) {
    case FrameType::kUpdateAdvert:
      return "update_advert";
    case FrameType::kUpdateHello:
      return "update_hello";
    case FrameType::kUpdateReply:
      return "update_reply";
    case FrameType::kUpdateSealed:
      return "update_sealed";
    case FrameType::kUpdate:
      return "update";
    case FrameType::kLinkAck:
    case FrameType::kPhaseAck:
      return "link_ack";
    case FrameType::kLinkBusy:
      return "link_busy";
    case FrameType::kStrobe:
      return "strobe";
    case FrameType::kBroadcastStrobe:
      return "broadcast_strobe";
    case FrameType::kPreamble:
      return "preamble";
    case FrameType::kBeacon:
      return "beacon";
    case FrameType::kKeyOffer:
      return "key_offer";
    case FrameType::kOrderBroadcast:
      return "order_broadcast";
    case FrameType::kWake:
      return "wake";
    case FrameType::kHello:
      return "hello";
    case FrameType::kHelloReply:
      return "hello_reply";
    case FrameType::kHelloConfirm:
      return "hello_confirm";
    case FrameType::kStatus:
      return "status";
    case FrameType::kOrderRequest:
      return "order_request";
    case FrameType::kOrderChunk:
      return "order_chunk";
    case FrameType::kConfirmation:
      return "confirmation";
    case FrameType::kPacket:
      return "packet";
    case FrameType::kReceipts:
      return "receipts";
    case FrameType::kRouteUpdate:
      return "route_update";
    case FrameType::kRouteRequest:
      return "route_request";
  }
  return "unknown";
}

std::optional<Frame> parse_frame(ByteView bytes) {
  Reader reader(bytes);
  FrameHeader header{.type = FrameType{reader.read_u8()}, .source = reader.read_node_id()};
  if (is_handshake(header.type) || uses_control_key(header.type) || uses_traffic_key(header.type) ||
      (is_frozen(header.type) && !is_broadcast(header.type))) {
    header.destination = reader.read_node_id();
  } else if (!is_broadcast(header.type)) {
    return std::nullopt;
  }
  header.key_id = KeyId{reader.read_u16()};
  if (!reader.is_valid() || header.source == kNoNode || bytes.size() > kMaxFrameBytes) {
    return std::nullopt;
  }
  return Frame{header, reader.read_remaining(), bytes};
}

FrameBuffer encode_frame_header(const FrameHeader& header) {
  FrameBuffer frame;
  Writer writer(frame);
  writer.write_u8(to_underlying(header.type)).write_node_id(header.source);
  if (!is_broadcast(header.type)) writer.write_node_id(header.destination);
  writer.write_u16(to_underlying(header.key_id));
  return frame;
}

}  // namespace fieldmesh
