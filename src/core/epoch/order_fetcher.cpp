#include "core/epoch/order_fetcher.h"

namespace fieldmesh {
namespace {

/// A source yields to the next one after this many reply timeouts without an answer.
constexpr int kAnswerReplyTimeouts = 2;
/// The same without an applied order, so that an insider cannot stall the catch-up with old ones.
constexpr int kApplyReplyTimeouts = 16;
/// Without progress from any source the catch-up ends, until a status starts another.
constexpr Duration kProgressTimeout = 15s;

}  // namespace

void OrderFetcher::handle_status(const Neighbor& sender, const StatusMessage& status) {
  const RevocationState& state = keeper_.get_state();
  // A source that has no key is probably still receiving orders itself.
  const bool ends_fetch =
      is_fetching_from(sender.index) && status.key && fetch_.is_awaiting_next_order();
  // The node with the lower epoch fetches first; that raises its epoch to at least the other's.
  if (status.digest != state.digest && status.epoch >= state.epoch) {
    const bool is_better = status.key && is_better_source(sender);
    add_source(sender.index, status.key ? status.epoch : kUnknownHigherEpoch);
    if (ends_fetch || is_better) restart_fetch(sender.index);
  } else if (ends_fetch) {
    keeper_.handle_last_order();
    // The other sources probably have the same orders. Any that has more reports again.
    if (fetch_.has_applied_order) sources_.clear();
    remove_source(sender.index);
  } else if (status.key && status.digest == state.digest) {
    remove_source(sender.index);
  }
}

bool OrderFetcher::is_better_source(const Neighbor& neighbor) const {
  if (!is_active() || neighbor.index == source_ || source_epochs_[source_] != kUnknownHigherEpoch)
    return false;
  return environment_.get_time() - fetch_.answered_at > environment_.get_reply_timeout() ||
         2 * neighbor.quality.get_cost() < links_.neighbors[source_].quality.get_cost();
}

void OrderFetcher::handle_notice(const AuthenticatedFrame& frame) {
  const auto order_id = parse_order_notice(frame.payload);
  if (!order_id) return environment_.count_drop(DropReason::kMalformed);
  // A sender that started later than this node may be fetching from it, directly or not.
  if (keeper_.get_revocations().find_readable_order(*order_id) &&
      (links_.keys.has_key() || keeper_.is_catching_up())) {
    return;
  }
  if (is_active()) return add_source(frame.sender.index, kUnknownHigherEpoch);
  fetch_order(frame.sender, *order_id);
}

void OrderFetcher::fetch_order(const Neighbor& source, const OrderId& order_id) {
  if (!sources_.contains(source.index)) add_source(source.index, kUnknownHigherEpoch);
  restart_fetch(source.index);
  // The source's earlier orders are probably known, so its inventory is skipped.
  fetch_.has_last_page = true;
  fetch_.newest_id = order_id;
  if (!keeper_.get_revocations().find_order(order_id)) fetch_.missing_ids.push_back(order_id);
  broadcasts_until_ = {};
}

void OrderFetcher::fetch_inventory(const Neighbor& source) {
  if (is_active() && !fetch_.is_awaiting_next_order()) return;
  if (!sources_.contains(source.index)) add_source(source.index, kUnknownHigherEpoch);
  restart_fetch(source.index);
  broadcasts_until_ = {};
}

void OrderFetcher::handle_broadcast_progress() {
  const Instant now = environment_.get_time();
  const Duration reply_timeout = environment_.get_reply_timeout();
  broadcasts_until_ = now + reply_timeout;
  progress_at_ = fetch_.answered_at = fetch_.applied_at = now;
  if (!is_active()) return;
  const RevocationLog& revocations = keeper_.get_revocations();
  for (OrderId* id = fetch_.missing_ids.begin(); id != fetch_.missing_ids.end();) {
    id = revocations.find_order(*id) ? fetch_.missing_ids.erase(id) : id + 1;
  }
  if (revocations.get_expected_chunk()) request_at_ = now + 2 * reply_timeout;
}

void OrderFetcher::add_source(NeighborIndex index, Epoch epoch) {
  const bool was_active = is_active();
  source_epochs_[index] = epoch;
  sources_.insert(index);
  if (was_active) return;
  progress_at_ = environment_.get_time();
  restart_fetch(index);
}

void OrderFetcher::remove_source(NeighborIndex index) {
  sources_.erase(index);
  if (index == source_) switch_source();
}

void OrderFetcher::switch_source() {
  request_at_ = kNever;
  if (!is_active()) return;
  source_ = sources_.get_successor(source_);
  request_at_ = environment_.get_time();
  fetch_.applied_at = fetch_.answered_at = request_at_;
  // A position is valid at any source, but an inventory offset is not.
  if (!fetch_.has_last_page) fetch_.inventory_offset = 0;
}

void OrderFetcher::restart_fetch(NeighborIndex source) {
  source_ = source;
  request_at_ = environment_.get_time();
  fetch_ = {.applied_at = request_at_, .answered_at = request_at_};
}

void OrderFetcher::handle_response(const AuthenticatedFrame& frame) {
  if (!is_fetching_from(frame.sender.index)) return;
  if (frame.type == FrameType::kOrderInventory) return handle_inventory(frame.payload);
  handle_chunk(frame.sender, frame.payload);
}

void OrderFetcher::handle_inventory(ByteView payload) {
  const auto inventory = parse_order_inventory(payload);
  if (!inventory) return environment_.count_drop(DropReason::kMalformed);
  if (inventory->offset == 0) {
    // The first page also answers a request for an order that the source no longer has.
    if (inventory->order_ids.empty()) return remove_source(source_);
    fetch_.newest_id = inventory->order_ids[0];
    fetch_.missing_ids.clear();
  } else if (inventory->offset != fetch_.inventory_offset || !fetch_.missing_ids.empty()) {
    return;
  }
  for (const OrderId& id : inventory->order_ids) {
    if (!keeper_.get_revocations().find_order(id)) fetch_.missing_ids.push_back(id);
  }
  fetch_.has_last_page = !inventory->order_ids.full();
  fetch_.inventory_offset = inventory->offset + kInventoryPageSize;
  request_at_ = fetch_.answered_at = environment_.get_time();
}

void OrderFetcher::handle_chunk(const Neighbor& sender, ByteView payload) {
  const auto message = parse_order_chunk_message(payload);
  if (!message) return environment_.count_drop(DropReason::kMalformed);
  const auto& [order_id, chunk_index] = message->position;
  if (fetch_.is_awaiting_next_order() && chunk_index == 0 && order_id != fetch_.newest_id) {
    fetch_.newest_id = order_id;
    fetch_.missing_ids.push_back(order_id);
  } else if (fetch_.missing_ids.empty() || message->position != find_next_position()) {
    return;
  }

  const Epoch source_epoch = source_epochs_[source_];
  const RevocationLog::Result result =
      chunk_index > 0 ? keeper_.merge_chunk(source_epoch, message->chunk)
                      : parse_order_head(message->chunk).and_then([&](const OrderHead& head) {
                          return keeper_.merge_head(sender, source_epoch, head);
                        });
  // If the order has revoked the sender, that has ended this fetch.
  if (sender.has_session()) record_merge(order_id, result);
}

void OrderFetcher::record_merge(const OrderId& order_id, RevocationLog::Result result) {
  // A later order of this source may compact a full log.
  if (!result && result.error() != OrderError::kLimitExceeded) return remove_source(source_);
  fetch_.has_skipped_order |= !result;

  const Instant now = environment_.get_time();
  request_at_ = fetch_.answered_at = now;
  if (result == OrderOutcome::kIncomplete) {
    progress_at_ = now;
    request_at_ += environment_.get_reply_timeout() / 2;  // The source sends what it has.
    links_.duty_cycle.stay_awake_for_exchange();
    return;
  }
  if (result == OrderOutcome::kApplied) {
    progress_at_ = fetch_.applied_at = now;
    fetch_.has_applied_order = true;
  }
  fetch_.missing_ids.erase(std::ranges::find(fetch_.missing_ids, order_id));
}

/// Returns nullopt if the next inventory page is needed.
std::optional<ExpectedChunk> OrderFetcher::find_next_position() const {
  if (fetch_.is_awaiting_next_order()) return ExpectedChunk{fetch_.newest_id, kNextOrderIndex};
  if (fetch_.missing_ids.empty()) return std::nullopt;
  const auto expected = keeper_.get_revocations().get_expected_chunk();
  if (expected && std::ranges::count(fetch_.missing_ids, expected->order_id) > 0) return expected;
  return ExpectedChunk{fetch_.missing_ids[0], 0};
}

void OrderFetcher::transmit_next(Instant now) {
  if (now - progress_at_ > kProgressTimeout ||
      (fetch_.is_awaiting_next_order() && is_receiving_broadcasts())) {
    sources_.clear();
    return switch_source();
  }
  // A skipped order is retried after the source's next status, which backs off.
  if (fetch_.has_skipped_order && fetch_.is_awaiting_next_order()) return remove_source(source_);
  const Duration reply_timeout = environment_.get_reply_timeout();
  if (sources_.size() > 1 && (now - fetch_.answered_at > kAnswerReplyTimeouts * reply_timeout ||
                              now - fetch_.applied_at > kApplyReplyTimeouts * reply_timeout)) {
    switch_source();
  }
  // A source lists an order of which it has only a part, and that part may never grow.
  if (const auto position = find_next_position();
      position && fetch_.missing_ids.size() > 1 && now - progress_at_ > kProgressTimeout / 2) {
    fetch_.missing_ids.erase(std::ranges::find(fetch_.missing_ids, position->order_id));
    fetch_.has_skipped_order = true;
  }
  // Requests slow down while they bring nothing.
  request_at_ = now + std::min(reply_timeout + (now - progress_at_) / 8, kKeyTimeout);
  links_.duty_cycle.stay_awake_for_exchange();
  links_.send_frame(links_.neighbors[source_], FrameType::kOrderRequest,
                    encode_order_request({fetch_.inventory_offset, find_next_position()}));
}

void OrderFetcher::handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) {
  if (neighbor == nullptr || !is_fetching_from(neighbor->index) ||
      result.status == TransmitStatus::kSent) {
    return;
  }
  // A partly received order resumes from any source, so a failing one is soon replaced.
  if (sources_.size() > 1 && neighbor->quality.get_failure_count() > 2) return switch_source();
  request_at_ = std::min(request_at_, neighbor->quality.get_retry_time());
}

}  // namespace fieldmesh
