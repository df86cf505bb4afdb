#include "core/epoch/reconciler.h"

namespace fieldmesh {
namespace {

/// After a boot, how long other neighbours get to report once the first link is ready.
constexpr int kStabilizationReplyTimeouts = 8;
/// Bounds the delay that an insider can cause by claiming an epoch that it cannot prove.
constexpr Duration kMaxReconciliationTime = 20s;
/// A forged hello can cause an introduction, so a longer order waits for a request.
constexpr std::uint8_t kMaxUnrequestedChunkCount = 3;

}  // namespace

Reconciler::Reconciler(Environment& environment, Links& links, NeighborMonitor& monitor,
                       KeyManager& key_manager, OrderFetcher& fetcher)
    : environment_(environment),
      links_(links),
      monitor_(monitor),
      key_manager_(key_manager),
      fetcher_(fetcher) {}

void Reconciler::handle_status(const AuthenticatedFrame& frame, std::int8_t snr_db) {
  const auto status = parse_status(frame.payload);
  if (!status) return environment_.count_drop(DropReason::kMalformed);
  Neighbor& sender = frame.sender;
  const NeighborIndex index = sender.index;

  received_snr_db_[index] = snr_db;
  sender.quality.set_signal(std::min(snr_db, status->snr_db));
  sender.session.boot_id = status->boot_id;
  sender.session.beacon_counter = status->beacon_counter;
  links_.restart_watch.handle_status(index, status->restart_radius, status->restart_age_s,
                                     links_.neighbors.has_many_links(), environment_.get_time());
  const bool is_ready = receive_key(sender, *status);

  // The source of a catch-up learns that it is over.
  const bool has_caught_up = is_ready && ahead_.contains(index);
  const RevocationState& state = key_manager_.get_state();
  const bool is_behind = status->epoch < state.epoch;
  for (NeighborSet* set : {&ahead_, &behind_, &same_state_, &contesting_}) set->erase(index);
  if (status->epoch > state.epoch) ahead_.insert(index);
  if (is_behind) behind_.insert(index);
  if (status->digest == state.digest) same_state_.insert(index);
  fetcher_.handle_status(sender, *status);

  const bool needs_better_key =
      is_ready &&
      key_manager_.outranks_key(links_.keys.get_adopted_key().commitment, status->key->commitment);
  if ((same_state_.contains(index) && !status->has_final_key_order && has_final_key_order()) ||
      (needs_better_key &&
       has_better_rank(status->key->commitment, links_.keys.get_adopted_key().commitment)))
    contesting_.insert(index);
  // Both ends wait for the same offers, and the first to get a key queries the other.
  const bool awaits_key = same_state_.contains(index) && !status->key && !links_.keys.has_key();
  monitor_.handle_status(
      sender, {.is_query = status->is_query,
               .is_ready = is_ready,
               .is_catching_up = awaits_key || is_behind || fetcher_.get_sources().contains(index),
               .needs_status = needs_better_key || is_behind || has_caught_up});
}

bool Reconciler::receive_key(Neighbor& sender, const StatusMessage& status) {
  if (!status.key || status.digest != key_manager_.get_state().digest ||
      !key_manager_.may_share_key(sender.id))
    return false;
  const auto key =
      unwrap_key(environment_.crypto, sender.session.pairwise_key,
                 {sender.id, environment_.own_id, key_manager_.get_state(), status.key->commitment},
                 status.key->wrap);
  if (!key) return false;
  key_manager_.add_key(*key, sender.id);
  if (links_.keys.find_key(key->commitment) == nullptr) return false;
  links_.cipher.select_traffic_key(sender, *key);
  return true;
}

void Reconciler::handle_link_change(const LinkEvent& event) {
  const NeighborIndex index = event.index;
  if (!event.is_alive()) ahead_.erase(index);
  if (!event.has_session() || event.state == LinkState::kReady) behind_.erase(index);
  // A neighbour that has caught up with this node may show it by traffic instead of a status.
  if (event.state == LinkState::kReady &&
      links_.neighbors[index].session.highest_epoch == key_manager_.get_state().epoch) {
    same_state_.insert(index);
  }
  if (!event.has_session()) {
    same_state_.erase(index);
  } else if (event.previous_state == LinkState::kUnauthenticated) {
    received_snr_db_[index] = links_.neighbors[index].quality.get_signal();
  }
}

void Reconciler::handle_state_change() {
  same_state_.clear();
  contesting_.clear();
  // A node that learns of its own revocation gets no key, but still passes the order on. One that
  // has lost an order asks for it.
  const RevocationLog& revocations = key_manager_.get_revocations();
  if (!revocations.is_revoked(environment_.own_id) && !revocations.has_lost_orders()) return;
  for (const NeighborIndex index : links_.neighbors.get_sessions()) monitor_.schedule_query(index);
}

Instant Reconciler::run_timers(Instant now) {
  if (!is_reconciled_) check_reconciliation(now);
  return reconciliation_check_at_;
}

void Reconciler::check_reconciliation(Instant now) {
  const Duration stabilization_time =
      kStabilizationReplyTimeouts * environment_.get_reply_timeout();
  if (reconciliation_limit_ == kNever) {
    if (same_state_.empty()) return;
    reconciliation_limit_ = now + kMaxReconciliationTime;
  } else if (now < reconciliation_check_at_) {
    return;
  } else {
    is_reconciled_ = ahead_.empty() || now >= reconciliation_limit_;
  }
  reconciliation_check_at_ = is_reconciled_ ? kNever : now + stabilization_time;
}

Burst Reconciler::seal_statuses(Neighbor& neighbor, bool is_query) {
  Burst frames;
  if (behind_.contains(neighbor.index)) {
    append_newest_order(neighbor, frames);
  } else if (contesting_.contains(neighbor.index) && has_final_key_order()) {
    append_order(neighbor, key_manager_.get_revocations().get_final_key_index().get_order_index(),
                 frames);
  }
  contesting_.erase(neighbor.index);
  frames.push_back(seal_status(neighbor, is_query));
  return frames;
}

void Reconciler::append_introduction(Neighbor& neighbor, Epoch neighbor_epoch, Burst& frames) {
  if (neighbor_epoch < get_epoch()) append_newest_order(neighbor, frames);
  frames.push_back(seal_status(neighbor, false, neighbor.quality.get_signal()));
}

void Reconciler::append_newest_order(Neighbor& neighbor, Burst& frames) {
  const std::size_t order_count = key_manager_.get_revocations().get_order_count();
  if (order_count != 0) append_order(neighbor, order_count - 1, frames);
}

void Reconciler::append_order(Neighbor& neighbor, std::size_t order_index, Burst& frames) {
  const RevocationLog& revocations = key_manager_.get_revocations();
  if (revocations.read_chunk(order_index, kMaxUnrequestedChunkCount)) return;
  for (ExpectedChunk position{revocations.get_order_id(order_index), 0};
       const auto chunk = revocations.read_chunk(order_index, position.chunk_index);
       ++position.chunk_index) {
    frames.push_back(
        links_.cipher.seal_frame(neighbor, FrameType::kOrderChunk,
                                 encode_order_chunk_message({get_epoch(), position, *chunk})));
  }
}

FrameBuffer Reconciler::seal_status(Neighbor& neighbor, bool is_query, std::int8_t snr_db) {
  const RevocationState& state = key_manager_.get_state();
  StatusMessage status{.is_query = is_query,
                       .snr_db = snr_db,
                       .boot_id = links_.boot_id,
                       .beacon_counter = links_.beacon_counter,
                       .epoch = state.epoch,
                       .digest = state.digest,
                       .is_unconfirmed = is_state_unconfirmed(),
                       .has_final_key_order = has_final_key_order(),
                       .restart_radius = links_.restart_watch.get_radius(environment_.get_time()),
                       .restart_age_s = links_.restart_watch.get_age_s(environment_.get_time())};
  if (links_.keys.has_key() && key_manager_.may_share_key(neighbor.id)) {
    const EpochKey& key = links_.keys.get_adopted_key();
    status.key = {key.commitment, key_manager_.wrap_key_for(neighbor)};
  }
  return links_.cipher.seal_frame(neighbor, FrameType::kStatus, encode_status(status));
}

}  // namespace fieldmesh
