// fieldmesh-station: the operator's interfaces of one pump, in a process beside its fieldmeshd.
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "cli/station/station_command.h"

namespace fieldmesh::station {
namespace {

void add_commands(CLI::App& app) {
  add_serve_command(app);
  add_program_command(app);
  add_alarms_command(app);
  add_token_command(app);
  add_export_command(app);
  add_coverage_command(app);
  add_backup_command(app);
  add_restore_command(app);
  add_prune_command(app);
}

}  // namespace
}  // namespace fieldmesh::station

int main(int argc, char** argv) {
  // The standard output has only the result.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("station"));
  return fieldmesh::run_command_line("fieldmesh-station",
                                     "Serve, export, back up, restore and prune the data of a pump",
                                     fieldmesh::station::add_commands, argc, argv);
}
