#include "core/epoch/order_server.h"

namespace fieldmesh {
namespace {

/// After this many consecutive failures on a link, the requester has to repeat its request.
constexpr unsigned kMaxFailureCount = 3;

}  // namespace

void OrderServer::handle_request(const AuthenticatedFrame& frame) {
  const auto request = parse_order_request(frame.payload);
  if (!request) return environment_.count_drop(DropReason::kMalformed);
  requests_[frame.sender.index] = *request;
  pending_.insert(frame.sender.index);
  due_.insert(frame.sender.index);
}

void OrderServer::transmit_next(Instant /*now*/) {
  last_served_ = due_.get_successor(last_served_);
  due_.erase(last_served_);
  Neighbor& requester = links_.neighbors[last_served_];
  if (!requester.has_session() || answer_request(requester, requests_[last_served_])) {
    pending_.erase(last_served_);
  }
}

void OrderServer::handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) {
  if (neighbor == nullptr || result.acknowledged_count > 0 ||
      neighbor->quality.get_failure_count() >= kMaxFailureCount) {
    return;
  }
  pending_.insert(neighbor->index);
  due_.insert(neighbor->index);
}

bool OrderServer::answer_request(Neighbor& requester, const OrderRequest& request) {
  const RevocationLog& revocations = keeper_.get_revocations();
  const auto order_index =
      request.position ? revocations.find_readable_order(request.position->order_id) : std::nullopt;
  if (!order_index) {
    send_inventory(requester, request.position ? 0 : request.inventory_offset);
    return true;
  }
  const bool is_stored = *order_index < revocations.get_order_count();
  if (request.position->chunk_index != kNextOrderIndex) {
    if (send_chunks(requester, *order_index, request.position->chunk_index)) return true;
    if (is_stored) keeper_.check_stored_orders();
    return is_stored;
  }
  if (*order_index + 1 < revocations.get_readable_order_count()) {
    return send_chunks(requester, *order_index + 1, 0);
  }
  if (!is_stored || !links_.keys.has_key()) return false;
  reconciler_.schedule_status(requester.index);
  return true;
}

bool OrderServer::send_chunks(Neighbor& requester, std::size_t order_index,
                              std::size_t chunk_index) {
  const RevocationLog& revocations = keeper_.get_revocations();
  Burst frames;
  for (ExpectedChunk position{revocations.get_order_id(order_index), chunk_index}; !frames.full();
       ++position.chunk_index) {
    const auto chunk = revocations.read_chunk(order_index, position.chunk_index);
    if (!chunk) break;
    frames.push_back(links_.cipher.seal_frame(requester, FrameType::kOrderChunk,
                                              encode_order_chunk_message({position, *chunk})));
  }
  if (frames.empty()) return false;
  links_.transmitter.stay_awake_for_exchange();
  links_.transmitter.send_unicast(requester, frames, TrafficClass::kControl);
  return true;
}

void OrderServer::send_inventory(Neighbor& requester, std::uint16_t offset) {
  const RevocationLog& revocations = keeper_.get_revocations();
  OrderInventory inventory{.offset = offset};
  const std::size_t order_count = revocations.get_readable_order_count();
  for (std::size_t age = offset; age < order_count && !inventory.order_ids.full(); ++age) {
    inventory.order_ids.push_back(revocations.get_order_id(order_count - 1 - age));
  }
  links_.transmitter.stay_awake_for_exchange();
  links_.send_frame(requester, FrameType::kOrderInventory, encode_order_inventory(inventory));
}

}  // namespace fieldmesh
