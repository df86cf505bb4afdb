#include "core/epoch/order_server.h"

namespace fieldmesh {
namespace {

/// A weak link may pass the start of every burst and never its end. A requester that still lacks
/// the chunks asks again.
constexpr std::uint8_t kMaxRetryCount = 24;

}  // namespace

void OrderServer::handle_request(const AuthenticatedFrame& frame) {
  const auto request = parse_order_request(frame.payload);
  if (!request) return environment_.count_drop(DropReason::kMalformed);
  stream_.record_neighbor(frame.sender);
  if (PendingRequest* replaced = find_request(frame.sender)) pending_.erase(replaced);
  pending_.push_back_evicting({frame.sender.index, *request});
  // The requester has an order that covers some of this log, or cannot store what it gets. In
  // both cases it may have something new, even if its epoch is lower.
  if (request->cursor != OrderId{}) {
    fetcher_.handle_hint(&frame.sender, key_manager_.get_state().epoch,
                         environment_.get_reply_timeout());
  }
}

OrderServer::PendingRequest* OrderServer::find_request(const Neighbor& requester) {
  PendingRequest* pending =
      std::ranges::find(pending_, requester.index, &PendingRequest::requester);
  return pending != pending_.end() ? pending : nullptr;
}

Instant OrderServer::get_transmit_deadline() const {
  Instant deadline = kNever;
  for (const PendingRequest& pending : pending_)
    deadline = std::min(deadline, get_retry_time(pending));
  return deadline;
}

void OrderServer::transmit_next(Instant now) {
  PendingRequest* next = std::ranges::find_if(
      pending_, [&](const PendingRequest& pending) { return get_retry_time(pending) <= now; });
  answered_ = *next;
  pending_.erase(next);
  Neighbor& requester = links_.neighbors[answered_.requester];
  if (!requester.is_alive()) return;

  Burst frames;
  if (!add_missing_chunks(requester, answered_.request, frames)) key_manager_.check_stored_orders();
  if (!frames.empty()) {
    // A failure while the requester is assumed awake does not count, so retries would never end.
    if (answered_.retry_count == 0) links_.duty_cycle.record_exchange(requester);
    links_.duty_cycle.stay_awake_for_exchange();
  }
  const bool ends_with_advert = stream_.is_active() && answered_.request.cursor == OrderId{} &&
                                (!frames.empty() || !links_.keys.has_key());
  if (!frames.full())
    frames.push_back(ends_with_advert ? stream_.seal_advert(requester)
                                      : reconciler_.seal_status(requester, false));
  links_.transmitter.send_unicast(requester, frames);
}

void OrderServer::handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) {
  // The requester would count a lost answer as a wasted request, and back off. In a stream it has
  // usually got the chunks from another neighbour by then.
  if (neighbor != nullptr && !stream_.is_active() && result.status != TransmitStatus::kSent &&
      find_request(*neighbor) == nullptr && !pending_.full() &&
      answered_.retry_count < kMaxRetryCount) {
    ++answered_.retry_count;
    pending_.push_back(answered_);
  }
}

bool OrderServer::add_missing_chunks(Neighbor& requester, const OrderRequest& request,
                                     Burst& frames) {
  const RevocationLog& revocations = key_manager_.get_revocations();
  const bool is_streamed = stream_.is_active();
  std::size_t max_chunk_count =
      Burst::capacity() - (is_streamed || request.cursor != OrderId{} ? 1 : 0);
  bool is_intact = true;
  const auto add_order = [&](std::size_t order_index, ExpectedChunk position) {
    const std::size_t first_index = position.chunk_index;
    for (; frames.size() < max_chunk_count; ++position.chunk_index) {
      auto chunk = revocations.read_chunk(order_index, position.chunk_index);
      if (!stream_.get_held_chunk().empty() && position == revocations.get_expected_chunk())
        chunk.emplace(stream_.get_held_chunk());
      if (!chunk) {
        // A further chunk would force the requester to merge a long order before it relays it.
        if (is_streamed && position.chunk_index > kMaxBurstFrameCount) max_chunk_count = 0;
        is_intact &=
            position.chunk_index > first_index || order_index == revocations.get_order_count();
        return;
      }
      frames.push_back(
          links_.cipher.seal_frame(requester, FrameType::kOrderChunk,
                                   encode_order_chunk_message({stream_.get_target_epoch(), position,
                                                               *chunk, 0, is_streamed})));
    }
  };
  const ExpectedChunk partial = request.position.value_or(ExpectedChunk{});
  if (const auto index = revocations.find_readable_order(partial.order_id))
    add_order(*index, partial);
  const auto add_if_missing = [&](std::size_t order_index) {
    const OrderId id = revocations.get_order_id(order_index);
    const OrderFilter& filter = request.known_orders;
    if (id != partial.order_id &&
        !filter.may_contain_id(revocations.get_order_id(order_index, filter.get_salt())))
      add_order(order_index, {id, 0});
  };
  const std::size_t order_count = receiver_.get_shared_order_count();
  // The requester skips a duty order that precedes its delegation. With a cursor it has skipped an
  // order already, which may be a delegation that would then fill every answer.
  const auto is_sent_first = [&](std::size_t order_index) {
    return request.cursor == OrderId{} && revocations.is_delegation(order_index);
  };
  for (std::size_t index = 0; index < order_count; ++index) {
    if (is_sent_first(index)) add_if_missing(index);
  }
  // The last backlog has arrived newest first. Passing it on in that sequence keeps all the nodes
  // behind a heal at the same partial order, so that each can continue with any neighbour.
  const std::size_t backlog_index = std::min(receiver_.find_backlog_index(), order_count);
  const std::size_t backlog_size = order_count - backlog_index;
  std::size_t first_rank = 0;
  if (const auto index = revocations.find_order(request.cursor))
    first_rank = 1 + (*index < backlog_index ? order_count - 1 - *index : *index - backlog_index);
  for (std::size_t offset = 0; offset < order_count && frames.size() < max_chunk_count; ++offset) {
    const std::size_t rank = (first_rank + offset) % order_count;
    const std::size_t index = rank < backlog_size ? backlog_index + rank : order_count - 1 - rank;
    if (!is_sent_first(index)) add_if_missing(index);
  }
  return is_intact;
}

}  // namespace fieldmesh
