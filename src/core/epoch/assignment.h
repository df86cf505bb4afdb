// Assignments: the root's signed table that moves controllers away from the pumps in their
// identities. An entry maps a controller to a pump, or a pump to the pump that takes all of its
// controllers. An order carries the whole table, and the highest version replaces all others.
//
// A table is encoded in 3-byte words, as one group for each pump: pump id, count, ascending ids.
// The standbys may come next (standbys.h).
// Its history may follow as groups with pump id 0. Each has a version, and the ascending ids whose
// last change that may have undone a move was in that version. It is complete after the lowest.
// A last group, with another pump id, may name the tables of the versions before this one.
#pragma once

#include <compare>
#include <optional>

#include "core/base/static_vector.h"
#include "core/base/types.h"
#include "core/limits.h"

namespace fieldmesh {

struct AssignmentTableId {
  std::uint16_t version = 0;  // 0 if there is no table.
  std::uint32_t hash = 0;

  /// True if another table may have been in force between `previous` and this one.
  bool may_skip_table(AssignmentTableId previous) const {
    return *this != previous && version != previous.version + 1;
  }
  auto operator<=>(const AssignmentTableId&) const = default;
};

/// The tables of the highest known version. There are several only if copies of one authority
/// have diverged. The one with the greatest hash is then in force, but each counts in the epoch, so
/// that a merged state always has a higher epoch than its parts.
class AssignmentState {
 public:
  static constexpr std::size_t kMaxTableCount = 4;

  /// Returns true if the epoch increment grows.
  bool add_table(AssignmentTableId id);

  AssignmentTableId get_table_in_force() const {
    return {version_, hashes_.empty() ? 0 : hashes_[hashes_.size() - 1]};
  }
  std::uint32_t get_epoch_increment() const;
  /// The input of the state digest.
  ByteBuffer<2 + 4 * kMaxTableCount> encode_state() const;

 private:
  std::uint16_t version_ = 0;
  StaticVector<std::uint32_t, kMaxTableCount> hashes_;  // Ascending.
};

/// Returns the pump of `controller`. `find_entry` maps an id to a std::optional<NodeId>.
template <typename Lookup>
NodeId follow_assignments(NodeId controller, NodeId provisioned_pump, Lookup find_entry) {
  NodeId pump = find_entry(controller).value_or(provisioned_pump);
  // The authority signs no cycle; the limit only bounds the loop.
  for (std::size_t step_count = 0; step_count < 2 * kMaxPumpCount; ++step_count) {
    const std::optional<NodeId> next = find_entry(pump);
    if (!next) break;
    pump = *next;
  }
  return pump;
}

}  // namespace fieldmesh
