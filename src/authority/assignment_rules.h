// The changes that an operator can make to the assignment table. None of them creates a cycle,
// because a destination never has an entry of its own.
#pragma once

#include "authority/site_registry.h"

namespace fieldmesh {

/// Returns the ledger's table with `ids` moved to `pump_id`. A pump in `ids` stands for all of its
/// controllers.
[[nodiscard]] Result<AssignmentMap> plan_move(const SiteRegistry& registry,
                                              const OrderLedger& ledger, const NodeIdSet& ids,
                                              NodeId pump_id);

/// Returns the ledger's table without the moves of `ids`. A controller whose identity may name a
/// wrong pump is moved to the roster's instead. Repeating the last return changes nothing.
[[nodiscard]] Result<AssignmentMap> plan_return(const SiteRegistry& registry,
                                                const OrderLedger& ledger, const NodeIdSet& ids);

/// Returns the controllers whose entries in the ledger's table name the pump in their identities.
/// Only for those in AuthorityState::issued_pump_ids is every change of pump on record.
NodeIdSet list_redundant_ids(const SiteRegistry& registry, const OrderLedger& ledger,
                             const std::map<NodeId, NodeId>& issued_pump_ids);

/// Returns the table in which the new device takes over from the old one, or nullopt if the
/// replacement concerns no assignment. `role` is that of both devices. `is_repeated` says that the
/// replacement was signed before.
std::optional<AssignmentMap> plan_succession(const OrderLedger& ledger,
                                             const Replacement& replacement, Role role,
                                             bool is_repeated);

/// Undoes what plan_succession() changed. Fails if a later table depends on that.
[[nodiscard]] Result<> withdraw_succession(OrderLedger& ledger, const Replacement& replacement,
                                           Role role);

/// Returns the controllers that `table` moves singly, for OrderIntent::endable_ids. Those whose
/// moves matter least come first: the revoked and the redundant ones, then the newest moves, and
/// last those that would return to a revoked pump.
std::vector<NodeId> list_endable_moves(const SiteRegistry& registry, const OrderLedger& ledger,
                                       const AssignmentMap& table);

}  // namespace fieldmesh
