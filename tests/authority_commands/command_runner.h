// Runs the authority's commands of `fieldmesh` within the test's process.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace fieldmesh::test {

struct CommandResult {
  int exit_code = 0;
  nlohmann::ordered_json json;
  std::string standard_error;
};

/// Splits `command` at spaces, adds --json, and supplies the passphrases.
CommandResult run_authority_command(const std::string& command);

}  // namespace fieldmesh::test
