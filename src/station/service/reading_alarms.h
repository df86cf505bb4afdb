// The alarms about absent readings. Each function returns nullopt unless its alarm is active.
#pragma once

#include "station/service/controller_table.h"

namespace fieldmesh::station {

struct ReadingLosses {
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
};

ReadingLosses load_reading_losses(const Database& database, WallTime now);
/// Returns every gap, oldest first.
Json encode_gaps(const Database& database, const SiteIndex& sites);
/// Returns the messages that controllers have yet to refill.
std::size_t count_refill_backlog(const ControllerTable& table);

std::optional<std::string> check_lost_readings(const ReadingLosses& losses, const SiteIndex& sites);
std::optional<std::string> check_unverified_gaps(const ReadingLosses& losses,
                                                 const SiteIndex& sites);
std::optional<std::string> check_refill(const ControllerTable& table, const SiteIndex& sites);

}  // namespace fieldmesh::station
