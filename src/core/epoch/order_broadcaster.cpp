#include "core/epoch/order_broadcaster.h"

#include <utility>

namespace fieldmesh {
namespace {

/// A receiver checks every signature in a burst before it relays the first order.
constexpr std::size_t kMaxBurstHeadCount = 2;
/// After a new chunk, the node stays awake for one more than this many reply timeouts. If no other
/// chunk arrives in one to two times that many, it fetches the rest.
constexpr int kStallReplyTimeouts = 3;
/// In a dense area, nodes also hear senders with which they have no session. Once this many have
/// sent a chunk there, only a neighbour with few common neighbours counts as uncovered.
constexpr std::size_t kSufficientSenderCount = 2;
constexpr std::size_t kDenseSessionCount = 10;
/// A node with this many uncovered neighbours announces a head without a random delay.
constexpr int kEarlyRelayNeighborCount = 3;

std::uint32_t hash_position(const ExpectedChunk& position) {
  return Reader(position.order_id).read_u32() + static_cast<std::uint32_t>(position.chunk_index);
}

}  // namespace

void OrderBroadcaster::start_relaying(const OrderId& first_order_id) {
  if (cursor_ && has_pending_burst()) return;
  cursor_ = {first_order_id, 0};
  is_first_burst_ = true;
  schedule_burst();
}

void OrderBroadcaster::handle_broadcast(const Frame& frame) {
  const auto broadcast = parse_order_broadcast(frame);
  if (!broadcast) return environment_.count_drop(DropReason::kMalformed);
  const Neighbor* sender = links_.neighbors.find_session(frame.header.source);
  if (sender != nullptr) record_sender(*sender, broadcast->message.position);
  if (!merge_broadcast(sender, *broadcast)) return;
  // The order may have revoked the sender.
  record_progress(links_.neighbors.find_session(frame.header.source), *broadcast);
  schedule_burst();
}

bool OrderBroadcaster::merge_broadcast(const Neighbor* sender, const OrderBroadcast& broadcast) {
  const auto& [position, chunk] = broadcast.message;
  const Instant now = environment_.get_time();
  const auto expected = keeper_.get_revocations().get_expected_chunk();
  if (position == expected) return keeper_.merge_chunk(kUnknownHigherEpoch, chunk).has_value();

  bool has_missed_chunk = false;
  if (expected && expected->order_id == position.order_id) {
    has_missed_chunk = expected->chunk_index < position.chunk_index && now < awake_until_;
  } else if (!keeper_.get_revocations().find_order(position.order_id)) {
    if (position.chunk_index == 0) return merge_head(broadcast);
    has_missed_chunk = sender != nullptr && repair_at_ == kNever && !fetcher_.is_active() &&
                       missed_head_budget_.try_consume_token(now);
  }
  if (has_missed_chunk && sender != nullptr) schedule_repair(*sender, position.order_id);
  return false;
}

bool OrderBroadcaster::merge_head(const OrderBroadcast& broadcast) {
  const auto head = parse_order_head(broadcast.message.chunk);
  const Instant now = environment_.get_time();
  const RevocationLog& revocations = keeper_.get_revocations();
  // The head would replace a partly received order.
  const bool has_partial_order = revocations.get_expected_chunk().has_value();
  if (!head || head->id != broadcast.message.position.order_id ||
      now < forgery_budget_.get_available_time() ||
      (has_partial_order && (now < awake_until_ || fetcher_.is_active()))) {
    return false;
  }
  const bool is_new = revocations.proves_new_state(*head);
  if (!is_new && head->chunk_count == 1) return false;
  if (!is_new || has_partial_order || head->id == last_head_id_) {
    if (!old_head_budget_.try_consume_token(now)) return false;
  } else if (!cursor_) {
    announce_unverified_head(broadcast);
  }

  const RevocationLog::Result result =
      keeper_.merge_head(kUnknownHigherEpoch, *head,
                         sending_count_ > 0 ? RadioContent::kNoOldKey : RadioContent::kUnknown);
  if (result || result.error() != OrderError::kBadSignature) last_head_id_ = head->id;
  if (result) return result != OrderOutcome::kRedundant;
  forgery_budget_.consume_token(now);
  if (sending_count_ > 0) links_.transmitter.cancel_transmit();
  return false;
}

/// The longest sample interval is twice a signature check. The check then runs during the
/// announcement, and a forged head is withdrawn before it is sent.
void OrderBroadcaster::announce_unverified_head(const OrderBroadcast& broadcast) {
  if (environment_.get_sample_interval() < kMaxSampleInterval ||
      keeper_.get_shutdown_time() != kNever ||
      count_uncovered(broadcast.message.position) < kEarlyRelayNeighborCount) {
    return;
  }
  if (!links_.transmitter.is_idle()) return links_.transmitter.cancel_transmit();
  burst_end_ = {broadcast.message.position.order_id, 1};
  is_first_burst_ = true;
  Burst frames;
  frames.push_back(encode_order_broadcast(environment_.own_id, broadcast));
  send_burst(frames);
}

void OrderBroadcaster::record_progress(const Neighbor* sender, const OrderBroadcast& broadcast) {
  const Instant now = environment_.get_time();
  const Duration stall_timeout = kStallReplyTimeouts * environment_.get_reply_timeout();
  links_.duty_cycle.keep_awake(stall_timeout + environment_.get_reply_timeout());
  awake_until_ = now + stall_timeout;
  fetcher_.handle_broadcast_progress();

  const RevocationLog& revocations = keeper_.get_revocations();
  if (has_skipped_order_ && !revocations.find_order(repair_order_id_)) return;
  repair_order_id_ = broadcast.message.position.order_id;
  repair_at_ = now + environment_.draw_delay(stall_timeout, 2 * stall_timeout);
  has_skipped_order_ = false;
  if (sender == nullptr) return;
  repair_source_ = sender->id;
  if (broadcast.previous_order_id && !revocations.find_order(*broadcast.previous_order_id)) {
    has_skipped_order_ = true;
    schedule_repair(*sender, *broadcast.previous_order_id);
  }
}

void OrderBroadcaster::handle_fetched_chunk(const AuthenticatedFrame& frame) {
  if (const auto message = parse_order_chunk_message(frame.payload)) {
    record_sender(frame.sender, message->position);
  }
  schedule_burst();
}

void OrderBroadcaster::handle_unusable_offer(const Neighbor& sender) {
  if (repair_at_ != kNever) schedule_repair(sender, repair_order_id_);
}

void OrderBroadcaster::handle_state_change() {
  old_head_budget_ = missed_head_budget_ = {};
  if (cursor_) carried_epoch_ = keeper_.get_state().epoch;
  schedule_burst();
}

void OrderBroadcaster::handle_key_adoption() {
  if (!keeper_.get_revocations().get_expected_chunk()) {
    repair_at_ = kNever;
    has_skipped_order_ = false;
  }
  if (burst_at_ == kNever) schedule_burst();
}

void OrderBroadcaster::schedule_repair(const Neighbor& sender, const OrderId& order_id) {
  // Meanwhile another neighbour may still relay the missing chunk.
  const Instant now = environment_.get_time();
  const Duration max_delay = get_burst_interval() / 4;
  const Neighbor* source = links_.neighbors.find_session(repair_source_);
  if (repair_at_ > now + max_delay || source == nullptr ||
      sender.quality.get_cost() < source->quality.get_cost()) {
    repair_source_ = sender.id;
  }
  repair_order_id_ = order_id;
  repair_at_ = std::min(repair_at_, now + environment_.draw_delay(max_delay / 2, max_delay));
  links_.duty_cycle.stay_awake_for_exchange();
}

void OrderBroadcaster::run_timers(Instant now) {
  if (now < repair_at_) return;
  repair_at_ = kNever;
  // Earlier orders may be missing too, which only the inventory shows.
  const bool needs_inventory = std::exchange(has_skipped_order_, false) ||
                               keeper_.get_revocations().find_order(repair_order_id_);
  Neighbor* source = links_.neighbors.find_session(repair_source_);
  if (source == nullptr || !source->is_alive()) return;
  links_.duty_cycle.record_exchange(*source);
  if (needs_inventory) return fetcher_.fetch_inventory(*source);
  fetcher_.fetch_order(*source, repair_order_id_);
}

void OrderBroadcaster::record_sender(const Neighbor& sender, const ExpectedChunk& position) {
  const std::uint32_t hash = hash_position(position);
  ChunkSenders* entry = std::ranges::find(recent_chunks_, hash, &ChunkSenders::position_hash);
  if (entry == recent_chunks_.end()) {
    if (recent_chunks_.full()) recent_chunks_.erase(recent_chunks_.begin());
    recent_chunks_.push_back({hash});
    entry = recent_chunks_.end() - 1;
  }
  if (entry->senders.contains(sender.index)) return;
  entry->senders.insert(sender.index);
  // The burst that waits in the radio may have become redundant.
  if (sending_count_ > 0 && cursor_ && find_chunk(*cursor_) == position) {
    links_.transmitter.cancel_transmit();
  }
}

int OrderBroadcaster::count_uncovered(const ExpectedChunk& position) const {
  const NeighborTable& neighbors = links_.neighbors;
  const ChunkSenders* entry =
      std::ranges::find(recent_chunks_, hash_position(position), &ChunkSenders::position_hash);
  const NeighborSet senders = entry != recent_chunks_.end() ? entry->senders : NeighborSet{};
  NeighborSet uncovered = neighbors.get_sessions() - senders;
  for (const NeighborIndex index : senders) {
    uncovered = uncovered - neighbors.find_matching(neighbors[index].live_neighbors);
  }
  for (const NeighborIndex index : uncovered) {
    if (!neighbors[index].is_alive() ||
        (senders.size() >= kSufficientSenderCount &&
         neighbors.get_sessions().size() >= kDenseSessionCount &&
         neighbors.find_matching(neighbors[index].live_neighbors).size() >=
             kSufficientChanceCount)) {
      uncovered.erase(index);
    }
  }
  return static_cast<int>(uncovered.size());
}

std::optional<ExpectedChunk> OrderBroadcaster::find_chunk(const ExpectedChunk& position) const {
  const RevocationLog& revocations = keeper_.get_revocations();
  const auto order_index = revocations.find_readable_order(position.order_id);
  if (!order_index) return std::nullopt;
  if (revocations.read_chunk(*order_index, position.chunk_index)) return position;
  if (*order_index + 1 >= revocations.get_readable_order_count()) return std::nullopt;
  return ExpectedChunk{revocations.get_order_id(*order_index + 1), 0};
}

/// A radio hears one burst at a time, so the relays of one must finish before the next arrives.
/// The constant part is for the signature checks.
Duration OrderBroadcaster::get_burst_interval() const {
  return 60ms + 4 * environment_.get_contention_time();
}

void OrderBroadcaster::schedule_burst() {
  if (!cursor_ || sending_count_ > 0) return;
  const auto position = find_chunk(*cursor_);
  if (!position) {
    if (links_.keys.has_key() && !keeper_.get_revocations().get_expected_chunk()) cursor_.reset();
    burst_at_ = kNever;
    return;
  }
  // The nodes that reach the most go first. The rest of an arriving burst postpones this one.
  const Duration contention_time = environment_.get_contention_time();
  const Duration delay = 2 * contention_time / (1 + count_uncovered(*position));
  const Duration frame_time = is_first_burst_ ? Duration{} : contention_time / 4;
  burst_at_ = std::max(next_burst_at_, environment_.get_time() + frame_time +
                                           environment_.draw_delay(delay, 2 * delay));
}

void OrderBroadcaster::transmit_next(Instant now) {
  burst_at_ = kNever;
  const Burst frames = build_burst();
  if (frames.empty()) return schedule_burst();
  is_first_burst_ |= now >= awake_until_;
  send_burst(frames);
}

Burst OrderBroadcaster::build_burst() {
  const RevocationLog& revocations = keeper_.get_revocations();
  Burst frames;
  burst_end_ = cursor_.value_or(ExpectedChunk{});
  for (std::size_t head_count = 0; !frames.full() && head_count < kMaxBurstHeadCount;) {
    const auto position = find_chunk(burst_end_);
    if (!position) break;
    burst_end_ = {position->order_id, position->chunk_index + 1};
    const std::size_t order_index = revocations.find_readable_order(position->order_id).value_or(0);
    const auto chunk = revocations.read_chunk(order_index, position->chunk_index);
    if (frames.empty() && (!chunk || count_uncovered(*position) == 0)) {
      cursor_ = burst_end_;
      is_first_burst_ = false;
    } else if (chunk) {
      OrderBroadcast broadcast{.message = {*position, *chunk}};
      if (position->chunk_index == 0) {
        ++head_count;
        if (order_index > 0)
          broadcast.previous_order_id = revocations.get_order_id(order_index - 1);
      }
      frames.push_back(encode_order_broadcast(environment_.own_id, broadcast));
    }
  }
  return frames;
}

void OrderBroadcaster::send_burst(const Burst& frames) {
  sending_count_ = static_cast<std::uint8_t>(frames.size());
  links_.duty_cycle.stay_awake_for_exchange();
  links_.transmitter.send_broadcast(
      frames, is_first_burst_ && environment_.is_low_power() ? Audience::kAll : Audience::kAwake);
}

void OrderBroadcaster::handle_transmit_result(Neighbor* /*neighbor*/,
                                              const TransmitResult& result) {
  const int frame_count = std::exchange(sending_count_, 0);
  if (result.status == TransmitStatus::kSent) {
    const Instant now = environment_.get_time();
    cursor_ = burst_end_;
    next_burst_at_ = now + get_burst_interval() * (frame_count + 1) / int{kMaxBurstFrameCount + 1};
    // The neighbours' own announcements to sleeping nodes take longer.
    if (std::exchange(is_first_burst_, false)) {
      next_burst_at_ += 2 * environment_.get_sample_interval();
    }
    awake_until_ = now + kStallReplyTimeouts * environment_.get_reply_timeout();
  }
  schedule_burst();
}

}  // namespace fieldmesh
