#include "core/epoch/order_messages.h"

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

static_assert(sizeof(OrderId) + 2 + kMaxOrderChunkBytes <= kMaxLinkPayloadBytes);

void write_position(LinkPayload& payload, const ExpectedChunk& position) {
  Writer(payload)
      .write_bytes(position.order_id)
      .write_u16(static_cast<std::uint16_t>(position.chunk_index));
}

ExpectedChunk read_position(Reader& reader) {
  return {reader.read_array<OrderId>(), reader.read_u16()};
}

}  // namespace

FrameBuffer encode_order_broadcast(NodeId source, const OrderBroadcast& broadcast) {
  FrameBuffer frame = encode_frame_header({FrameType::kOrderBroadcast, source, kNoNode, kNoKeyId});
  Writer writer(frame);
  writer.write_u8(broadcast.previous_order_id ? 1 : 0);
  if (broadcast.previous_order_id) writer.write_bytes(*broadcast.previous_order_id);
  writer.write_bytes(encode_order_chunk_message(broadcast.message));
  return frame;
}

LinkPayload encode_order_request(const OrderRequest& request) {
  LinkPayload payload;
  Writer(payload).write_u16(request.inventory_offset);
  if (request.position) write_position(payload, *request.position);
  return payload;
}

LinkPayload encode_order_inventory(const OrderInventory& inventory) {
  LinkPayload payload;
  Writer(payload).write_u16(inventory.offset);
  for (const OrderId& id : inventory.order_ids) Writer(payload).write_bytes(id);
  return payload;
}

LinkPayload encode_order_chunk_message(const OrderChunkMessage& message) {
  LinkPayload payload;
  write_position(payload, message.position);
  Writer(payload).write_bytes(message.chunk);
  return payload;
}

std::optional<OrderId> parse_order_notice(ByteView payload) {
  Reader reader(payload);
  const auto order_id = reader.read_array<OrderId>();
  if (!reader.is_complete()) return std::nullopt;
  return order_id;
}

std::optional<OrderBroadcast> parse_order_broadcast(const Frame& frame) {
  Reader reader(frame.body);
  std::optional<OrderId> previous_order_id;
  if ((reader.read_u8() & 1U) != 0) previous_order_id = reader.read_array<OrderId>();
  const auto message = parse_order_chunk_message(reader.read_remaining());
  if (!reader.is_valid() || !message || message->chunk.size() > kMaxOrderChunkBytes) {
    return std::nullopt;
  }
  return OrderBroadcast{*message, previous_order_id};
}

std::optional<OrderRequest> parse_order_request(ByteView payload) {
  Reader reader(payload);
  OrderRequest request{.inventory_offset = reader.read_u16()};
  if (reader.get_remaining_size() > 0) request.position = read_position(reader);
  if (!reader.is_complete()) return std::nullopt;
  return request;
}

std::optional<OrderInventory> parse_order_inventory(ByteView payload) {
  Reader reader(payload);
  OrderInventory inventory{.offset = reader.read_u16()};
  while (reader.get_remaining_size() > 0 && !inventory.order_ids.full()) {
    inventory.order_ids.push_back(reader.read_array<OrderId>());
  }
  if (!reader.is_complete()) return std::nullopt;
  return inventory;
}

std::optional<OrderChunkMessage> parse_order_chunk_message(ByteView payload) {
  Reader reader(payload);
  const OrderChunkMessage message{read_position(reader), reader.read_remaining()};
  if (!reader.is_valid()) return std::nullopt;
  return message;
}

}  // namespace fieldmesh
