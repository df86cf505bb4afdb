#pragma once

#include <httplib.h>

#include "station/service/access_token.h"
#include "station/service/station_context.h"

namespace fieldmesh::station {

/// Registers the requests of docs/station-api.md. The handlers throw on failure.
void add_http_routes(httplib::Server& server, StationContext& station, const AccessToken& token);

}  // namespace fieldmesh::station
