#include "cli/station/station_command.h"
#include "cli/terminal.h"
#include "station/backup.h"
#include "station/node_files_copy.h"

namespace fieldmesh::station {
namespace {

struct BackupOptions {
  std::string output_directory;
  std::optional<std::string> site_list_path;
};

void run_backup(const BackupOptions& options, const PumpDirectory& directory, Output& output) {
  create_backup(directory, options.site_list_path.value_or(find_site_list_for_export(directory)),
                options.output_directory, ProgressBar("Copying, then verifying"),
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
  add_sites_option(command, options.site_list_path);
  command.get_option("--sites")->check(CLI::ExistingFile.description(""));
}

}  // namespace fieldmesh::station
