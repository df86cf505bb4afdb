#include "cli/commands.h"

namespace fieldmesh {
namespace {

/// In the order of --help.
void add_commands(CLI::App& app) {
  add_authority_commands(app);
  add_provisioning_commands(app);
  add_order_commands(app);
  add_device_commands(app);
  add_inspect_command(app);
  add_sim_command(app);
  add_lifetime_command(app);
  add_medium_command(app);
  add_cluster_commands(app);
  add_demo_command(app);
  add_submit_command(app);
  add_lockout_command(app);
  add_confirm_restore_command(app);
  add_status_command(app);
  add_ping_command(app);
  add_send_command(app);
  add_inbox_command(app);
  add_valve_command(app);
}

}  // namespace
}  // namespace fieldmesh

int main(int argc, char** argv) {
  return fieldmesh::run_command_line("fieldmesh",
                                     "Operate, plan and test an encrypted irrigation mesh",
                                     fieldmesh::add_commands, argc, argv);
}
