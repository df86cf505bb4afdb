// The standbys that are in force, and the changes that an operator can make to them.
#pragma once

#include "authority/authority_store.h"

namespace fieldmesh {

/// Controllers that use other standbys than their pump's.
struct StandbyException {
  /// The pump in the roster.
  NodeId pump_id{};
  std::vector<NodeId> standby_ids;
  std::vector<NodeId> controller_ids;
};

/// What resolve_standbys() gives the controllers that have every order.
struct StandbyReport {
  /// For each unrevoked pump, those of a controller that is provisioned for it now.
  StandbyMap standbys;
  std::vector<StandbyException> exceptions;
};

StandbyReport report_standbys(const AuthorityState& state);

/// Returns what the next table must list to keep the operator's choices: for each pump, under the
/// present id of its site, the standbys of the ledger's table, or else of its controllers'
/// identities. A spare or a revoked pump is left out unless it has controllers.
StandbyMap list_standbys(const SiteRegistry& registry, const OrderLedger& ledger);

/// True if the ledger's table lists standbys under the id of a replaced pump.
bool has_replaced_standby_entry(const SiteRegistry& registry, const OrderLedger& ledger);

/// Returns list_standbys() with `standby_ids` for `pump_id`.
[[nodiscard]] Result<StandbyMap> plan_standbys(const SiteRegistry& registry,
                                               const OrderLedger& ledger, NodeId pump_id,
                                               const std::vector<NodeId>& standby_ids);

}  // namespace fieldmesh
