#include <csignal>

#include "cli/station/station_command.h"
#include "cli/terminal.h"
#include "station/service/backup.h"

namespace fieldmesh::station {
namespace {

struct BackupOptions {
  std::string output_directory;
};

void run_backup(const BackupOptions& options, const PumpDirectory& directory, Output& output) {
  static volatile std::sig_atomic_t is_interrupted = 0;
  for (const int signal_number : {SIGINT, SIGTERM}) {
    std::signal(signal_number, [](int) { is_interrupted = 1; });
  }
  ProgressBar report_progress("Copying pages");
  create_backup(directory, options.output_directory,
                [&](std::size_t copied_page_count, std::size_t page_count) {
                  if (is_interrupted) throw std::runtime_error("interrupted; no backup was made");
                  report_progress(copied_page_count, page_count);
                });
  output.print_result({{"backup", options.output_directory}},
                      fmt::format("Created {}. It holds session keys, so keep it private.",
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
