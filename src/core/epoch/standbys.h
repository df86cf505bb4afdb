// The standbys in an assignment table. They follow its moves, as an empty group with pump id 0 and
// a group with kStandbyGroupId. That has kStandbyEntryWordCount words for each pump: its id, and
// those of its standbys or 0. AssignmentTableId::hash covers them.
#pragma once

#include "core/epoch/revocation_log.h"
#include "core/identity/identity.h"

namespace fieldmesh {

inline constexpr NodeId kStandbyGroupId{2};
inline constexpr std::size_t kStandbyEntryWordCount = 1 + kMaxStandbyCount;

struct StandbyEntry {
  NodeId pump_id{};
  Standbys standbys;
};

/// Returns an empty group if `order` lists no standbys.
AssignmentGroup find_standby_group(const StoredOrder& order);
/// `word_index` is the start of an entry in that group.
StandbyEntry read_standby_entry(const StoredOrder& order, std::size_t word_index);

/// Returns the standbys that the table gives the controller's owner, or else the pump in its
/// identity, or else those in its identity. A standby whose controllers are moved stands for their
/// new pump. The result has neither the owner nor a revoked pump.
Standbys resolve_standbys(const RevocationLog& revocations, const Identity& identity);

}  // namespace fieldmesh
