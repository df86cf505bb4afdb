#pragma once

#include "station/pump_client.h"
#include "station/site_index.h"

namespace fieldmesh::station {

/// Tells which pump `controller` belongs to, by the site list and the orders that `pump` holds.
/// Throws ServiceError if the list lacks it.
Json query_assignment(NodeId controller, PumpClient& pump, const SiteIndex& sites);

}  // namespace fieldmesh::station
