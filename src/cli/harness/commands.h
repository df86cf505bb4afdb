// The registration function of each command file. See cli/command.h for the convention.
#pragma once

#include "cli/harness_program.h"

namespace fieldmesh {

void add_sim_command(CLI::App& parent);
void add_lifetime_command(CLI::App& parent);
void add_medium_command(CLI::App& parent);
void add_cluster_commands(CLI::App& parent);
void add_demo_command(CLI::App& parent);

}  // namespace fieldmesh
