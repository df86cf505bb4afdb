// What was watered: joins the stored opens with the controllers' reports.
#pragma once

#include "station/reading_query.h"

namespace fieldmesh::station {

/// One open that has run, or may have. docs/programs.md describes the fields.
struct Watering {
  NodeId controller{};
  MessageId message_id;
  WallTime opened_at;
  /// On the clock of `opened_at`. It is the planned end while the valve is open.
  WallTime closed_at;
  /// If false, the valve was open at most for this long, and around these times.
  bool is_exact = true;
  std::string_view end_reason;
  std::string requested_by;
  /// Empty unless another command has ended it; "unknown" if no directory has that command.
  std::string ended_by;
};

/// `parameters` are `site`, `from` and `to`, which select by the time of opening. Returns each
/// open once, in order of that time. Throws if there are more than `max_count`.
std::vector<Watering> query_waterings(std::span<const PumpDirectory> directories,
                                      const SiteIndex& sites, const QueryParameters& parameters,
                                      std::size_t max_count = SIZE_MAX);

Json encode_watering(const Watering& watering, const SiteIndex& sites);

/// Excel needs the byte order mark to recognize UTF-8.
inline constexpr const char* kWateringCsvHeader =
    "\uFEFFsite,block,controller,opened_at,closed_at,minutes,exact,end_reason,requested_by,ended_"
    "by,message_id\r\n";
std::string format_watering_row(const Watering& watering, const SiteIndex& sites);

}  // namespace fieldmesh::station
