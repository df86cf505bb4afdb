#include "cli/station/station_command.h"
#include "cli/terminal.h"
#include "station/backup.h"

namespace fieldmesh::station {
namespace {

struct BackupOptions {
  std::string output_directory;
};

void run_backup(const BackupOptions& options, const PumpDirectory& directory, Output& output) {
  create_backup(directory, options.output_directory, ProgressBar("Copying, then verifying"),
                catch_stop_signals());
  output.print_result(
      {{"backup", options.output_directory}},
      fmt::format("Created and verified {}. It holds session keys, so keep it private.",
                  options.output_directory));
}

}  // namespace

void add_backup_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("backup", "Copy the pump's data while it runs");
  auto& options = bind_station_action(command, run_backup);
  command.add_option("output", options.output_directory, "The directory to create")
      ->type_name("DIR")
      ->required();
}

}  // namespace fieldmesh::station
