#include "core/epoch/key_disseminator.h"

namespace fieldmesh {
namespace {

/// A neighbour with fewer links than this gets a status: a few collisions can destroy every offer.
constexpr unsigned kSufficientLinkCount = 8;
/// By the last expiry, every neighbour that has the key has usually been heard offering it.
constexpr unsigned kMaxExpiryCount = 3;
constexpr int kFirstIntervalContentionTimes = 4;

}  // namespace

void KeyDisseminator::handle_offer(const Neighbor* sender, const KeyOffer& offer) {
  if (sender != nullptr) receive_key(*sender, offer);
  // A running timer keeps the coverage of the adopted key.
  if (expires_at_ == kNever) track_key(offer.commitment);
  if (offer.commitment != coverage_.commitment) return;
  if (sender != nullptr) coverage_.holders.insert(sender->index);
  for (const KeyOffer::Wrap& wrap : offer.wraps) {
    const Neighbor* receiver = links_.neighbors.find_alive(wrap.receiver);
    if (receiver != nullptr) ++coverage_.wrap_counts[receiver->index];
  }
}

void KeyDisseminator::receive_key(const Neighbor& sender, const KeyOffer& offer) {
  const RevocationState& state = key_manager_.get_state();
  // A known key may have been refused from a neighbour that has used up its quota.
  const bool is_useful = links_.keys.find_key(offer.commitment) == nullptr ||
                         key_manager_.would_adopt(offer.epoch, offer.commitment);
  if (offer.epoch != state.epoch || !is_useful) return;
  const WrapContext context{sender.id, environment_.own_id, state, offer.commitment};
  for (const auto& [receiver, wrap] : offer.wraps) {
    if (receiver != get_short_id(environment_.own_id)) continue;
    const auto key = unwrap_key(environment_.crypto, sender.session.pairwise_key, context, wrap);
    if (key) return key_manager_.add_key(*key, sender.id);
  }
}

void KeyDisseminator::track_key(const KeyCommitment& commitment) {
  if (coverage_.commitment != commitment) coverage_ = {.commitment = commitment};
}

void KeyDisseminator::handle_state_change() {
  expires_at_ = kNever;
  has_offered_key_ = false;
}

void KeyDisseminator::handle_key_adoption() {
  track_key(links_.keys.get_adopted_key().commitment);
  expiry_count_ = 0;
  // The nodes at the front go first.
  const auto unserved_count = static_cast<int>(find_unserved(1).size());
  expires_at_ =
      environment_.get_time() +
      environment_.draw_delay({}, 2 * environment_.get_contention_time() / (1 + unserved_count));
}

void KeyDisseminator::transmit_next(Instant now) {
  has_offered_key_ = true;
  // The generator repeats its offer until a neighbour passes the key on.
  const bool is_only_holder = coverage_.holders.empty();
  if (!find_unserved(expiry_count_ == 0 || is_only_holder ? kRedundancyConstant : 1).empty())
    broadcast_offer();
  const Duration interval =
      kFirstIntervalContentionTimes * environment_.get_contention_time() * (1U << expiry_count_);
  expires_at_ = now + environment_.draw_delay(interval, 2 * interval);
  if (++expiry_count_ < kMaxExpiryCount) return;
  expires_at_ = kNever;
  // In a dense layout every node hears some offer.
  if (is_only_holder || !links_.scheduler.is_dense()) send_statuses();
}

NeighborSet KeyDisseminator::find_unserved(unsigned wrap_count_limit) const {
  NeighborSet unserved;
  for (const NeighborIndex index : links_.neighbors.get_sessions() - coverage_.holders) {
    if (links_.neighbors[index].is_alive() && coverage_.wrap_counts[index] < wrap_count_limit) {
      unserved.insert(index);
    }
  }
  return unserved;
}

void KeyDisseminator::broadcast_offer() {
  const EpochKey& key = links_.keys.get_adopted_key();
  KeyOffer offer{.epoch = key.epoch, .commitment = key.commitment};
  NeighborSet candidates = find_unserved(UINT8_MAX);
  while (!offer.wraps.full()) {
    const auto index = candidates.find_minimum([&](NeighborIndex candidate) {
      return std::pair(coverage_.wrap_counts[candidate], environment_.draw_index(256));
    });
    if (!index) break;
    candidates.erase(*index);
    const Neighbor& receiver = links_.neighbors[*index];
    offer.wraps.push_back({get_short_id(receiver.id), key_manager_.wrap_key_for(receiver)});
    ++coverage_.wrap_counts[*index];
  }
  links_.transmitter.send_broadcast(encode_key_offer(environment_.own_id, offer),
                                    BroadcastMode::kAwake);
}

void KeyDisseminator::send_statuses() {
  for (const NeighborIndex index : find_unserved(UINT8_MAX)) {
    const Neighbor& neighbor = links_.neighbors[index];
    const std::size_t chance_count = coverage_.wrap_counts[index] +
                                     links_.neighbors.find_matching(neighbor.live_neighbors).size();
    const bool may_have_missed_offers =
        chance_count < kRedundancyConstant ||
        neighbor.live_neighbors.estimate_size() < kSufficientLinkCount;
    if (may_have_missed_offers) {
      monitor_.schedule_status(index);
    }
  }
}

}  // namespace fieldmesh
