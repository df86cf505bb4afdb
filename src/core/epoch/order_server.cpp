#include "core/epoch/order_server.h"

namespace fieldmesh {

void OrderServer::handle_request(const AuthenticatedFrame& frame) {
  const auto request = parse_order_request(frame.payload);
  if (!request) return environment_.count_drop(DropReason::kMalformed);
  auto* earlier = std::ranges::find(pending_, frame.sender.id, &PendingRequest::requester);
  if (earlier != pending_.end()) pending_.erase(earlier);
  if (pending_.full()) return environment_.count_drop(DropReason::kQueueFull);
  pending_.push_back({frame.sender.id, *request});
}

void OrderServer::transmit_next(Instant /*now*/) {
  const auto [requester, request] = pending_[0];
  pending_.erase(pending_.begin());
  Neighbor* neighbor = links_.neighbors.find_session(requester);
  if (neighbor == nullptr) return;
  if (request.chunks.empty()) {
    return links_.send_frame(*neighbor, FrameType::kOrderInventory,
                             encode_order_inventory(build_inventory(request.inventory_offset)));
  }
  Burst frames;
  for (const ExpectedChunk& position : request.chunks) {
    const auto order_index = revocations_.find_order(position.order_id);
    if (!order_index) continue;
    if (const auto chunk = revocations_.read_chunk(*order_index, position.chunk_index)) {
      frames.push_back(links_.cipher.seal_frame(*neighbor, FrameType::kOrderChunk,
                                                encode_order_chunk_message({position, *chunk})));
    }
  }
  if (!frames.empty()) links_.transmitter.send_unicast(*neighbor, frames, TrafficClass::kControl);
}

OrderInventory OrderServer::build_inventory(std::uint16_t offset) const {
  OrderInventory inventory{.offset = offset};
  const std::size_t order_count = revocations_.get_order_count();
  for (std::size_t age = offset; age < order_count && !inventory.order_ids.full(); ++age) {
    inventory.order_ids.push_back(revocations_.get_order_id(order_count - 1 - age));
  }
  return inventory;
}

}  // namespace fieldmesh
