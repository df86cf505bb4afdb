#include <unistd.h>

#include "cli/commands.h"
#include "cli/harness_program.h"
#include "host/file.h"

namespace fieldmesh {
namespace {

/// `fieldmesh-station` runs these, because they use the station's files.
constexpr std::array<std::pair<std::string_view, const char*>, 2> kStationCommands{
    {{"program", "Schedule irrigation: set, preview, pause and review programs"},
     {"alarms", "List the active alarms of a pump"}}};

/// In the order of --help.
void add_commands(CLI::App& app) {
  add_authority_commands(app);
  add_provisioning_commands(app);
  add_order_commands(app);
  add_device_commands(app);
  add_inspect_command(app);
  for (const HarnessCommand& command : kHarnessCommands) command.add_to(app);
  add_submit_command(app);
  add_order_list_command(app);
  add_lockout_command(app);
  add_farm_command(app);
  add_confirm_restore_command(app);
  add_status_command(app);
  add_ping_command(app);
  add_send_command(app);
  add_inbox_command(app);
  add_valve_command(app);
  for (const auto& [name, description] : kStationCommands)
    app.add_subcommand(std::string(name), description);
  add_config_command(app);
  add_firmware_command(app);
}

/// Replaces this process with the program `name`. Returns an exit code only if that fails.
int execute_sibling_program(const char* name, char** arguments) {
  const std::filesystem::path path = get_executable_path().replace_filename(name);
  execv(path.c_str(), arguments);
  Output(/*is_json=*/false)
      .print_error(make_failure("cannot run {}: {}", path.native(), describe_errno()).value());
  return kExitFailure;
}

}  // namespace
}  // namespace fieldmesh

int main(int argc, char** argv) {
  const std::string_view name = argc > 1 ? argv[1] : "";
  if (std::ranges::count(fieldmesh::kHarnessCommands, name, &fieldmesh::HarnessCommand::name) > 0) {
    return fieldmesh::execute_sibling_program("fieldmesh-harness", argv);
  }
  if (std::ranges::any_of(fieldmesh::kStationCommands,
                          [name](const auto& command) { return command.first == name; }))
    return fieldmesh::execute_sibling_program("fieldmesh-station", argv);
  return fieldmesh::run_command_line("fieldmesh",
                                     "Operate, plan and test an encrypted irrigation mesh",
                                     fieldmesh::add_commands, argc, argv);
}
