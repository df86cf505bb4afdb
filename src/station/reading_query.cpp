#include "station/reading_query.h"

#include <charconv>

#include "station/time_text.h"

namespace fieldmesh::station {
namespace {

constexpr std::uint64_t kMaxPageSize = 10'000;

client::CursorTranslation translate_cursor(const Database& database, std::uint64_t value) {
  return translate_reading_cursor(load_cursor_ranges(database), ReadingCursor{value});
}

std::optional<client::BootId> parse_boot(const QueryParameters& parameters) {
  const auto entry = parameters.find("boot");
  if (entry == parameters.end()) return std::nullopt;
  if (!parameters.contains("after")) throw ServiceError(kBadRequest, "boot requires after");
  if (const auto boot = client::parse_boot_id(entry->second)) return boot;
  throw ServiceError(kBadRequest, "boot must have 16 hexadecimal digits");
}

InboxCursor find_resume_cursor(const Database& database, std::uint64_t after,
                               std::optional<client::BootId> boot,
                               const client::BootHistory& boots) {
  InboxCursor cursor = translate_cursor(database, after).cursor;
  if (boot) cursor = find_shared_cursor(boots, *boot, cursor);
  const auto last = database.query_integer<InboxCursor>(
      "SELECT coalesce((SELECT max(cursor) FROM inbox), last_pruned_cursor) FROM inbox_pruning");
  if (cursor <= last) return cursor;
  throw ServiceError("cursor_ahead",
                     "after={} is past the last cursor {}; if the database was replaced or "
                     "restored, select by time, or start at 0",
                     after, to_underlying(to_reading_cursor(database, last)));
}

InboxCursor find_end_cursor(const Database& database, std::uint64_t before) {
  const auto [cursor, is_exact, may_be_renumbered] = translate_cursor(database, before);
  if (!may_be_renumbered) return InboxCursor{to_underlying(cursor) + (is_exact ? 0 : 1)};
  throw ServiceError(
      "cursor_unknown",
      "a refill has renumbered the readings around before={}; start at the newest again", before);
}

/// If the controller may have taken `reading` before its last move, returns the site where it was
/// last known to be, without a name.
Installation find_installation(const StoredMessage& reading, const SiteIndex& sites) {
  const NodeId device = reading.message.source;
  if (const auto sent_at = to_wall_time(reading.message.sent_at)) {
    return sites.find_installation(device, *sent_at);
  }
  const Installation latest = sites.find_installation(device, reading.received_at);
  if (reading.earliest_sent_at.value_or(WallTime::min()) >= latest.begin) return latest;
  const WallTime time = reading.earliest_sent_at.value_or(latest.begin - WallTime::duration{1});
  return {.key = sites.find_installation(device, time).key};
}

}  // namespace

std::uint64_t parse_integer(std::string_view name, std::string_view text, std::uint64_t min_value,
                            std::uint64_t max_value) {
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc{} || end != text.end() || value < min_value || value > max_value) {
    throw ServiceError(kBadRequest, "{} must be an integer from {} to {}", name, min_value,
                       max_value);
  }
  return value;
}

SiteSelection resolve_site(std::string_view text, const SiteIndex& sites) {
  Result<SiteSelection> site = sites.select_site(text);
  if (!site) throw ServiceError(kBadRequest, "site: {}", site.error().message);
  return *std::move(site);
}

ReadingQuery parse_reading_query(const QueryParameters& parameters, const SiteIndex& sites,
                                 const Database& database, const client::BootHistory& boots) {
  const std::optional<client::BootId> boot = parse_boot(parameters);
  ReadingQuery query;
  TimeRange times;
  for (const auto& [name, text] : parameters) {
    if (parameters.count(name) > 1) throw ServiceError(kBadRequest, "{} is repeated", name);
    if (name == "site") {
      query.site = resolve_site(text, sites);
    } else if (name == "from" || name == "to") {
      (name == "from" ? times.begin : times.end) = parse_time(name, text);
      query.filter.received = times;
    } else if (name == "after") {
      if (const std::uint64_t after = parse_integer(name, text, 0, INT64_MAX); after > 0) {
        query.resume_cursor = query.filter.after = find_resume_cursor(database, after, boot, boots);
      }
    } else if (name == "before") {
      query.filter.before = find_end_cursor(database, parse_integer(name, text, 0, INT64_MAX));
    } else if (name == "limit") {
      query.filter.max_count = parse_integer(name, text, 1, kMaxPageSize);
    } else if (name == "order") {
      if (text != "oldest" && text != "newest") {
        throw ServiceError(kBadRequest, "order must be oldest or newest");
      }
      query.filter.is_newest_first = text == "newest";
    } else if (name == "standby") {
      if (text != "true" && text != "false")
        throw ServiceError(kBadRequest, "standby must be true or false");
      query.includes_standby = text == "true";
    } else if (name != "boot") {
      throw ServiceError(kBadRequest, "unknown parameter {}", name);
    }
  }
  if (times.begin >= times.end) throw ServiceError(kBadRequest, "from must be earlier than to");
  return query;
}

