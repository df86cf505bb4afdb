// The alarms about single controllers. Each function returns nullopt unless its alarm is active.
#pragma once

#include "station/service/controller_table.h"

namespace fieldmesh::station {

/// What the database has recorded about interruptions.
struct Incidents {
  /// The controllers whose last valve command a restart has interrupted in the last day.
  std::vector<NodeId> interrupted_ids;
};

Incidents load_incidents(const Database& database, WallTime now);
/// Lists the first few.
std::string format_id_list(std::vector<NodeId> ids);

std::optional<std::string> check_interruptions(const Incidents& incidents);
std::optional<std::string> check_clones(const ControllerTable& table, WallTime now);
std::optional<std::string> check_outboxes(const ControllerTable& table, WallTime now);
/// `own_suspect` is the pump's MeshStatus::key_suspect.
std::optional<std::string> check_key_suspects(const ControllerTable& table, NodeId own_suspect);

}  // namespace fieldmesh::station
