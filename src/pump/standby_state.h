// The parts of a RevocationState on which a controller's standbys depend.
#pragma once

#include "core/epoch/revocation_state.h"

namespace fieldmesh {

/// The default is the state before any order.
struct StandbyState {
  AssignmentTableId table;
  /// Changes with each revocation, by the root or by a duty key.
  std::uint32_t revocation_increment = 0;

  /// True if each standby of a state between `previous` and this one is a standby of one of the
  /// two. A table can add standbys, and a revocation can only remove them.
  bool is_adjacent_to(const StandbyState& previous) const {
    return table == previous.table || (!table.may_skip_table(previous.table) &&
                                       revocation_increment == previous.revocation_increment);
  }
  bool operator==(const StandbyState&) const = default;
};

inline StandbyState make_standby_state(const RevocationState& state) {
  return {state.assignments.get_table_in_force(), state.revoked_count + state.duty.epoch_increment};
}

}  // namespace fieldmesh
