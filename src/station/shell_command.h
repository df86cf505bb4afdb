#pragma once

#include <chrono>
#include <map>
#include <string>

#include "host/result.h"

namespace fieldmesh::station {

/// Runs `command` with /bin/sh and the added environment `variables`. Its output goes to standard
/// error. Fails unless it exits with 0; after `timeout`, its process group is killed.
[[nodiscard]] Result<> run_shell_command(const std::string& command,
                                         const std::map<std::string, std::string>& variables,
                                         std::chrono::seconds timeout);

}  // namespace fieldmesh::station
