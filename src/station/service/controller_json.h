// The views of a ControllerTable that docs/station-api.md specifies.
#pragma once

#include "station/service/controller_table.h"

namespace fieldmesh::station {

/// `store` provides each controller's last valve command. `pump` is asked only while it has a
/// storage error.
Json encode_controllers(const ControllerTable& table, const SiteIndex& sites,
                        const PumpStore& store, PumpClient& pump);
Json encode_geojson(const ControllerTable& table, const SiteIndex& sites, const PumpStore& store,
                    PumpClient& pump);
Json encode_rotation(const ControllerTable& table, const SiteIndex& sites, bool is_farm_complete);

}  // namespace fieldmesh::station
