#include "core/epoch/replica_tracker.h"

#include <utility>

#include "core/epoch/status_message.h"

namespace fieldmesh {

ReplicaTracker::ReplicaTracker(Environment& environment, const NeighborTable& neighbors,
                               const RevocationLog& revocations, NeighborMonitor& monitor)
    : environment_(environment),
      neighbors_(neighbors),
      revocations_(revocations),
      monitor_(monitor) {}

Replicas ReplicaTracker::poll_replicas(std::span<const NodeId> ignored_ids,
                                       bool accepts_unconfirmed, bool needs_final_key_order) {
  if (revocations_.has_lost_orders()) return {};
  Replicas replicas;
  for (const auto& [id, is_unconfirmed, has_final_key_order] : replicas_) {
    if (!replicas.full() && (accepts_unconfirmed || !is_unconfirmed) &&
        (has_final_key_order || !needs_final_key_order) &&
        !std::ranges::binary_search(ignored_ids, id))
      replicas.push_back(id);
  }
  if (!replicas.full() && environment_.get_time() >= query_at_)
    query_neighbors(replicas, ignored_ids);
  return replicas;
}

void ReplicaTracker::handle_status(const AuthenticatedFrame& frame) {
  const Neighbor& sender = frame.sender;
  if (!sender.has_session() || revocations_.may_have_lost_id(sender.id)) return;
  const auto status = parse_status(frame.payload);
  if (!status || status->digest != revocations_.get_state().digest) return;
  Replica* replica = std::ranges::find(replicas_, sender.id, &Replica::id);
  if (replica == replicas_.end()) replica = &replicas_.push_back_evicting({sender.id});
  replica->is_unconfirmed = status->is_unconfirmed;
  replica->has_final_key_order = status->has_final_key_order;
}

void ReplicaTracker::clear_replicas() {
  replicas_.clear();
  queried_.clear();
}

void ReplicaTracker::handle_state_change() {
  clear_replicas();
  // By then the key has left the neighbourhood, so the queries do not compete with it.
  query_at_ = environment_.get_time() + environment_.get_reply_timeout();
}

void ReplicaTracker::query_neighbors(const Replicas& known_ids,
                                     std::span<const NodeId> ignored_ids) {
  query_at_ = environment_.get_time() + environment_.get_reply_timeout();
  NeighborSet candidates;
  for (const NeighborIndex index : neighbors_.get_sessions()) {
    const NodeId id = neighbors_[index].id;
    if (std::ranges::count(known_ids, id) == 0 && !std::ranges::binary_search(ignored_ids, id))
      candidates.insert(index);
  }
  if ((candidates - queried_).empty()) queried_.clear();
  for (std::size_t count = known_ids.size(); count < kReplicaCount; ++count) {
    const auto index = (candidates - queried_).find_minimum([this](NeighborIndex candidate) {
      return std::pair(!neighbors_[candidate].is_alive(), neighbors_[candidate].quality.get_cost());
    });
    if (!index) return;
    queried_.insert(*index);
    monitor_.schedule_query(*index);
  }
}

}  // namespace fieldmesh
