#pragma once

#include "core/link/neighbor_table.h"

namespace fieldmesh {

/// The neighbours that are each due one frame, as soon as their links allow.
class NeighborQueue {
 public:
  explicit NeighborQueue(NeighborTable& neighbors) : neighbors_(neighbors) {}

  void insert(NeighborIndex index) { pending_.insert(index); }
  void assign(NeighborSet indexes) { pending_ = indexes; }

  Instant get_deadline() const {
    return pending_.empty() ? kNever : find_earliest().quality.get_retry_time();
  }

  /// The queue must not be empty.
  Neighbor& pop_earliest() {
    Neighbor& neighbor = find_earliest();
    pending_.erase(neighbor.index);
    return neighbor;
  }

  /// Queues the neighbour again if its frame failed and its link is still alive.
  void record_result(const Neighbor* neighbor, const TransmitResult& result) {
    if (neighbor != nullptr && neighbor->is_alive() && result.status != TransmitStatus::kSent) {
      insert(neighbor->index);
    }
  }

 private:
  Neighbor& find_earliest() const {
    const auto get_retry_time = [this](NeighborIndex index) {
      return neighbors_[index].quality.get_retry_time();
    };
    return neighbors_[pending_.find_minimum(get_retry_time).value_or(0)];
  }

  NeighborTable& neighbors_;
  NeighborSet pending_;
};

}  // namespace fieldmesh
