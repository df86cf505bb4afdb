#pragma once

#include <nlohmann/json.hpp>

#include "pump/pump_store.h"

namespace fieldmesh::station {

/// The operator's view of a command of kind kValve.
nlohmann::ordered_json encode_valve_status(const Command& command);

}  // namespace fieldmesh::station
