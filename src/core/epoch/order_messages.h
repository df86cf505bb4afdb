// The two messages with which orders travel: a chunk, and a request for the chunks that a node
// lacks.
#pragma once

#include "core/epoch/revocation_log.h"
#include "core/link/link_keys.h"

namespace fieldmesh {

/// The payload of kOrderChunk, and the body of kOrderBroadcast.
struct OrderChunkMessage {
  /// Counts this order if the chunk is its last, and in a stream all that follow. It only selects
  /// timeouts and sources.
  Epoch sender_epoch{};
  ExpectedChunk position;
  /// Empty in an advert, which shows the next chunk that its sender expects (order_stream.h).
  ByteView chunk;
  /// The consecutive relays, up to the sender, that had not verified this head.
  std::uint8_t unverified_hop_count = 0;
  /// The chunk belongs to a stream.
  bool is_streamed = false;
};

/// A Bloom filter of order ids. Another salt gives other false positives.
class OrderFilter {
 public:
  using Bits = ByteBuffer<200>;

  /// An empty filter with room for `order_count` ids.
  OrderFilter(std::uint8_t salt, std::size_t order_count);
  /// `bits` is not empty.
  OrderFilter(std::uint8_t salt, ByteView bits) : salt_(salt), bits_(bits) {}

  void insert_id(const OrderId& id);
  bool may_contain_id(const OrderId& id) const;
  std::uint8_t get_salt() const { return salt_; }
  ByteView get_bits() const { return bits_; }

 private:
  std::array<std::size_t, 2> get_bit_indexes(const OrderId& id) const;

  std::uint8_t salt_;
  Bits bits_;
};

/// The payload of kOrderRequest. It describes all that the requester has, so any neighbour can
/// answer it and none keeps state.
struct OrderRequest {
  /// The next chunk of a partly received order.
  std::optional<ExpectedChunk> position;
  /// The last order of this source that has proved useless, or all zero. The answer continues with
  /// the one before it in the source's log, and wraps around to the newest.
  OrderId cursor{};
  OrderFilter known_orders{0, std::size_t{0}};
};

LinkPayload encode_order_chunk_message(const OrderChunkMessage& message);
FrameBuffer encode_order_broadcast(NodeId source, const OrderChunkMessage& message);
LinkPayload encode_order_request(const OrderRequest& request);

[[nodiscard]] std::optional<OrderChunkMessage> parse_order_chunk_message(ByteView payload);
[[nodiscard]] std::optional<OrderRequest> parse_order_request(ByteView payload);

}  // namespace fieldmesh
