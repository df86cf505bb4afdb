#include "core/epoch/key_spreader.h"

#include <utility>

namespace fieldmesh {
namespace {

/// A node broadcasts if a neighbour has been sent fewer wraps than this.
constexpr unsigned kSufficientWrapCount = 3;
/// A neighbour with fewer links than this gets a status: a few collisions can destroy every offer.
constexpr unsigned kSufficientLinkCount = 8;
constexpr unsigned kMaxRoundCount = 4;
/// Beside a long order a frame holds fewer wraps than this, and further frames follow it.
constexpr std::size_t kMinBurstWrapCount = 8;
/// Concurrent announcements can all be lost at a sleeping node, which would then wait for a beacon.
/// So about this many of its neighbours announce again when the channel is quiet.
constexpr unsigned kLateOfferCount = 2;
/// Up to this many revoked ids, a state digest takes one hash and needs no rate limit.
constexpr std::uint32_t kMaxCheapPreviewIdCount = 256;

}  // namespace

KeySpreader::KeySpreader(Environment& environment, Links& links, EpochKeeper& keeper,
                         NeighborMonitor& monitor, OrderBroadcaster& broadcaster)
    : environment_(environment),
      links_(links),
      keeper_(keeper),
      monitor_(monitor),
      broadcaster_(broadcaster) {}

void KeySpreader::handle_offer(const Frame& frame) {
  const auto offer = parse_key_offer(frame);
  if (!offer) return environment_.count_drop(DropReason::kMalformed);
  Neighbor* sender = links_.neighbors.find_session(frame.header.source);
  if (sender != nullptr && !has_key(offer->commitment)) {
    // Checking the order at hand may remove `sender`.
    verify_order();
    if (!sender->has_session()) return;
    if (!accept_offer(*sender, *offer)) {
      monitor_.report_evidence(
          *sender, is_preferable(*offer) ? Evidence::kNewerState : Evidence::kInconsistency);
      if (is_preferable(*offer)) {
        broadcaster_.handle_unusable_offer(*sender);
        monitor_.require_link({sender->id, sender->quality.get_signal()}, offer->epoch);
        await_own_wrap();
      }
    }
  }
  if (sender == nullptr && !unverified_) monitor_.report_epoch(offer->epoch);
  if (offer->wakes_neighbors) record_announcement();
  // Tracking another key would reset round_count, and the node would offer its own without end.
  const bool is_spreading = unverified_ || offer_at_ != kNever || repair_at_ != kNever;
  if (!is_spreading) track_key(offer->commitment);
  if (offer->commitment == coverage_.commitment) record_coverage(sender, *offer);
}

void KeySpreader::await_own_wrap() {
  const Instant now = environment_.get_time();
  if (now < hinted_awake_until_ || !wake_budget_.try_consume_token(now)) return;
  const Duration duration = 2 * environment_.get_reply_timeout();
  hinted_awake_until_ = now + duration;
  links_.duty_cycle.keep_awake(duration);
}

void KeySpreader::record_announcement() {
  if (!links_.scheduler.is_dense()) return;
  const Instant now = environment_.get_time();
  if (now >= crowd_awake_until_) crowd_awake_until_ = now + 2 * environment_.get_reply_timeout();
  await_own_wrap();
}

bool KeySpreader::has_key(const KeyCommitment& commitment) const {
  return links_.keys.find_key(commitment) != nullptr ||
         (unverified_ && unverified_->key.commitment == commitment);
}

bool KeySpreader::is_preferable(const KeyOffer& offer) const {
  if (!links_.keys.has_key()) return true;
  const EpochKey& key = links_.keys.get_adopted_key();
  return offer.epoch == key.epoch ? has_better_rank(offer.commitment, key.commitment)
                                  : offer.epoch > key.epoch;
}

bool KeySpreader::accept_offer(const Neighbor& sender, const KeyOffer& offer) {
  if (offer.epoch <= keeper_.get_state().epoch) {
    const auto key = unwrap_own_key(sender, offer, keeper_.get_state());
    if (key) keeper_.add_key(*key);
    return key.has_value();
  }

  const auto head = parse_order_head(offer.order);
  if (!head || head->chunk_count != 1 || head->contains_id(sender.id) ||
      head->contains_id(environment_.own_id) ||
      environment_.get_time() < forgery_budgets_[sender.index].get_available_time()) {
    return false;
  }
  // A wrap can only be checked against the new state, and computing that reads every stored id.
  if (std::ranges::count(offer.wraps, get_short_id(environment_.own_id),
                         &KeyOffer::Wrap::receiver) == 0 ||
      (keeper_.get_state().revoked_count > kMaxCheapPreviewIdCount &&
       !preview_budget_.try_consume_token(environment_.get_time()))) {
    return false;
  }
  const RevocationState state = keeper_.get_revocations().preview_state(*head);
  const auto key = state.epoch == offer.epoch ? unwrap_own_key(sender, offer, state) : std::nullopt;
  if (!key) return false;

  unverified_ = {sender.id, state, *key, OrderChunk(offer.order)};
  track_key(key->commitment);
  await_own_wrap();
  verify_at_ = environment_.get_time();
  if (verify_at_ >= early_relay_suspended_until_) {
    links_.transmitter.cancel_transmit();
    schedule_offer();
    verify_at_ = offer_at_ + environment_.get_hop_time();  // In case the radio stays busy.
  }
  return true;
}

std::optional<EpochKey> KeySpreader::unwrap_own_key(const Neighbor& sender, const KeyOffer& offer,
                                                    const RevocationState& state) {
  const WrapContext context{sender.id, environment_.own_id, state, offer.commitment, offer.order};
  for (const auto& [receiver, wrap] : offer.wraps) {
    if (receiver != get_short_id(environment_.own_id)) continue;
    auto key = unwrap_key(environment_.crypto, sender.session.pairwise_key, context, wrap);
    if (key) return key;
  }
  return std::nullopt;
}

void KeySpreader::track_key(const KeyCommitment& commitment) {
  if (coverage_.commitment != commitment) coverage_ = {.commitment = commitment};
}

void KeySpreader::record_coverage(const Neighbor* sender, const KeyOffer& offer) {
  if (sender != nullptr) coverage_.holders.insert(sender->index);
  for (const NeighborIndex index : links_.neighbors.get_sessions()) {
    const NodeId id = links_.neighbors[index].id;
    if (std::ranges::count(offer.wraps, get_short_id(id), &KeyOffer::Wrap::receiver) > 0) {
      ++coverage_.wrap_counts[index];
      coverage_.awake.insert(index);
    } else if (offer.wakes_neighbors && sender != nullptr && sender->live_neighbors.contains(id)) {
      coverage_.awake.insert(index);
    }
  }
}

void KeySpreader::verify_order() {
  verify_at_ = kNever;
  const auto unverified = std::exchange(unverified_, std::nullopt);
  if (!unverified) return;
  offer_at_ = kNever;
  const RadioContent radio_content = std::exchange(radio_content_, RadioContent::kUnknown);
  const Neighbor* sender = links_.neighbors.find_neighbor(unverified->sender);
  const auto head = parse_order_head(unverified->order);
  if (sender == nullptr || !head) return;
  if (!keeper_.merge_offered_order(unverified->state.epoch, *head, radio_content)) {
    forgery_budgets_[sender->index].consume_token(environment_.get_time());
    links_.transmitter.cancel_transmit();
    early_relay_suspended_until_ = environment_.get_time() + kEarlyRelaySuspension;
  } else if (keeper_.get_state().digest == unverified->state.digest) {
    keeper_.add_key(unverified->key);
  }
}

void KeySpreader::handle_state_change() {
  // An unverified order was previewed against the old state. Its sender is asked again.
  if (const auto unverified = std::exchange(unverified_, std::nullopt)) {
    const Neighbor* sender = links_.neighbors.find_session(unverified->sender);
    if (sender != nullptr && unverified->state.digest != keeper_.get_state().digest) {
      monitor_.schedule_query(sender->index);
    }
  }
  radio_content_ = RadioContent::kUnknown;
  offer_at_ = verify_at_ = repair_at_ = kNever;
}

void KeySpreader::handle_key_adoption() {
  if (unverified_) return;  // The key is about to be superseded.
  track_key(links_.keys.get_adopted_key().commitment);
  schedule_offer();
  // In low power, a neighbour that got the key has announced its own offer within two hop times.
  repair_at_ = offer_at_ + (environment_.is_low_power() ? 2 * environment_.get_hop_time()
                                                        : environment_.get_reply_timeout());
  wake_budget_ = {};
  links_.duty_cycle.keep_awake(2 * environment_.get_reply_timeout());
}

void KeySpreader::schedule_offer() {
  const Instant now = environment_.get_time();
  const Duration contention_time = environment_.get_contention_time();
  if (coverage_.round_count > 0) {
    // A later round waits until the neighbours' own offers have been overheard.
    offer_at_ =
        now + 4 * contention_time + environment_.draw_delay({}, environment_.get_hop_time());
  } else if (links_.scheduler.is_dense()) {
    offer_at_ = now + environment_.draw_delay({}, contention_time);
  } else {
    // The nodes at the front go first.
    const auto new_count = static_cast<int>((find_unserved(1) - coverage_.awake).size());
    offer_at_ = now + environment_.draw_delay({}, 2 * contention_time / (1 + new_count));
  }
}

void KeySpreader::run_timers(Instant now) {
  if (now >= verify_at_) verify_order();
  if (now >= repair_at_) repair_coverage(now);
}

void KeySpreader::transmit_next(Instant now) {
  offer_at_ = kNever;
  if (unverified_) {
    broadcast_offer(unverified_->state, unverified_->key, unverified_->order);
    if (!links_.transmitter.is_idle()) radio_content_ = RadioContent::kNoOldKey;
    verify_at_ = now;  // The CPU checks the signature while the radio sends.
  } else if (links_.keys.has_key()) {
    // An order that the neighbours already have would only displace wraps.
    broadcast_offer(
        keeper_.get_state(), links_.keys.get_adopted_key(),
        broadcaster_.has_carried(keeper_.get_state()) ? OrderChunk{} : keeper_.read_recent_order());
    if (coverage_.round_count < kMaxRoundCount) schedule_offer();
  }
}

void KeySpreader::handle_transmit_result(Neighbor* /*neighbor*/, const TransmitResult& /*result*/) {
  radio_content_ = RadioContent::kUnknown;
}

NeighborSet KeySpreader::find_unserved(unsigned wrap_count_limit) const {
  NeighborSet unserved;
  for (const NeighborIndex index : links_.neighbors.get_sessions()) {
    if (links_.neighbors[index].is_alive() && !coverage_.holders.contains(index) &&
        coverage_.wrap_counts[index] < wrap_count_limit) {
      unserved.insert(index);
    }
  }
  return unserved;
}

bool KeySpreader::should_wake_neighbors() {
  if (!environment_.is_low_power()) return false;
  const std::size_t asleep_count = (find_unserved(1) - coverage_.awake).size();
  if (asleep_count > 1 && !links_.scheduler.is_dense()) return true;
  // Concurrent announcements jam each other, so only a few of the other nodes send one: mostly
  // those with many sleeping neighbours, and more of them in each round.
  return asleep_count > 0 &&
         environment_.draw_index(links_.neighbors.get_sessions().size() +
                                 std::size_t{2} * (links_.scheduler.is_dense() ? 48 : 0)) <
             2 * asleep_count << (2 * coverage_.round_count);
}

void KeySpreader::broadcast_offer(const RevocationState& state, const EpochKey& key,
                                  ByteView order) {
  const NeighborSet sessions = links_.neighbors.get_sessions();
  if (environment_.get_time() < std::max(crowd_awake_until_, broadcaster_.get_awake_time()))
    coverage_.awake = sessions;
  const NeighborSet was_awake = coverage_.awake;
  const bool wakes_neighbors = should_wake_neighbors();
  if (wakes_neighbors || !environment_.is_low_power()) coverage_.awake = sessions;
  const NeighborSet asleep = sessions - coverage_.awake;
  const unsigned sufficient_count = coverage_.round_count++ == 0 ? kSufficientWrapCount : 1;
  if ((find_unserved(sufficient_count) - asleep).empty()) return;
  const auto head = parse_order_head(order);
  KeyOffer offer{.wakes_neighbors = wakes_neighbors,
                 .epoch = state.epoch,
                 .commitment = key.commitment,
                 .order = order};
  NeighborSet candidates = find_unserved(UINT8_MAX) - asleep;
  Burst frames;
  for (std::size_t wrap_count = 0; !frames.full();) {
    const auto index = candidates.find_minimum([&](NeighborIndex candidate) {
      return std::tuple(coverage_.wrap_counts[candidate], was_awake.contains(candidate),
                        environment_.draw_index(256));
    });
    if (!index) break;
    candidates.erase(*index);
    const Neighbor& receiver = links_.neighbors[*index];
    // Until the order is verified, the nodes that it revokes still have sessions.
    if (head && head->contains_id(receiver.id)) continue;
    offer.wraps.push_back(
        {get_short_id(receiver.id), keeper_.wrap_key_for(receiver, state, key, order)});
    ++coverage_.wrap_counts[*index];
    ++wrap_count;
    if (offer.wraps.size() < offer.get_wrap_capacity()) continue;
    frames.push_back(encode_key_offer(environment_.own_id, offer));
    offer.wraps.clear();
    if (wrap_count >= kMinBurstWrapCount) break;
  }
  if (!offer.wraps.empty()) frames.push_back(encode_key_offer(environment_.own_id, offer));
  if (frames.empty()) return;
  links_.transmitter.send_broadcast(frames, wakes_neighbors ? Audience::kAll : Audience::kAwake);
}

void KeySpreader::repair_coverage(Instant now) {
  repair_at_ = kNever;
  if (broadcaster_.has_pending_burst()) {
    repair_at_ = now + environment_.get_reply_timeout();  // The offers have not started.
    return;
  }
  // A node that heard any offer asks for itself. Links that carry routes connect the whole mesh,
  // so a status over those with few common neighbours reaches the nodes that may have heard none.
  for (const NeighborIndex index : find_unserved(UINT8_MAX)) {
    const Neighbor& neighbor = links_.neighbors[index];
    const std::size_t chance_count = coverage_.wrap_counts[index] +
                                     links_.neighbors.find_matching(neighbor.live_neighbors).size();
    const bool may_have_missed_offers =
        chance_count < kSufficientChanceCount ||
        neighbor.live_neighbors.estimate_size() < kSufficientLinkCount;
    if (now - neighbor.used_at < kActivityTimeout && may_have_missed_offers) {
      monitor_.schedule_status(index);
    }
  }
  if (environment_.is_low_power() && !links_.scheduler.is_dense()) schedule_late_offer(now);
}

void KeySpreader::schedule_late_offer(Instant now) {
  if (environment_.draw_index(links_.neighbors.get_sessions().size() + 1) >= kLateOfferCount)
    return;
  coverage_ = {.commitment = coverage_.commitment,
               .holders = coverage_.holders,
               .round_count = kMaxRoundCount - 1};
  const Duration hop_time = environment_.get_hop_time();
  offer_at_ = now + environment_.draw_delay(2 * hop_time, 10 * hop_time);
}

}  // namespace fieldmesh
