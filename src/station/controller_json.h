// The views of a ControllerTable that docs/station-api.md specifies.
#pragma once

#include "station/controller_table.h"

namespace fieldmesh::station {

/// Both return JSON text. `store` provides each controller's last valve command. `pump` is asked
/// only while it has a storage error.
std::string encode_controllers(const ControllerTable& table, const SiteIndex& sites,
                               const PumpStore& store, PumpClient& pump);
std::string encode_geojson(const ControllerTable& table, const SiteIndex& sites,
                           const PumpStore& store, PumpClient& pump);
Json encode_rotation(const ControllerTable& table, const SiteIndex& sites, bool is_farm_complete);

}  // namespace fieldmesh::station
