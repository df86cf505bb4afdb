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

/// Returns the pumps in service that have missed a roll call, or that only `sites` knows of.
[[nodiscard]] Result<std::vector<NodeId>> list_unreachable_pumps(const RequestSender& send_request,
                                                                 const std::vector<Site>& sites);

}  // namespace fieldmesh::client
