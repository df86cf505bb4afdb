// The answers to `coverage` and `gaps`. docs/station-api.md describes their fields.
#pragma once

#include "station/reading_query.h"

namespace fieldmesh::station {

/// Throws ServiceError for an invalid parameter.
Json query_coverage(const Database& database, const SiteIndex& sites, NodeId pump_id,
                    const QueryParameters& parameters);

/// Returns every interval that has an alarm, and the gaps of earlier versions, oldest first.
Json query_gaps(const Database& database, const SiteIndex& sites);

}  // namespace fieldmesh::station
