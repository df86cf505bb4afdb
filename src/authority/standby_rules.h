// The standbys that are in force, and the changes that an operator can make to them.
#pragma once

#include "authority/site_registry.h"

namespace fieldmesh {

/// Returns those of each unrevoked pump: from the ledger's table, or else from its controllers'
/// identities. A replaced standby stands for its successor, and a revoked one is left out.
StandbyMap list_standbys(const SiteRegistry& registry, const OrderLedger& ledger);

/// Returns list_standbys() with `standby_ids` for `pump_id`.
[[nodiscard]] Result<StandbyMap> plan_standbys(const SiteRegistry& registry,
                                               const OrderLedger& ledger, NodeId pump_id,
                                               const std::vector<NodeId>& standby_ids);

}  // namespace fieldmesh
