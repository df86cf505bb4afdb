// The start-up and shutdown that both daemon executables share.
#pragma once

#include "daemon/node_role.h"
#include "daemon/options.h"

namespace fieldmesh::daemon {

using NodeRunner = std::function<Result<>(const DaemonOptions&, const Identity&)>;

/// Parses the command line, loads the identity and calls `runner`. Returns the exit status.
int run_program(int argument_count, char** arguments, const NodeRunner& runner);

/// Serves the node until SIGTERM or SIGINT.
[[nodiscard]] Result<> run_node(const DaemonOptions& options, const Identity& identity,
                                const RoleFactory& create_role);

}  // namespace fieldmesh::daemon
