#include "cli/station/station_command.h"
#include "cli/terminal.h"
#include "station/restore.h"

namespace fieldmesh::station {
namespace {

struct RestoreOptions {
  std::string source_path;
  std::string target_path;
};

std::string describe_orders(const RestoredOrders& orders) {
  std::string text = fmt::format(
      "Orders: {}; epoch {}, {} revoked id(s).\n",
      orders.has_added_orders ? "the backup's and the previous directory's" : "the backup's",
      to_underlying(orders.epoch), orders.revoked_count);
  if (orders.highest_epoch > orders.epoch) {
    text += fmt::format(
        "The pump had reached epoch {}, but those orders are unreadable. Submit the newest order "
        "again before any `confirm-restore`.\n",
        to_underlying(orders.highest_epoch));
  }
  return text;
}

std::string describe_programs(const RestoredPrograms& programs) {
  const auto format_names = [](std::string_view label, const std::vector<std::string>& names) {
    return names.empty() ? "" : fmt::format("{}: {:?}.\n", label, fmt::join(names, ", "));
  };
  return (programs.names.empty() ? "Programs: none.\n" : "") +
         format_names(programs.is_from_previous ? "Programs of the previous directory"
                                                : "Programs of the backup",
                      programs.names) +
         format_names("Damaged, and repaired from the backup", programs.repaired_names) +
         format_names("Changed later in the backup, and taken from it", programs.updated_names) +
         format_names("Deleted later in the backup, and removed", programs.deleted_names) +
         format_names("Only in the backup, and not restored", programs.omitted_names);
}

void run_restore(const RestoreOptions& options, Output& output) {
  const PumpDirectory source(options.source_path);
  for (const auto& path : {source.get_database_path(), source.get_manifest_path()}) {
    if (std::filesystem::exists(path)) continue;
    throw ServiceError(
        kBadRequest, "{} does not exist; name a backup, or a copy of a pump's whole data directory",
        path.native());
  }
  const auto [replaced, message_count, orders, programs] = restore_directory(
      source, options.target_path, ProgressBar("Copying, then verifying"), catch_stop_signals());
  std::string text =
      fmt::format("Restored {} with {} message(s).\n", options.target_path, message_count);
  text += describe_orders(orders) + describe_programs(programs);
  if (replaced) {
    text += fmt::format("Its previous contents, with any later readings and commands, are in {}.\n",
                        replaced->native());
  }
  text += "Start fieldmeshd and the station, and give their new tokens to your clients.";
  output.print_result({{"directory", options.target_path},
                       {"replaced_directory", replaced ? Json(replaced->native()) : Json()},
                       {"message_count", message_count},
                       {"epoch", to_underlying(orders.epoch)},
                       {"highest_epoch", to_underlying(orders.highest_epoch)},
                       {"revoked_count", orders.revoked_count},
                       {"programs_from", programs.is_from_previous ? "previous" : "backup"},
                       {"programs", programs.names},
                       {"repaired_programs", programs.repaired_names},
                       {"updated_programs", programs.updated_names},
                       {"deleted_programs", programs.deleted_names},
                       {"omitted_programs", programs.omitted_names}},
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
