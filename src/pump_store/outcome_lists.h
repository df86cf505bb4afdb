// Sets of values of the column commands.valve_outcome, as the contents of SQL's IN (...).
#pragma once

#include <fmt/format.h>

#include "pump/valve_status.h"

namespace fieldmesh {

inline std::string list_outcomes(bool (*is_match)(ValveOutcome)) {
  std::vector<int> values;
  for (int value = 0; value <= UINT8_MAX; ++value) {
    if (is_match(static_cast<ValveOutcome>(value))) values.push_back(value);
  }
  return fmt::to_string(fmt::join(values, ", "));
}

inline std::string list_outcomes_without_effect() {
  return list_outcomes([](ValveOutcome outcome) {
    return is_without_effect(make_valve_status({.valve_outcome = outcome}).state);
  });
}

}  // namespace fieldmesh
