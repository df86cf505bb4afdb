#include "core/epoch/order_flood.h"

#include <utility>

namespace fieldmesh {
namespace {

constexpr Duration kSignatureCheckTime = 30ms;
/// The pause after each frame of a stream. Adverts repair what the next burst then destroys.
constexpr int kStreamFrameTimes = 4;

std::uint32_t hash_position(const ExpectedChunk& position) {
  return Reader(position.order_id).read_u32() + static_cast<std::uint32_t>(position.chunk_index);
}

ExpectedChunk get_successor(const ExpectedChunk& position) {
  return {position.order_id, position.chunk_index + 1};
}

}  // namespace

void OrderFlood::record_sender(const Neighbor* sender, const ExpectedChunk& position) {
  const std::uint32_t hash = hash_position(position);
  ChunkSenders* entry = std::ranges::find(recent_chunks_, hash, &ChunkSenders::position_hash);
  if (entry == recent_chunks_.end()) entry = &recent_chunks_.push_back_evicting({hash});
  ++entry->copy_count;
  const std::uint32_t next_rank = is_streamed_ ? get_rank(position) + 1 : 0;
  if (entry->copy_count == kRedundancyConstant)
    saturated_rank_ = std::max(saturated_rank_, next_rank);
  if (sender == nullptr) return;
  entry->senders.insert(sender->index);
  passed_ranks_[sender->index] = next_rank;
  stream_.record_neighbor(*sender);
}

void OrderFlood::record_advert(const Neighbor& sender, const OrderChunkMessage& advert) {
  if (revocations_.find_readable_order(advert.position.order_id)) {
    passed_ranks_[sender.index] = get_rank(advert.position);
  } else if (advert.sender_epoch >= revocations_.get_state().epoch) {
    passed_ranks_[sender.index] = static_cast<std::uint32_t>(revocations_.get_order_count() << 8U);
  }
  stream_.record_neighbor(sender);
}

std::uint32_t OrderFlood::get_rank(const ExpectedChunk& position) const {
  const std::size_t order_index = revocations_.find_readable_order(position.order_id)
                                      .value_or(revocations_.get_readable_order_count());
  return static_cast<std::uint32_t>(order_index << 8U | position.chunk_index);
}

bool OrderFlood::is_group_incomplete(const ExpectedChunk& position) const {
  const auto expected = revocations_.get_expected_chunk();
  return is_streamed_ && expected && expected->order_id == position.order_id && !last_chunk_ &&
         expected->chunk_index / kMaxBurstFrameCount <= position.chunk_index / kMaxBurstFrameCount;
}

void OrderFlood::relay_order(const OrderId& order_id) {
  if (cursor_.order_id != order_id && !find_chunk(cursor_)) cursor_ = burst_end_ = {order_id, 0};
  if (!is_streamed_) {
    passed_ranks_ = {};
    saturated_rank_ = 0;
  }
  is_streamed_ = stream_.is_active() || (is_streamed_ && get_completion_time() == kNever);
  schedule_burst();
}

void OrderFlood::relay_unverified_head(const OrderChunkMessage& head) {
  if (get_completion_time() == kNever) return;  // Earlier chunks go first.
  unverified_head_ = head;
  is_streamed_ = stream_.is_active();
  links_.transmitter.withdraw_keyed_frames();
  schedule_burst();
}

void OrderFlood::relay_last_chunk(const OrderChunkMessage& last_chunk) {
  last_chunk_ = last_chunk;
  relay_order(last_chunk.position.order_id);
}

void OrderFlood::forget_head(const OrderId& order_id) {
  recent_chunks_.clear();
  if (burst_end_.order_id == order_id) cursor_ = burst_end_ = {};
}

Instant OrderFlood::get_completion_time() const {
  return burst_at_ != kNever || sending_count_ > 0 ? kNever : paused_until_;
}

int OrderFlood::count_uncovered(const ExpectedChunk& position) const {
  const NeighborTable& neighbors = links_.neighbors;
  const ChunkSenders* entry =
      std::ranges::find(recent_chunks_, hash_position(position), &ChunkSenders::position_hash);
  auto [hash, senders, copy_count] = entry != recent_chunks_.end() ? *entry : ChunkSenders{};
  if (is_streamed_ && !unverified_head_) {
    const std::uint32_t rank = get_rank(position);
    // A neighbour that still lacks the chunk asks for it.
    if (links_.scheduler.is_dense() && saturated_rank_ > rank) return 0;
    for (const NeighborIndex index : neighbors.get_sessions()) {
      if (passed_ranks_[index] > rank) senders.insert(index);
    }
  }
  // In a dense layout few senders have a session, and a strong neighbour has heard them too.
  const bool is_saturated = links_.scheduler.is_dense() && copy_count >= kRedundancyConstant;
  NeighborSet uncovered = neighbors.get_sessions() - senders;
  for (const NeighborIndex index : senders) {
    uncovered = uncovered - neighbors.find_matching(neighbors[index].live_neighbors);
  }
  for (const NeighborIndex index : uncovered) {
    if (!neighbors[index].is_alive() ||
        (is_saturated && neighbors[index].quality.get_signal() >= kCloseSnrDb)) {
      uncovered.erase(index);
    }
  }
  return static_cast<int>(uncovered.size());
}

std::optional<ExpectedChunk> OrderFlood::find_chunk(const ExpectedChunk& position) const {
  const std::size_t order_count = receiver_.get_shared_order_count();
  const auto order_index = revocations_.find_readable_order(position.order_id);
  if (!order_index || *order_index >= order_count) return std::nullopt;
  if (is_last_chunk_held(position) || revocations_.read_chunk(*order_index, position.chunk_index))
    return position;
  if (*order_index + 1 == order_count) return std::nullopt;
  return ExpectedChunk{revocations_.get_order_id(*order_index + 1), 0};
}

void OrderFlood::schedule_burst() {
  if (sending_count_ > 0) return;
  const auto position = unverified_head_ ? unverified_head_->position : find_chunk(cursor_);
  if (!position || (!unverified_head_ && is_group_incomplete(*position))) {
    burst_at_ = kNever;
    if (!position && is_streamed_) stream_.schedule_advert();
    return;
  }
  // The nodes that reach the most go first. The rest of an arriving burst postpones this one.
  const Duration contention_time = environment_.get_contention_time();
  const Duration delay = (is_streamed_ && !links_.scheduler.is_dense() ? 1 : 2) * contention_time /
                         (1 + count_uncovered(*position));
  const Duration min_delay = position->chunk_index == 0 && (!is_streamed_ || unverified_head_)
                                 ? Duration{}
                                 : contention_time / 4;
  burst_at_ = std::max(paused_until_, environment_.get_time() + min_delay) +
              environment_.draw_delay({}, delay);
}

void OrderFlood::transmit_next(Instant /*now*/) {
  burst_at_ = kNever;
  const Burst frames = build_burst();
  if (frames.empty()) return schedule_burst();
  sending_count_ = static_cast<std::uint8_t>(frames.size());
  const bool is_urgent = burst_end_.chunk_index == 1 || is_streamed_;
  links_.transmitter.send_broadcast(frames,
                                    is_urgent ? BroadcastMode::kUrgent : BroadcastMode::kAwake);
}

Burst OrderFlood::build_burst() {
  Burst frames;
  const auto add_chunk = [&](const OrderChunkMessage& message) {
    burst_end_ = get_successor(message.position);
    if (frames.empty()) cursor_ = message.position;
    if (frames.empty() && count_uncovered(message.position) == 0) {
      cursor_ = burst_end_;
    } else {
      frames.push_back(encode_order_broadcast(environment_.own_id, message));
    }
  };
  if (const auto head = std::exchange(unverified_head_, std::nullopt)) {
    add_chunk(*head);
    return frames;
  }
  for (auto position = find_chunk(cursor_); position; position = find_chunk(burst_end_)) {
    // A group ends at a multiple of its size. Only short orders share one.
    const bool starts_group = position->chunk_index == 0
                                  ? burst_end_.chunk_index > kMaxBurstFrameCount
                                  : position->chunk_index % kMaxBurstFrameCount == 0;
    if (is_group_incomplete(*position) || (is_streamed_ && starts_group && !frames.empty())) break;
    if (is_last_chunk_held(*position)) {
      add_chunk(*last_chunk_);
      break;
    }
    const std::size_t order_index =
        revocations_.find_readable_order(position->order_id).value_or(0);
    const auto chunk = revocations_.read_chunk(order_index, position->chunk_index);
    add_chunk(
        {stream_.get_target_epoch(), *position, chunk.value_or(OrderChunk{}), 0, is_streamed_});
    // A chunk that followed a head would force its receivers to verify before they relay.
    if (frames.size() == kMaxBurstFrameCount ||
        (!is_streamed_ && !frames.empty() && position->chunk_index == 0))
      break;
  }
  return frames;
}

void OrderFlood::handle_transmit_result(Neighbor* /*neighbor*/, const TransmitResult& result) {
  const int frame_count = std::exchange(sending_count_, 0);
  if (result.status == TransmitStatus::kSent) {
    cursor_ = burst_end_;
    // A radio hears one burst at a time, so the relays of one must finish before the next arrives.
    const Duration relay_time =
        is_streamed_ ? frame_count * kStreamFrameTimes *
                           environment_.settings.profile.get_airtime(kMaxAirFrameBytes)
                     : (2 * frame_count - 1) * environment_.get_contention_time();
    paused_until_ = environment_.get_time() + kSignatureCheckTime + relay_time;
  }
  schedule_burst();
}

}  // namespace fieldmesh
