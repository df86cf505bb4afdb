// What the subcommands of fieldmesh-station share.
#pragma once

#include "cli/command.h"
#include "station/reading_query.h"

namespace fieldmesh::station {

void add_serve_command(CLI::App& parent);
void add_program_command(CLI::App& parent);
void add_alarms_command(CLI::App& parent);
void add_token_command(CLI::App& parent);
void add_export_command(CLI::App& parent);
void add_coverage_command(CLI::App& parent);
void add_backup_command(CLI::App& parent);
void add_restore_command(CLI::App& parent);
void add_prune_command(CLI::App& parent);

using StationAction = std::function<void(const PumpDirectory&, Output&)>;

/// As set_action(), for an action that throws.
void set_throwing_action(CLI::App& command, std::function<void(Output&)> action);
/// Returns a function that is true after SIGINT or SIGTERM, which no longer end the process.
std::function<bool()> catch_stop_signals();
/// Throws ServiceError unless `path` has a database.
PumpDirectory find_pump_directory(const std::string& path);
/// As set_throwing_action(). Adds --data-directory.
void set_station_action(CLI::App& command, StationAction action);

/// As bind_action().
template <typename Options>
Options& bind_station_action(CLI::App& command,
                             void (*action)(const Options&, const PumpDirectory&, Output&)) {
  auto options = std::make_shared<Options>();
  set_station_action(command, [options, action](const PumpDirectory& directory, Output& output) {
    action(*options, directory, output);
  });
  return *options;
}

/// Lets $FIELDMESH_SOCKET stand for --data-directory, as for the other commands of `fieldmesh`.
void accept_socket_variable(CLI::App& command);
void add_sites_option(CLI::App& command, std::optional<std::string>& path);
/// Loads the list at `option_path`, or else the newest of `directories`, of which a backup's counts
/// last. Warns if there is none.
std::shared_ptr<const SiteIndex> load_sites(const std::optional<std::string>& option_path,
                                            std::span<const PumpDirectory> directories);
/// Adds the option --`name`, which sets that query parameter.
void add_query_option(CLI::App& command, QueryParameters& parameters, const std::string& name,
                      const char* type_name, const char* description);

}  // namespace fieldmesh::station
