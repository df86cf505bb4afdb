// What the subcommands of `fieldmesh cluster` and `fieldmesh demo` share.
#pragma once

#include "cli/harness/run_options.h"
#include "harness/cluster/cluster_run.h"

namespace fieldmesh {

void add_sandbox_commands(CLI::App& cluster_group);
void add_distributed_commands(CLI::App& cluster_group);

/// Returns a line with the processes' memory and CPU use and the medium's lag.
std::string format_resource_summary(const harness::Measurements& measurements);

}  // namespace fieldmesh
