// The alarms about single controllers. Each function returns nullopt unless its alarm is active.
#pragma once

#include "station/service/controller_table.h"

namespace fieldmesh::station {

/// What the database has recorded about losses and interruptions.
struct Incidents {
  /// The messages that could not be refilled: ever, and in the last week.
  std::size_t lost_count = 0;
  std::size_t recently_lost_count = 0;
  std::vector<NodeId> ids_with_recent_loss;
  /// The controllers with a gap of unknown size in the last week.
  std::vector<NodeId> ids_with_uncounted_loss;
  /// The controllers with an unverified gap in the last week.
  std::vector<NodeId> ids_with_unverified_gap;
  /// The messages that have arrived after all, and that `lost_count` no longer includes.
  std::size_t recovered_count = 0;
  /// The controllers whose last valve command a restart has interrupted in the last day.
  std::vector<NodeId> interrupted_ids;
};

Incidents load_incidents(const Database& database, WallTime now);
/// Returns every gap, oldest first.
Json encode_gaps(const Database& database, const SiteIndex& sites);
/// Returns the messages that controllers have yet to refill.
std::size_t count_refill_backlog(const ControllerTable& table);
/// Lists the first few.
std::string format_id_list(std::vector<NodeId> ids);

std::optional<std::string> check_lost_readings(const Incidents& incidents);
std::optional<std::string> check_unverified_gaps(const Incidents& incidents);
std::optional<std::string> check_interruptions(const Incidents& incidents);
std::optional<std::string> check_clones(const ControllerTable& table, WallTime now);
std::optional<std::string> check_outboxes(const ControllerTable& table, WallTime now);
/// `own_suspect` is the pump's MeshStatus::key_suspect.
std::optional<std::string> check_key_suspects(const ControllerTable& table, NodeId own_suspect);
std::optional<std::string> check_refill(const ControllerTable& table);

}  // namespace fieldmesh::station
