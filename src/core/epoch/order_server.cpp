#include "core/epoch/order_server.h"

namespace fieldmesh {

void OrderServer::handle_request(const AuthenticatedFrame& frame) {
  const auto request = parse_order_request(frame.payload);
  if (!request) return environment_.count_drop(DropReason::kMalformed);
  const Answer& answer = answers_[frame.sender.index] = plan_answer(*request);
  pending_.insert(frame.sender.index);
  if (!answer.chunks.empty()) {
    links_.duty_cycle.record_exchange(frame.sender);
    links_.duty_cycle.stay_awake_for_exchange();
  }
  if (answer.is_unreadable) key_manager_.check_stored_orders();
}

OrderServer::Answer OrderServer::plan_answer(const OrderRequest& request) const {
  const RevocationLog& revocations = key_manager_.get_revocations();
  Answer answer;
  const ExpectedChunk partial = request.position.value_or(ExpectedChunk{});
  if (const auto index = revocations.find_readable_order(partial.order_id)) {
    add_chunks(*index, partial.chunk_index, answer);
  }
  std::size_t missing_count = 0;
  for (std::size_t index = receiver_.get_shared_order_count(); index-- > 0;) {
    const OrderId id = revocations.get_order_id(index);
    if (id != partial.order_id && !request.known_orders.may_contain_id(id) &&
        ++missing_count > request.skip_count) {
      add_chunks(index, 0, answer);
    }
  }
  return answer;
}

void OrderServer::add_chunks(std::size_t order_index, std::size_t chunk_index,
                             Answer& answer) const {
  const RevocationLog& revocations = key_manager_.get_revocations();
  const std::size_t first_index = chunk_index;
  for (; !answer.chunks.full(); ++chunk_index) {
    if (!revocations.read_chunk(order_index, chunk_index)) {
      answer.is_unreadable |=
          chunk_index == first_index && order_index < revocations.get_order_count();
      return;
    }
    answer.chunks.push_back(
        {static_cast<std::uint16_t>(order_index), static_cast<std::uint16_t>(chunk_index)});
  }
}

void OrderServer::transmit_next(Instant /*now*/) {
  last_served_ = pending_.get_successor(last_served_);
  Neighbor& requester = links_.neighbors[last_served_];
  pending_.erase(last_served_);
  if (!requester.is_alive()) return;

  const RevocationLog& revocations = key_manager_.get_revocations();
  Burst frames;
  for (const auto [order_index, chunk_index] : answers_[last_served_].chunks) {
    if (order_index >= revocations.get_readable_order_count()) break;
    const auto chunk = revocations.read_chunk(order_index, chunk_index);
    if (!chunk) break;
    const OrderChunkMessage message{revocations.get_state().epoch,
                                    {revocations.get_order_id(order_index), chunk_index},
                                    *chunk};
    frames.push_back(links_.cipher.seal_frame(requester, FrameType::kOrderChunk,
                                              encode_order_chunk_message(message)));
  }
  if (!frames.full()) frames.push_back(reconciler_.seal_status(requester, false));
  links_.transmitter.send_unicast(requester, frames);
}

}  // namespace fieldmesh
