#pragma once

#include "station/controller_table.h"

namespace fieldmesh::station {

/// The reply of /api/v1/firmware.
Json query_firmware_progress(PumpClient& pump, const SqlitePumpStore& store,
                             const SiteIndex& sites);

}  // namespace fieldmesh::station
