// What an order tells a node about the assignment tables that it may have skipped. Without it, the
// node has to assume that one of them has temporarily assigned it to another pump.
#pragma once

#include <set>

#include "host/assignment_ancestry.h"

namespace fieldmesh {

struct AssignmentHistory {
  /// Every table after this version is recorded.
  std::uint16_t base_version = 0;
  /// For each id, the last version whose change of its entry may have undone a move.
  std::map<NodeId, std::uint16_t> change_versions;
  TableAncestry ancestry;
  /// The last table differs from the one before only in its standbys.
  bool is_standby_change = false;
  /// Nodes may skip these without missing a change, so they do not age the recorded changes.
  std::set<std::uint16_t> withdrawn_versions;

  /// Records that `table`, of `version`, follows `previous`. Forgets the oldest changes.
  /// `redundant_ids` is as in list_redundant_ids(): the removal of their entries undoes no move.
  void record_table(const AssignmentMap& previous, const AssignmentMap& table,
                    std::uint16_t version, const std::set<NodeId>& redundant_ids = {});
  /// Records the withdrawal of the last table up to `version` that is not withdrawn yet. `previous`
  /// is the history before that table, or nullptr if it is unknown.
  void withdraw_table(std::uint16_t version, const AssignmentHistory* previous);
  /// Returns OrderContents::history_words.
  std::vector<std::uint32_t> encode_words() const;
};

}  // namespace fieldmesh
