#include "core/epoch/order_fetcher.h"

namespace fieldmesh {
namespace {

/// A source that delivers no verified chunk for this long yields to the next one, so an insider
/// cannot stall the catch-up.
constexpr int kProgressReplyTimeouts = 16;
constexpr Duration kSoleSourceTimeout = 15s;

}  // namespace

void OrderFetcher::add_source(const Neighbor& neighbor, Epoch epoch) {
  source_epochs_[neighbor.index] = epoch;
  if (is_active() && neighbor.index == source_) return;
  waiting_sources_.insert(neighbor.index);
  if (!is_active()) start_next_fetch();
}

void OrderFetcher::remove_source(const Neighbor& neighbor) {
  waiting_sources_.erase(neighbor.index);
  if (is_active() && neighbor.index == source_) start_next_fetch();
}

void OrderFetcher::start_next_fetch() {
  request_at_ = kNever;
  if (waiting_sources_.empty()) return;
  source_ = waiting_sources_.get_successor(source_);
  waiting_sources_.erase(source_);
  request_at_ = environment_.get_time();
  fetch_ = {.progress_at = request_at_};
}

bool OrderFetcher::handle_response(const AuthenticatedFrame& frame) {
  if (!is_active() || frame.sender.index != source_) return false;
  if (frame.type == FrameType::kOrderInventory) {
    handle_inventory(frame.payload);
  } else {
    handle_chunk(frame.sender, frame.payload);
  }
  if (!frame.sender.has_session() || !fetch_.missing_ids.empty() || !fetch_.has_last_page) {
    return false;
  }
  // The other sources probably have the same orders. Any that has more reports again.
  waiting_sources_.clear();
  request_at_ = kNever;
  return true;
}

void OrderFetcher::handle_inventory(ByteView payload) {
  const auto inventory = parse_order_inventory(payload);
  if (!inventory) return environment_.count_drop(DropReason::kMalformed);
  if (inventory->offset != fetch_.inventory_offset || !fetch_.missing_ids.empty()) return;
  for (const OrderId& id : inventory->order_ids) {
    if (!keeper_.get_revocations().find_order(id)) fetch_.missing_ids.push_back(id);
  }
  fetch_.has_last_page = !inventory->order_ids.full();
  fetch_.inventory_offset += kInventoryPageSize;
  request_at_ = environment_.get_time();
}

void OrderFetcher::handle_chunk(const Neighbor& sender, ByteView payload) {
  const auto message = parse_order_chunk_message(payload);
  if (!message) return environment_.count_drop(DropReason::kMalformed);
  const auto& [order_id, chunk_index] = message->position;
  auto* missing_id = std::ranges::find(fetch_.missing_ids, order_id);
  const ExpectedChunk expected = find_resumable_chunk().value_or(ExpectedChunk{order_id, 0});
  if (missing_id == fetch_.missing_ids.end() || order_id != expected.order_id ||
      chunk_index != expected.chunk_index) {
    return;
  }

  const Epoch source_epoch = source_epochs_[source_];
  const RevocationLog::Result result =
      chunk_index > 0 ? keeper_.merge_chunk(source_epoch, message->chunk)
                      : parse_order_head(message->chunk).and_then([&](const OrderHead& head) {
                          return keeper_.merge_head(sender, source_epoch, head);
                        });
  if (!sender.has_session()) return;  // The order revoked it, which has ended this fetch.
  if (!result) return start_next_fetch();

  const Instant now = environment_.get_time();
  if (result != OrderOutcome::kRedundant) fetch_.progress_at = now;
  if (result != OrderOutcome::kIncomplete) fetch_.missing_ids.erase(missing_id);
  const bool is_last_chunk = chunk_index > 0 && result != OrderOutcome::kIncomplete;
  const bool is_answered = fetch_.outstanding_chunk_count-- <= 1 || is_last_chunk;
  request_at_ = is_answered ? now : now + environment_.get_reply_timeout();
}

std::optional<ExpectedChunk> OrderFetcher::find_resumable_chunk() const {
  const auto expected = keeper_.get_revocations().get_expected_chunk();
  if (!expected || std::ranges::count(fetch_.missing_ids, expected->order_id) == 0) {
    return std::nullopt;
  }
  return expected;
}

OrderRequest OrderFetcher::build_request() const {
  OrderRequest request{.inventory_offset = fetch_.inventory_offset};
  if (auto position = find_resumable_chunk()) {
    for (; !request.chunks.full(); ++position->chunk_index) request.chunks.push_back(*position);
  }
  for (const OrderId& id : fetch_.missing_ids) {
    if (!request.chunks.full()) request.chunks.push_back({id, 0});
  }
  return request;
}

void OrderFetcher::transmit_next(Instant now) {
  const Duration reply_timeout = environment_.get_reply_timeout();
  const Duration progress_timeout =
      waiting_sources_.empty() ? kSoleSourceTimeout : kProgressReplyTimeouts * reply_timeout;
  if (now - fetch_.progress_at > progress_timeout) return start_next_fetch();
  const OrderRequest request = build_request();
  fetch_.outstanding_chunk_count = request.chunks.size();
  // Requests slow down while they bring nothing.
  request_at_ = now + reply_timeout + (now - fetch_.progress_at) / 8;
  request_at_ = std::min(request_at_, now + kKeyTimeout);
  links_.send_frame(links_.neighbors[source_], FrameType::kOrderRequest,
                    encode_order_request(request));
}

void OrderFetcher::handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) {
  // A partly received order resumes from any source, so a failing one is replaced at once.
  if (neighbor != nullptr && result.status == TransmitStatus::kNoAcknowledgement &&
      !waiting_sources_.empty()) {
    remove_source(*neighbor);
  }
}

}  // namespace fieldmesh
