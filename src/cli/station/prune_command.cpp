#include "cli/station/station_command.h"
#include "cli/terminal.h"
#include "pump_store/system_wall_clock.h"
#include "station/pruning.h"
#include "station/time_text.h"

namespace fieldmesh::station {
namespace {

struct PruneOptions {
  std::string cutoff;
  PruneOverrides overrides;
  bool is_dry_run = false;
  bool is_confirmed = false;
};

void run_prune(const PruneOptions& options, const PumpDirectory& directory, Output& output) {
  const WallTime cutoff = parse_time("--before", options.cutoff);
  if (cutoff > get_system_time()) throw ServiceError(kBadRequest, "--before is in the future");
  Pruning pruning(directory, cutoff, options.overrides);
  const auto describe_selection = [&] {
    const std::uint64_t command_count = pruning.get_selected_command_count();
    return fmt::format(
        "{} messages received{} before {}", pruning.get_selected_count(),
        command_count > 0 ? fmt::format(" and {} commands finished", command_count) : "",
        format_time(cutoff));
  };
  if (!options.is_dry_run && !options.is_confirmed && !pruning.is_complete()) {
    unwrap_result(
        request_confirmation(fmt::format("Permanently delete {}?", describe_selection())));
  }
  ProgressBar report_progress("Deleting");
  while (!options.is_dry_run && !pruning.is_complete()) {
    pruning.delete_next_batch();
    report_progress(pruning.get_deleted_count() + pruning.get_deleted_command_count(),
                    std::max<std::size_t>(
                        pruning.get_selected_count() + pruning.get_selected_command_count(), 1));
  }

  std::string text =
      fmt::format("{} {}.", options.is_dry_run ? "Would delete" : "Deleted", describe_selection());
  if (pruning.get_unpublished_count() > 0) {
    text += fmt::format("\n{} more are kept for the MQTT bridge; see --include-unpublished.",
                        pruning.get_unpublished_count());
  }
  if (pruning.get_doubtful_count() > 0) {
    text += fmt::format(
        "\n{} more are kept, because the clock may have been wrong when they arrived; see "
        "--trust-clock.",
        pruning.get_doubtful_count());
  }
  if (pruning.get_doubtful_command_count() > 0) {
    text += fmt::format(
        "\n{} more commands are kept, because the clock may have been wrong when they ran; see "
        "--trust-clock.",
        pruning.get_doubtful_command_count());
  }
  output.print_result({{"selected_count", pruning.get_selected_count()},
                       {"deleted_count", pruning.get_deleted_count()},
                       {"selected_command_count", pruning.get_selected_command_count()},
                       {"deleted_command_count", pruning.get_deleted_command_count()},
                       {"unpublished_count", pruning.get_unpublished_count()},
                       {"doubtful_count", pruning.get_doubtful_count()},
                       {"doubtful_command_count", pruning.get_doubtful_command_count()}},
                      text);
}

}  // namespace

void add_prune_command(CLI::App& parent) {
  CLI::App& command =
      *parent.add_subcommand("prune", "Delete old readings and commands from a running pump");
  auto& options = bind_station_action(command, run_prune);
  command
      .add_option("--before", options.cutoff, "Such as 2027-01-08 (UTC) or 2027-01-08T06:00:00Z")
      ->type_name("TIME")
      ->required();
  command.add_flag("--include-unpublished", options.overrides.includes_unpublished,
                   "Also delete readings that the MQTT bridge has not published");
  command.add_flag("--trust-clock", options.overrides.trusts_clock,
                   "Also delete what a step of the clock or a reboot puts in doubt");
  command.add_flag("--dry-run", options.is_dry_run, "Only count the readings and commands");
  command.add_flag("-y,--yes", options.is_confirmed, "Do not ask for confirmation");
}

}  // namespace fieldmesh::station
