// The state of every pump and of its controllers, as one pump has it from the others' summaries.
#pragma once

#include "client/pump_summaries.h"
#include "host/site.h"

namespace fieldmesh::client {

/// Returns the result of `fieldmesh farm status --json`. It causes no transmission.
[[nodiscard]] Result<Json> query_farm_status(const RequestSender& send_request,
                                             const std::vector<Site>& sites);

/// Returns the sites whose id is `text` or whose name contains it, each with the pump that owns it
/// under the orders of the asked pump.
[[nodiscard]] Result<Json> search_farm_sites(const RequestSender& send_request,
                                             const std::vector<Site>& sites, std::string_view text);

/// Covers only the pumps that are in service.
struct PumpReachability {
  /// They have missed a roll call, or only the site list knows of them.
  std::vector<NodeId> unreachable_ids;
  /// One has not answered since the asked pump has started, and is not overdue yet.
  bool has_unheard_pump = false;
  /// False while the asked pump, without a site list, may not know of every other yet.
  bool has_every_pump = true;
};

[[nodiscard]] Result<PumpReachability> query_pump_reachability(const RequestSender& send_request,
                                                               const std::vector<Site>& sites);

}  // namespace fieldmesh::client
