#include "core/epoch/order_stream.h"

namespace fieldmesh {
namespace {

/// A source that is this many epochs ahead has a backlog: about two chunks of ids beyond a partial
/// order, or a few orders beyond a whole one. The ordinary flood is faster for less.
constexpr std::uint32_t kMinPartialOrderLead = 64;
constexpr std::uint32_t kMinWholeOrderLead = 3;
/// A neighbour that other participants reach gets one in this many of its unicast adverts.
constexpr std::size_t kSharedAdvertOdds = 4;

}  // namespace

bool OrderStream::is_active() const { return environment_.get_time() < active_until_; }

Epoch OrderStream::get_target_epoch() const {
  return std::max(is_active() ? claimed_epoch_ : Epoch{}, revocations_.get_state().epoch);
}

OrderChunkMessage OrderStream::build_advert() const {
  ExpectedChunk position = revocations_.get_expected_chunk().value_or(ExpectedChunk{});
  if (!held_chunk_.empty()) ++position.chunk_index;
  return {revocations_.get_partial_epoch(), position};
}

Progress OrderStream::get_progress() const {
  const OrderChunkMessage advert = build_advert();
  return make_progress(advert.sender_epoch, advert.position.chunk_index);
}

FrameBuffer OrderStream::seal_advert(Neighbor& neighbor) const {
  return links_.cipher.seal_frame(neighbor, FrameType::kOrderChunk,
                                  encode_order_chunk_message(build_advert()));
}

void OrderStream::record_chunk(const OrderChunkMessage& message, bool is_isolated_answer) {
  const Epoch epoch = revocations_.get_partial_epoch();
  if (epoch <= reached_epoch_) return;
  reached_epoch_ = epoch;
  const Instant now = environment_.get_time();
  if (!is_active()) {
    const std::uint32_t min_lead =
        revocations_.get_expected_chunk() ? kMinPartialOrderLead : kMinWholeOrderLead;
    const bool is_far_behind =
        to_underlying(message.sender_epoch) >= to_underlying(epoch) + min_lead;
    if (!message.is_streamed && !(is_isolated_answer && is_far_behind)) return;
    claimed_epoch_ = {};
    participants_.clear();
    unicast_at_ = now + environment_.get_reply_timeout();
  }
  claimed_epoch_ = std::max(claimed_epoch_, message.sender_epoch);
  active_until_ = now + kStreamTimeout;
}

void OrderStream::schedule_advert() {
  advert_at_ = environment_.get_time() + environment_.get_contention_time();
}

void OrderStream::handle_key_adoption() {
  active_until_ = {};
  reached_epoch_ = revocations_.get_state().epoch;
}

void OrderStream::transmit_next(Instant now) {
  const bool is_broadcast_due = now >= advert_at_;
  if (is_broadcast_due) {
    advert_at_ = kNever;
  } else {
    unicast_at_ = is_active() ? now + environment_.get_reply_timeout() : kNever;
  }
  // In a dense layout, every node hears several copies of each chunk.
  if (links_.scheduler.is_dense()) return;
  if (is_broadcast_due) {
    links_.transmitter.send_broadcast(encode_order_broadcast(environment_.own_id, build_advert()),
                                      BroadcastMode::kUrgent);
  } else if (is_active()) {
    send_unicast_advert();
  }
}

void OrderStream::send_unicast_advert() {
  const NeighborSet absent = links_.neighbors.get_sessions() - participants_;
  const auto index = absent.find_minimum([this](NeighborIndex candidate) {
    const LinkQuality& quality = links_.neighbors[candidate].quality;
    return environment_.draw_index(quality.get_cost()) * (1 + quality.get_failure_count());
  });
  if (!index) return;
  Neighbor& neighbor = links_.neighbors[*index];
  const bool is_shared = !(links_.neighbors.find_common(neighbor) - absent).empty();
  if (is_shared && environment_.draw_index(kSharedAdvertOdds) != 0) return;
  neighbor.awake_until = {};
  links_.transmitter.send_unicast(neighbor, seal_advert(neighbor));
}

void OrderStream::handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) {
  if (neighbor != nullptr && result.status == TransmitStatus::kSent) record_neighbor(*neighbor);
}

}  // namespace fieldmesh
