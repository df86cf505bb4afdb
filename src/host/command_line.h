// A check of a command line that precedes its parsing.
#pragma once

#include <span>

#include "host/result.h"

namespace fieldmesh {

/// Refuses an argument `--NAME=`, whose value CLI11 would take from the next argument.
[[nodiscard]] inline Result<> check_option_values(std::span<char* const> arguments) {
  for (const std::string_view argument : arguments) {
    if (argument == "--") break;
    if (argument.starts_with("--") && argument.find('=') == argument.size() - 1)
      return make_input_error("{:?} has no value", argument);
  }
  return {};
}

}  // namespace fieldmesh
