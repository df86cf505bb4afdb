// The payloads with which a node fetches orders that it lacks from a neighbour.
#pragma once

#include "core/epoch/revocation_log.h"
#include "core/link/link_keys.h"

namespace fieldmesh {

inline constexpr std::size_t kInventoryPageSize = 24;

/// As a request's chunk index: the head of the order that the receiver got after the named one.
inline constexpr std::size_t kNextOrderIndex = UINT16_MAX;

/// Asks for the chunks from `position` on or, without one, for the inventory page at
/// `inventory_offset`.
struct OrderRequest {
  std::uint16_t inventory_offset = 0;
  std::optional<ExpectedChunk> position;
};

/// Order ids, newest first. A page that is not full is the last.
struct OrderInventory {
  std::uint16_t offset = 0;
  StaticVector<OrderId, kInventoryPageSize> order_ids;
};

struct OrderChunkMessage {
  ExpectedChunk position;
  ByteView chunk;
};

/// The body of kOrderBroadcast.
struct OrderBroadcast {
  OrderChunkMessage message;
  /// With a head: the order before it in the sender's log, if any.
  std::optional<OrderId> previous_order_id;
};

FrameBuffer encode_order_broadcast(NodeId source, const OrderBroadcast& broadcast);
LinkPayload encode_order_request(const OrderRequest& request);
LinkPayload encode_order_inventory(const OrderInventory& inventory);
LinkPayload encode_order_chunk_message(const OrderChunkMessage& message);

/// The payload of kOrderNotice is an order id.
[[nodiscard]] std::optional<OrderId> parse_order_notice(ByteView payload);
[[nodiscard]] std::optional<OrderBroadcast> parse_order_broadcast(const Frame& frame);
[[nodiscard]] std::optional<OrderRequest> parse_order_request(ByteView payload);
[[nodiscard]] std::optional<OrderInventory> parse_order_inventory(ByteView payload);
[[nodiscard]] std::optional<OrderChunkMessage> parse_order_chunk_message(ByteView payload);

}  // namespace fieldmesh
