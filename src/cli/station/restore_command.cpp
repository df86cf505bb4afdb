#include "cli/station/station_command.h"
#include "cli/terminal.h"
#include "station/restore.h"

namespace fieldmesh::station {
namespace {

struct RestoreOptions {
  std::string source_path;
  std::string target_path;
};

void run_restore(const RestoreOptions& options, Output& output) {
  const PumpDirectory source(options.source_path);
  for (const auto& path : {source.get_database_path(), source.get_manifest_path()}) {
    if (std::filesystem::exists(path)) continue;
    throw ServiceError(
        kBadRequest, "{} does not exist; name a backup, or a copy of a pump's whole data directory",
        path.native());
  }
  const auto [replaced, message_count] = restore_directory(
      source, options.target_path, ProgressBar("Copying, then verifying"), catch_stop_signals());
  std::string text =
      fmt::format("Restored {} with {} message(s).\n", options.target_path, message_count);
  if (replaced) text += fmt::format("Its previous contents are in {}.\n", replaced->native());
  text += "Start fieldmeshd and the station, and give their new tokens to your clients.";
  output.print_result({{"directory", options.target_path},
                       {"replaced_directory", replaced ? Json(replaced->native()) : Json()},
                       {"message_count", message_count}},
                      text);
}

}  // namespace

void add_restore_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "restore", "Replace a stopped pump's data directory, and keep the previous one");
  const auto options = std::make_shared<RestoreOptions>();
  command.add_option("source", options->source_path, "A backup, or a copy of the data directory")
      ->type_name("DIR")
      ->required();
  command
      .add_option("-d,--data-directory", options->target_path, "The directory to replace or create")
      ->type_name("DIR")
      ->required();
  set_throwing_action(command, [options](Output& output) { run_restore(*options, output); });
}

}  // namespace fieldmesh::station
