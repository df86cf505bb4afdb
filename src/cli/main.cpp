#include <iostream>

#include "cli/commands.h"

namespace fieldmesh {
namespace {

int run_command_line(int argument_count, char** arguments) {
  CLI::App app("Operate, plan and test an encrypted irrigation mesh", "fieldmesh");
  app.set_version_flag("--version", "fieldmesh " FIELDMESH_VERSION);
  app.require_subcommand(0, 1);

  // Commands, in the order of --help.
  add_authority_commands(app);
  add_provisioning_commands(app);
  add_order_commands(app);
  add_device_commands(app);
  add_inspect_command(app);
  add_sim_command(app);
  add_medium_command(app);
  add_cluster_commands(app);
  add_demo_command(app);
  add_submit_command(app);
  add_status_command(app);
  add_send_command(app);
  add_inbox_command(app);
  add_valve_command(app);

  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitBadInput;
  }
  if (!app.get_subcommands().empty()) return 0;
  std::cerr << app.help();
  return kExitBadInput;
}

}  // namespace
}  // namespace fieldmesh

int main(int argc, char** argv) {
  try {
    return fieldmesh::run_command_line(argc, argv);
  } catch (const std::exception& exception) {
    std::cerr << "fieldmesh: error: " << exception.what() << '\n';
    return fieldmesh::kExitFailure;
  }
}
