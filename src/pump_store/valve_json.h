#pragma once

#include <nlohmann/json.hpp>

#include "pump/valve_position.h"

namespace fieldmesh {

std::string format_valve_version(ValveVersion version);
std::optional<ValveVersion> parse_valve_version(std::string_view text);

/// The operator's view of a command of kind kValve.
nlohmann::ordered_json encode_valve_status(const Command& command);
nlohmann::ordered_json encode_valve_state(const ValveState& state);

}  // namespace fieldmesh
