#include "core/epoch/key_disseminator.h"

namespace fieldmesh {
namespace {

/// The statuses that a node gets on average if none of its neighbours has heard it offer the key.
constexpr unsigned kStatusRedundancy = 2;
/// The average number of offers that a node can hear after the first ones, which often collide.
constexpr unsigned kLateOfferRedundancy = 3;
/// Beyond this count, a first offer has wraps only for neighbours that were sent none.
constexpr std::size_t kMinFirstWrapCount = 6;
/// A neighbour with at most this many links may sleep through the wave.
constexpr unsigned kMaxSparseLinkCount = 7;
/// A link to such a neighbour with at most this many common neighbours may hold up the key.
constexpr std::size_t kMaxBridgeCommonCount = 2;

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
  phase_ = Phase::kOffer;
  adopted_at_ = environment_.get_time();
  // The nodes at the front go first.
  const auto unserved_count = static_cast<int>(find_unserved(1).size());
  expires_at_ = environment_.get_time() +
                environment_.draw_delay({}, 2 * get_offer_time() / (1 + unserved_count));
}

void KeyDisseminator::transmit_next(Instant now) {
  const Phase phase = phase_;
  if (phase == Phase::kRepeatRepair) {
    expires_at_ = kNever;
    return send_statuses(/*is_last_repair=*/true);
  }
  // The generator repeats its offer unless a neighbour has passed the key on.
  const bool is_only_holder = coverage_.holders.empty();
  const bool is_late_offer_due = phase == Phase::kRepairBridges && draw_late_offer();
  if (is_late_offer_due ||
      !find_unserved(phase == Phase::kOffer || is_only_holder ? kRedundancyConstant : 1).empty())
    broadcast_offer();
  has_offered_key_ = true;
  expires_at_ = kNever;
  if (phase == Phase::kOffer) {
    phase_ = Phase::kRepairBridges;
    expires_at_ = now + environment_.draw_delay(get_repair_delay(), 2 * get_repair_delay());
  } else if (phase == Phase::kRepairAll || is_only_holder) {
    send_statuses(/*is_last_repair=*/true);
    // While the mesh is awake, beacons are too short to reach a node that sleeps.
    if (phase == Phase::kRepairAll && links_.duty_cycle.is_mesh_awake(now)) {
      phase_ = Phase::kRepeatRepair;
      expires_at_ = now + environment_.get_reply_timeout();
    }
  } else if (!links_.scheduler.is_dense()) {  // There, every node hears some offer.
    send_statuses(/*is_last_repair=*/false);
    phase_ = Phase::kRepairAll;
    // By then nearly every neighbour has sent a beacon under the key.
    expires_at_ = now + 2 * environment_.get_reply_timeout();
  }
}

bool KeyDisseminator::draw_late_offer() {
  return wave_.are_neighbors_awake() && !links_.scheduler.is_dense() &&
         !find_unserved(UINT8_MAX).empty() &&
         environment_.draw_index(1 + links_.neighbors.get_sessions().size()) < kLateOfferRedundancy;
}

Duration KeyDisseminator::get_offer_time() const {
  return wave_.are_neighbors_awake() ? environment_.get_contention_time()
                                     : environment_.get_hop_time();
}

NeighborSet KeyDisseminator::find_unserved(unsigned wrap_count_limit) const {
  NeighborSet unserved;
  for (const NeighborIndex index : links_.neighbors.get_sessions() - coverage_.holders) {
    if (links_.neighbors[index].is_alive() && coverage_.wrap_counts[index] < wrap_count_limit &&
        key_manager_.may_share_key(links_.neighbors[index].id)) {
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
    // Each wrap delays the front by a hash.
    if (!index || (phase_ == Phase::kOffer && offer.wraps.size() >= kMinFirstWrapCount &&
                   coverage_.wrap_counts[*index] > 0))
      break;
    candidates.erase(*index);
    const Neighbor& receiver = links_.neighbors[*index];
    offer.wraps.push_back({get_short_id(receiver.id), key_manager_.wrap_key_for(receiver)});
    ++coverage_.wrap_counts[*index];
  }
  links_.transmitter.send_broadcast(
      encode_key_offer(environment_.own_id, offer),
      wave_.are_neighbors_awake() ? BroadcastMode::kUrgent : BroadcastMode::kAll);
}

void KeyDisseminator::send_statuses(bool is_last_repair) {
  // Anyone can send an offer in a neighbour's name, so the last repair ignores the coverage.
  const NeighborSet candidates =
      phase_ >= Phase::kRepairAll ? links_.neighbors.get_sessions() : find_unserved(UINT8_MAX);
  NeighborSet silent;
  for (const NeighborIndex index : links_.neighbors.get_sessions()) {
    if (links_.neighbors[index].heard_at <= adopted_at_) silent.insert(index);
  }
  const NeighborSet possibly_asleep = silent - flood_.get_relays() - coverage_.holders;
  const KeyId key_id = links_.keys.get_adopted_key().get_id();
  for (const NeighborIndex index : candidates) {
    Neighbor& neighbor = links_.neighbors[index];
    if ((!silent.contains(index) && neighbor.shown_key_id == key_id) || !neighbor.is_alive())
      continue;
    // The common neighbours that have the key draw too, and across a bridge there are none.
    NeighborSet common = links_.neighbors.find_common(neighbor);
    if (is_last_repair) common = common - silent;
    const bool is_at_risk =
        common.empty() ||
        (neighbor.live_neighbors.estimate_size() <= kMaxSparseLinkCount &&
         (possibly_asleep.contains(index) || common.size() <= kMaxBridgeCommonCount));
    if ((!is_last_repair && !is_at_risk) ||
        environment_.draw_index(1 + common.size()) >= kStatusRedundancy)
      continue;
    // A status takes many attempts on such a link, and the common neighbours have better ones.
    if (neighbor.quality.get_signal() < kGoodSnrDb && !is_at_risk) continue;
    // A strobe for its sample reaches it in either case.
    if (possibly_asleep.contains(index)) neighbor.awake_until = {};
    monitor_.schedule_status(index);
  }
}

}  // namespace fieldmesh