void check_resume_cursor(const Database& database, const ReadingQuery& query) {
  const auto last_pruned =
      database.query_integer<InboxCursor>("SELECT last_pruned_cursor FROM inbox_pruning");
  if (query.resume_cursor.value_or(last_pruned) >= last_pruned) return;
  bool has_pruned_reading = false;
  for (Query row = database.start_query("SELECT source FROM pruned_sources WHERE last_cursor > ?",
                                        *query.resume_cursor);
       !has_pruned_reading && row.fetch_row();) {
    const auto source = row.get_integer<NodeId>(0);
    has_pruned_reading = !query.site || source == kNoNode || query.site->devices.contains(source);
  }
  if (!has_pruned_reading) return;
  throw ServiceError("cursor_pruned",
                     "{} messages after that cursor have been pruned; continue with after={}",
                     to_underlying(last_pruned) - to_underlying(*query.resume_cursor),
                     to_underlying(to_reading_cursor(database, last_pruned)));
}

bool select_reading(const Database& database, const SiteIndex& sites, const ReadingQuery& query,
                    StoredMessage& stored) {
  const MessageKind kind = stored.message.kind;
  if (kind == MessageKind::kValve || (kind == MessageKind::kStandby && !query.includes_standby))
    return false;
  bound_send_time(database, sites, stored);
  return !query.site || find_installation(stored, sites).key == query.site->key;
}

std::vector<StoredMessage> query_readings(const Database& database, const SiteIndex& sites,
                                          ReadingQuery query) {
  std::vector<StoredMessage> readings;
  const std::size_t max_reading_count = query.filter.max_count;
  if (query.site) query.filter.sources = query.site->devices;
  while (true) {
    std::vector<StoredMessage> messages = query_inbox(database, query.filter);
    for (StoredMessage& stored : messages) {
      if (select_reading(database, sites, query, stored)) readings.push_back(stored);
      if (readings.size() == max_reading_count) return readings;
    }
    if (messages.size() < query.filter.max_count) return readings;
    query.filter.advance_past(messages.back().message.cursor);
    // Skipped messages must not get a query each.
    query.filter.max_count = std::min<std::size_t>(2 * query.filter.max_count, kMaxPageSize);
  }
}

void bound_send_time(const Database& database, const SiteIndex& sites, StoredMessage& reading) {
  const InboxMessage& message = reading.message;
  if (to_wall_time(message.sent_at) || message.kind != MessageKind::kApplication ||
      sites.find_installation(message.source, reading.received_at).begin == WallTime::min()) {
    return;
  }
  Query query = database.start_query(
      "SELECT sent_at_ms FROM inbox WHERE source = ? AND cursor < ? AND kind = ? "
      "AND sent_at_ms IS NOT NULL ORDER BY cursor DESC LIMIT 1",
      message.source, message.cursor, MessageKind::kApplication);
  if (query.fetch_row()) reading.earliest_sent_at = query.get_time(0);
}

std::string_view get_site_name(const StoredMessage& reading, const SiteIndex& sites) {
  return find_installation(reading, sites).site_name;
}

std::optional<std::string_view> get_payload_text(const Payload& payload) {
  const auto is_printable = [](std::uint8_t byte) { return byte >= ' ' && byte <= '~'; };
  if (!std::all_of(payload.begin(), payload.end(), is_printable)) return std::nullopt;
  return to_string_view(payload);
}

Json encode_reading(const StoredMessage& reading, const SiteIndex& sites) {
  const InboxMessage& message = reading.message;
  const auto text = get_payload_text(message.payload);
  return {{"cursor", reading.reading_cursor},
          {"received_us", client::to_microseconds(reading.received_at)},
          {"sent_us", client::encode_time(message.sent_at)},
          {"sent_error_us", client::encode_sent_error(message)},
          {"site", get_site_name(reading, sites)},
          {"controller", message.source},
          {"message_id", client::format_message_id(message.id)},
          {"payload", encode_hex(message.payload)},
          {"text", text ? Json(*text) : Json()},
          {"unordered", message.kind == MessageKind::kUnordered},
          {"standby", message.kind == MessageKind::kStandby}};
}

}  // namespace fieldmesh::station
