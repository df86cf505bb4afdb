#include "core/epoch/order_messages.h"

#include "core/base/mix_bits.h"
#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

/// Epoch 3, order id, chunk index 1, unverified hop count 1.
static_assert(3 + sizeof(OrderId) + 2 + kMaxOrderChunkBytes <= kMaxLinkPayloadBytes);
static_assert(OrderLayout(OrderLayout::kMaxWordCount, OrderLayout::kMaxHeaderBytes)
                  .get_chunk_count() <= UINT8_MAX);
/// Order id, chunk index 1, cursor, salt 1.
static_assert(2 * sizeof(OrderId) + 2 + OrderFilter::Bits::capacity() <= kMaxLinkPayloadBytes);
/// 1 false positive in 270, until the filter reaches its largest size at 46 orders.
constexpr std::size_t kFilterBytesPerOrder = 4;
constexpr std::size_t kMinFilterBytes = 16;
/// It shares a byte with the unverified hop count.
constexpr std::uint8_t kStreamedFlag = 0x80;

void write_position(Writer<kMaxLinkPayloadBytes>& writer, const ExpectedChunk& position) {
  writer.write_bytes(position.order_id).write_u8(static_cast<std::uint8_t>(position.chunk_index));
}

ExpectedChunk read_position(Reader& reader) {
  return {reader.read_array<OrderId>(), reader.read_u8()};
}

}  // namespace

OrderFilter::OrderFilter(std::uint8_t salt, std::size_t order_count) : salt_(salt) {
  const std::size_t size = kMinFilterBytes + order_count * kFilterBytesPerOrder;
  while (bits_.size() < size && !bits_.full()) bits_.push_back(0);
}

void OrderFilter::insert_id(const OrderId& id) {
  for (const std::size_t index : get_bit_indexes(id)) {
    bits_[index / 8] |= static_cast<std::uint8_t>(1U << index % 8);
  }
}

bool OrderFilter::may_contain_id(const OrderId& id) const {
  return std::ranges::all_of(get_bit_indexes(id), [this](std::size_t index) {
    return (bits_[index / 8] >> index % 8 & 1U) != 0;
  });
}

std::array<std::size_t, 2> OrderFilter::get_bit_indexes(const OrderId& id) const {
  const std::uint64_t hash = mix_bits(Reader(id).read_u64() + salt_);
  const std::size_t bit_count = 8 * bits_.size();
  return {static_cast<std::uint32_t>(hash) % bit_count,
          static_cast<std::uint32_t>(hash >> 32U) % bit_count};
}

LinkPayload encode_order_chunk_message(const OrderChunkMessage& message) {
  LinkPayload payload;
  Writer writer(payload);
  writer.write_u24(to_underlying(message.sender_epoch));
  write_position(writer, message.position);
  const auto hop_count = std::min<std::uint8_t>(message.unverified_hop_count, kStreamedFlag - 1);
  writer.write_u8(message.is_streamed ? hop_count | kStreamedFlag : hop_count)
      .write_bytes(message.chunk);
  return payload;
}

FrameBuffer encode_order_broadcast(NodeId source, const OrderChunkMessage& message) {
  FrameBuffer frame = encode_frame_header({FrameType::kOrderBroadcast, source, kNoNode, kNoKeyId});
  Writer(frame).write_bytes(encode_order_chunk_message(message));
  return frame;
}

LinkPayload encode_order_request(const OrderRequest& request) {
  LinkPayload payload;
  Writer writer(payload);
  // A partly received order has its head, so chunk index 0 stands for none.
  write_position(writer, request.position.value_or(ExpectedChunk{}));
  writer.write_bytes(request.cursor)
      .write_u8(request.known_orders.get_salt())
      .write_bytes(request.known_orders.get_bits());
  return payload;
}

std::optional<OrderChunkMessage> parse_order_chunk_message(ByteView payload) {
  Reader reader(payload);
  OrderChunkMessage message{Epoch{reader.read_u24()}, read_position(reader)};
  const std::uint8_t flags = reader.read_u8();
  message.unverified_hop_count = flags % kStreamedFlag;
  message.is_streamed = flags >= kStreamedFlag;
  message.chunk = reader.read_remaining();
  if (!reader.is_valid() || message.chunk.size() > kMaxOrderChunkBytes) return std::nullopt;
  return message;
}

std::optional<OrderRequest> parse_order_request(ByteView payload) {
  Reader reader(payload);
  const ExpectedChunk position = read_position(reader);
  const auto cursor = reader.read_array<OrderId>();
  const std::uint8_t salt = reader.read_u8();
  const ByteView bits = reader.read_remaining();
  if (!reader.is_valid() || bits.empty() || bits.size() > OrderFilter::Bits::capacity()) {
    return std::nullopt;
  }
  return OrderRequest{position.chunk_index > 0 ? std::optional(position) : std::nullopt, cursor,
                      OrderFilter(salt, bits)};
}

}  // namespace fieldmesh
