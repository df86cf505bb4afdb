#include "core/epoch/order_server.h"

namespace fieldmesh {

void OrderServer::handle_request(const AuthenticatedFrame& frame) {
  const auto request = parse_order_request(frame.payload);
  if (!request) return environment_.count_drop(DropReason::kMalformed);
  monitor_.report_evidence(frame.sender, Evidence::kRequest);
  requests_[frame.sender.index] = *request;
  pending_.insert(frame.sender.index);
  due_.insert(frame.sender.index);
}

Instant OrderServer::get_transmit_deadline() const {
  Instant deadline = kNever;
  for (const NeighborIndex index : due_) {
    deadline = std::min(deadline, links_.neighbors[index].quality.get_retry_time());
  }
  return deadline;
}

void OrderServer::transmit_next(Instant now) {
  last_served_ = due_.get_successor(last_served_);
  Neighbor& requester = links_.neighbors[last_served_];
  if (requester.quality.get_retry_time() > now) return;
  due_.erase(last_served_);
  if (!requester.is_alive()) return pending_.erase(last_served_);
  answer_request(requester, requests_[last_served_]);
}

void OrderServer::handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) {
  // A request that has arrived in the meantime replaces the one that was answered.
  if (neighbor == nullptr || pending_.contains(neighbor->index)) return;
  if (result.status == TransmitStatus::kSent && is_last_burst_) return;
  if (auto& position = requests_[neighbor->index].position) {
    position->chunk_index += result.acknowledged_count;
  }
  pending_.insert(neighbor->index);
  due_.insert(neighbor->index);
}

void OrderServer::answer_request(Neighbor& requester, const OrderRequest& request) {
  if (!request.position) return send_inventory(requester, request.inventory_offset);
  const RevocationLog& revocations = keeper_.get_revocations();
  auto order_index = revocations.find_readable_order(request.position->order_id);
  const std::size_t order_count = keeper_.get_served_order_count();
  if (!order_index || *order_index >= order_count) return send_inventory(requester, 0);
  std::size_t chunk_index = request.position->chunk_index;
  if (chunk_index == kNextOrderIndex) {
    ++*order_index;
    chunk_index = 0;
  }
  if (*order_index == order_count) {
    if (!links_.keys.has_key()) return;
    pending_.erase(requester.index);
    monitor_.schedule_status(requester.index);
  } else if (!send_chunks(requester, *order_index, chunk_index) &&
             *order_index < revocations.get_order_count()) {
    keeper_.check_stored_orders();
  }
}

bool OrderServer::send_chunks(Neighbor& requester, std::size_t order_index,
                              std::size_t chunk_index) {
  const RevocationLog& revocations = keeper_.get_revocations();
  ExpectedChunk position{revocations.get_order_id(order_index), chunk_index};
  requests_[requester.index].position = position;
  Burst frames;
  for (; !frames.full(); ++position.chunk_index) {
    const auto chunk = revocations.read_chunk(order_index, position.chunk_index);
    if (!chunk) break;
    frames.push_back(links_.cipher.seal_frame(requester, FrameType::kOrderChunk,
                                              encode_order_chunk_message({position, *chunk})));
  }
  if (frames.empty()) return false;
  pending_.erase(requester.index);
  is_last_burst_ = !revocations.read_chunk(order_index, position.chunk_index);
  links_.duty_cycle.stay_awake_for_exchange();
  links_.transmitter.send_unicast(requester, frames);
  return true;
}

void OrderServer::send_inventory(Neighbor& requester, std::uint16_t offset) {
  const RevocationLog& revocations = keeper_.get_revocations();
  OrderInventory inventory{.offset = offset};
  const std::size_t order_count = keeper_.get_served_order_count();
  for (std::size_t age = offset; age < order_count && !inventory.order_ids.full(); ++age) {
    inventory.order_ids.push_back(revocations.get_order_id(order_count - 1 - age));
  }
  pending_.erase(requester.index);
  is_last_burst_ = true;
  links_.duty_cycle.stay_awake_for_exchange();
  links_.send_frame(requester, FrameType::kOrderInventory, encode_order_inventory(inventory));
}

}  // namespace fieldmesh
