// Selects readings by site, cursor and time.
#pragma once

#include <map>

#include "client/boot_history.h"
#include "pump_store/inbox_query.h"
#include "station/service_error.h"
#include "station/site_index.h"

namespace fieldmesh::station {

struct ReadingQuery {
  /// Its `sources` is unused.
  InboxFilter filter{.max_count = 100};
  std::optional<SiteSelection> site;
  /// Set if the client continues after this message, and therefore expects every later one.
  std::optional<InboxCursor> resume_cursor;
  /// Also selects the readings that this pump has stored as a standby.
  bool includes_standby = false;
};

using QueryParameters = std::multimap<std::string, std::string>;

/// Both parse the value `text` of a parameter, and throw ServiceError if it is invalid.
std::uint64_t parse_integer(std::string_view name, std::string_view text, std::uint64_t min_value,
                            std::uint64_t max_value);
SiteSelection resolve_site(std::string_view text, const SiteIndex& sites);

/// Throws ServiceError for an unknown, repeated or invalid parameter, and for a cursor that
/// `database` cannot translate. The parameter `boot` is looked up in `boots`.
ReadingQuery parse_reading_query(const QueryParameters& parameters, const SiteIndex& sites,
                                 const Database& database, const client::BootHistory& boots = {});

/// Throws ServiceError if readings of the selected devices after `query.resume_cursor` have been
/// pruned. Call it after query_readings(), because pruning may run concurrently.
void check_resume_cursor(const Database& database, const ReadingQuery& query);

/// True if `stored` is a reading of the kinds and the site of `query`. Calls bound_send_time().
bool select_reading(const Database& database, const SiteIndex& sites, const ReadingQuery& query,
                    StoredMessage& stored);

/// Skips valve reports. Returns fewer than `max_count` readings only if no more match.
std::vector<StoredMessage> query_readings(const Database& database, const SiteIndex& sites,
                                          ReadingQuery query);

/// Sets `reading.earliest_sent_at` from the controller's previous reading, if its site depends on
/// it.
void bound_send_time(const Database& database, const SiteIndex& sites, StoredMessage& reading);

/// The site at which `reading` was taken; empty if that is unknown.
std::string_view get_site_name(const StoredMessage& reading, const SiteIndex& sites);

/// Returns nullopt unless `payload` is printable ASCII.
std::optional<std::string_view> get_payload_text(const Payload& payload);

Json encode_reading(const StoredMessage& reading, const SiteIndex& sites);

}  // namespace fieldmesh::station
