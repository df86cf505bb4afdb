// The tables that preceded an assignment table at its signer. They show whether the signer knew the
// table that is in force, which a copy of the authority may not.
#pragma once

#include "host/standby_map.h"

namespace fieldmesh {

struct TableAncestry {
  /// The low 24 bits of the table's hash at each of the last versions, oldest first.
  std::vector<std::uint32_t> hashes;

  /// Records that `table` and `standbys` were the signer's at the next `version_count` versions.
  void record_table(const AssignmentMap& table, const StandbyMap& standbys,
                    std::uint32_t version_count);
  /// True if this ancestry of a table of `version` reaches back to the version of `other`, and
  /// lacks that table.
  bool has_diverged_from(AssignmentTableId other, std::uint16_t version) const;
  /// True if it has its full length, and still does not reach back to the version of `other`.
  bool is_too_short_for(AssignmentTableId other, std::uint16_t version) const;
  /// Appends the group that follows the history in an order.
  void append_words(std::vector<std::uint32_t>& words) const;
};

TableAncestry read_ancestry(const StoredOrder& order);

/// Appends the last group of an order whose table differs from the one before only in its standbys.
void append_standby_change_mark(std::vector<std::uint32_t>& words);
bool has_standby_change_mark(const StoredOrder& order);

}  // namespace fieldmesh
