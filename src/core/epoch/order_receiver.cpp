#include "core/epoch/order_receiver.h"

#include <utility>

namespace fieldmesh {
namespace {

/// A partial order that has not grown for this many reply timeouts has stalled.
constexpr int kStallReplyTimeouts = 12;
/// Bounds the time for which a thief that supplies a long order slowly can keep out another.
constexpr Duration kMaxProtectionTime = 10s;
/// Ends a backlog whose sender has claimed an epoch that it does not have.
constexpr Duration kBacklogTimeout = 30s;

std::uint32_t get_id_prefix(const OrderId& id) { return Reader(id).read_u32(); }

}  // namespace

ChunkRelation OrderReceiver::classify_chunk(const ExpectedChunk& position) const {
  const auto expected = revocations_.get_expected_chunk();
  if (position == expected) return ChunkRelation::kExpected;
  const bool is_partial = expected && expected->order_id == position.order_id;
  const bool is_known = is_partial ? position.chunk_index < expected->chunk_index
                                   : revocations_.find_order(position.order_id).has_value();
  if (is_known) return ChunkRelation::kKnown;
  if (position.chunk_index == 0) return ChunkRelation::kUnknownHead;
  return has_seen_head(position.order_id) && !is_partial ? ChunkRelation::kKnown
                                                         : ChunkRelation::kAfterGap;
}

std::optional<OrderHead> OrderReceiver::admit_head(const OrderChunkMessage& message,
                                                   const Neighbor* source) {
  const bool is_unknown = classify_chunk(message.position) == ChunkRelation::kUnknownHead;
  if (!is_unknown && (source == nullptr || message.position.chunk_index != 0)) return std::nullopt;
  const auto head = parse_order_head(message.chunk);
  // The thief of a duty key can give two orders one id, so an answer is judged by its contents.
  if (!is_unknown && (!head || head->kind != OrderKind::kDuty)) return std::nullopt;
  if (!head || head->id != message.position.order_id) {
    environment_.count_drop(DropReason::kMalformed);
    return std::nullopt;
  }
  // The thief of a cancelled duty key can broadcast, but has no session.
  if (source == nullptr && revocations_.get_duty_log().is_late_order(*head)) return std::nullopt;
  if (message.is_streamed && is_partial_order_protected()) return std::nullopt;
  const bool is_useful = head->chunk_count == 1 ? revocations_.proves_new_state(*head)
                                                : may_start_partial_order(*head, source != nullptr);
  if (!is_useful) return std::nullopt;
  if (!can_check_signature(source) ||
      (!recent_forgeries_.empty() && std::ranges::count(recent_forgeries_, hash_head(*head)) > 0)) {
    environment_.count_drop(DropReason::kRateLimited);
    return std::nullopt;
  }
  return *head;
}

bool OrderReceiver::can_check_signature(const Neighbor* source) {
  return (source == nullptr && forgery_credit_ > 0) ||
         environment_.get_time() >= get_forgery_budget(source).get_available_time();
}

std::optional<OrderOutcome> OrderReceiver::merge_chunk(const OrderChunkMessage& message,
                                                       const Neighbor* source) {
  const auto head = admit_head(message, source);
  if (!head && classify_chunk(message.position) != ChunkRelation::kExpected) return std::nullopt;
  const bool is_displacing = head && source != nullptr && is_partial_order_growing();
  const Epoch previous_epoch = revocations_.get_state().epoch;
  const RevocationLog::Result result =
      head ? key_manager_.merge_head(message.sender_epoch, *head)
           : key_manager_.merge_chunk(message.sender_epoch, message.chunk);
  const Instant now = environment_.get_time();
  if (head && !result && result.error() == OrderError::kBadSignature) {
    record_forgery(*head, source);
  }
  if (!result || result == OrderOutcome::kRedundant) return std::nullopt;
  if (head && (previous_epoch >= backlog_.epoch || now >= backlog_.expires_at))
    backlog_ = {.first_id = head->id};
  backlog_.epoch = std::max(backlog_.epoch, message.sender_epoch);
  backlog_.expires_at = now + kBacklogTimeout;
  const Instant stalls_at = now + kStallReplyTimeouts * environment_.get_reply_timeout();
  if (result == OrderOutcome::kIncomplete) {
    if (is_displacing) displaceable_until_ = {};
    if (head) start_partial_order(*head);
    partial_.stalls_at = stalls_at;
  } else {
    displaceable_until_ = stalls_at;
    may_repeat_head_ = true;
  }
  return *result;
}

void OrderReceiver::record_progress() {
  partial_.stalls_at =
      environment_.get_time() + kStallReplyTimeouts * environment_.get_reply_timeout();
}

std::size_t OrderReceiver::get_shared_order_count() const {
  return is_partial_order_growing() && partial_.is_first_arrival
             ? revocations_.get_readable_order_count()
             : revocations_.get_order_count();
}

bool OrderReceiver::is_partial_order_growing() const {
  return revocations_.get_expected_chunk() && environment_.get_time() < partial_.stalls_at;
}

bool OrderReceiver::is_partial_order_protected() const {
  const Instant now = environment_.get_time();
  // It ends well before the order stalls, so restarts of that order cannot prolong it.
  return is_partial_order_growing() && partial_.proves_new_state && !partial_.fits_in_burst &&
         now < partial_.started_at + kMaxProtectionTime &&
         now < partial_.stalls_at - kStallReplyTimeouts / 2 * environment_.get_reply_timeout();
}

bool OrderReceiver::may_start_partial_order(const OrderHead& head, bool is_requested) const {
  // The new ids may be in later chunks, so a head that shows none gets one chance.
  if (!is_requested &&
      (has_seen_head(head.id) || (seen_heads_.full() && !revocations_.proves_new_state(head)))) {
    return false;
  }
  if (!is_partial_order_growing() || head.get_token_index() > partial_.token_index) return true;
  if (!is_requested) return false;
  return !partial_.proves_new_state ||
         (partial_.fits_in_burst && environment_.get_time() < displaceable_until_ &&
          revocations_.proves_new_state(head));
}

void OrderReceiver::start_partial_order(const OrderHead& head) {
  partial_ = {.started_at = environment_.get_time(),
              .token_index = head.get_token_index(),
              .proves_new_state = revocations_.proves_new_state(head),
              .is_first_arrival = !has_seen_head(head.id) || std::exchange(may_repeat_head_, false),
              .fits_in_burst = head.chunk_count <= kMaxBurstFrameCount};
  if (!has_seen_head(head.id)) seen_heads_.push_back_evicting(get_id_prefix(head.id));
}

bool OrderReceiver::has_seen_head(const OrderId& id) const {
  return std::ranges::count(seen_heads_, get_id_prefix(id)) > 0;
}

void OrderReceiver::record_forgery(const OrderHead& head, const Neighbor* source) {
  recent_forgeries_.push_back_evicting(hash_head(head));
  if (source == nullptr && forgery_credit_ > 0) {
    --forgery_credit_;
  } else {
    get_forgery_budget(source).consume_token(environment_.get_time());
  }
}

RateLimiter<kForgeryRate>& OrderReceiver::get_forgery_budget(const Neighbor* source) {
  if (source == nullptr) return broadcast_forgery_budget_;
  SourceBudget& budget = source_forgery_budgets_[source->index];
  if (budget.source_id != source->id) budget = {.source_id = source->id};
  return budget.limiter;
}

ChunkHash OrderReceiver::hash_head(const OrderHead& head) const {
  return take_prefix<ChunkHash>(environment_.crypto.compute_hash({head.bytes}));
}

}  // namespace fieldmesh
