#include "cli/harness/commands.h"

namespace fieldmesh {
namespace {

void add_commands(CLI::App& app) {
  add_sim_command(app);
  add_lifetime_command(app);
  add_medium_command(app);
  add_cluster_commands(app);
  add_demo_command(app);
}

}  // namespace
}  // namespace fieldmesh

int main(int argc, char** argv) {
  // Users call this program through `fieldmesh`, so its help has that name.
  return fieldmesh::run_command_line("fieldmesh", "Simulate and test an encrypted irrigation mesh",
                                     fieldmesh::add_commands, argc, argv);
}
