// Finds out which neighbours have stored the node's revocation state.
//
// A status is sealed under a pairwise key and states only what its sender has on flash, and a
// revoked node has no session. So a status with the node's own digest proves a durable copy of
// every order that changes the state at an unrevoked node, and one of its flags a copy of the order
// that names the final key. Nothing is transmitted unless the host polls.
#pragma once

#include "core/epoch/revocation_log.h"
#include "core/link/neighbor_monitor.h"
#include "core/network.h"

namespace fieldmesh {

class ReplicaTracker {
 public:
  ReplicaTracker(Environment& environment, const NeighborTable& neighbors,
                 const RevocationLog& revocations, NeighborMonitor& monitor);

  /// Returns the first known replicas outside the sorted `ignored_ids`. While there are too few, a
  /// call queries further neighbours, at most once per reply timeout. `accepts_unconfirmed` refers
  /// to StatusMessage::is_unconfirmed, and `needs_final_key_order` to has_final_key_order.
  Replicas poll_replicas(std::span<const NodeId> ignored_ids, bool accepts_unconfirmed,
                         bool needs_final_key_order = false);

  /// A neighbour may have lost its disk since its last status, so each hand-over starts with this.
  void clear_replicas();

  /// Call it after any order in the status has been merged.
  void handle_status(const AuthenticatedFrame& frame);
  void handle_state_change();

 private:
  struct Replica {
    NodeId id{};
    bool is_unconfirmed = false;
    bool has_final_key_order = false;
  };

  void query_neighbors(const Replicas& known_ids, std::span<const NodeId> ignored_ids);

  Environment& environment_;
  const NeighborTable& neighbors_;
  const RevocationLog& revocations_;
  NeighborMonitor& monitor_;
  StaticVector<Replica, kNeighborCapacity> replicas_;
  NeighborSet queried_;
  Instant query_at_{};
};

}  // namespace fieldmesh
