// What the subcommands of fieldmesh-station share.
#pragma once

#include "cli/command.h"
#include "station/service/pump_directory.h"
#include "station/service/service_error.h"

namespace fieldmesh::station {

void add_serve_command(CLI::App& parent);
void add_export_command(CLI::App& parent);
void add_backup_command(CLI::App& parent);
void add_prune_command(CLI::App& parent);

using StationAction = std::function<void(const PumpDirectory&, Output&)>;

/// As set_action(), for an action that throws. Adds --data-directory.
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

void add_sites_option(CLI::App& command, std::optional<std::string>& path);

}  // namespace fieldmesh::station
