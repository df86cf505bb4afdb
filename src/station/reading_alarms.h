// The alarms about absent readings. Each function returns nullopt unless its alarm is active.
#pragma once

#include "station/site_index.h"

namespace fieldmesh::station {

/// The `gaps` of earlier versions have this sequence number if they are unverified.
inline constexpr SequenceNumber kLegacyUnverifiedSequence{UINT32_MAX};

struct ReadingLosses {
  /// The acknowledged messages that each controller has yet to send again.
  std::map<NodeId, std::size_t> refill_counts;
  /// The messages that were ever lost, and those of them that have arrived after all.
  std::size_t lost_count = 0;
  std::size_t recovered_count = 0;
  /// The last message that survived the last loss of the disk, or 0.
  InboxCursor last_kept_cursor{};
  // The rest covers the last kLossAlarmDuration.
  std::size_t recently_lost_count = 0;
  std::set<NodeId> ids_with_loss;
  /// Only earlier versions have recorded a loss without a count.
  std::set<NodeId> ids_with_uncounted_loss;
  std::set<NodeId> ids_with_unverified_gap;
};

/// Its time depends on the ranges of the last kLossAlarmDuration, and not on older ones, except for
/// those of the controllers that have a gap in that time.
ReadingLosses load_reading_losses(const Database& database, WallTime now);
/// Returns the messages that controllers have yet to refill.
std::size_t count_refill_backlog(const ReadingLosses& losses);

std::optional<std::string> check_lost_readings(const ReadingLosses& losses, const SiteIndex& sites);
std::optional<std::string> check_unverified_gaps(const ReadingLosses& losses,
                                                 const SiteIndex& sites);
std::optional<std::string> check_refill(const ReadingLosses& losses, const SiteIndex& sites);

}  // namespace fieldmesh::station
