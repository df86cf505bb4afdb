// A fixed-size lower bound on a revocation state. It outlives the orders that prove the state, so a
// node can tell that it lacks one that was corrupted or could not be written.
// See docs/storage.md#the-floor.
#pragma once

#include <optional>

#include "core/base/types.h"

namespace fieldmesh {

struct StateFloor {
  Epoch epoch{};
  /// Of the only state at `epoch` that reaches the floor, if that is known.
  std::optional<StateDigest> digest;
  std::uint32_t rotation_count = 0;
  /// Saturating counts of the revoked ids by id modulo 32. A newer id with the same remainder
  /// hides a missing one, which only an IdChecksum then reveals.
  Bytes<32> id_counts{};

  /// `id` must not have been counted before.
  void count_id(NodeId id);
  /// Returns the count that includes `id`.
  std::uint8_t get_count(NodeId id) const {
    return id_counts[to_underlying(id) % id_counts.size()];
  }
  /// Makes this a lower bound of every state that includes both states.
  void raise_to(const StateFloor& other);
  /// False if the state that `summary` describes exactly cannot include the one bounded here.
  bool is_reached_by(const StateFloor& summary) const;
};

}  // namespace fieldmesh
