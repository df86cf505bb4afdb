#include "station/value_query.h"

namespace fieldmesh::station {
namespace {

/// About one for each pixel of a chart.
constexpr std::size_t kMaxSampleCount = 1000;
constexpr std::chrono::days kDefaultSeriesPeriod{7};
/// A reading that has waited in its controller's outbox is received after the period of its time.
constexpr std::chrono::days kMaxDeliveryLag{1};

/// Appends up to kMaxSampleCount evenly spaced cursors, with the first and the last, of the
/// messages that `source` may have delivered in `received`. Returns true if it has omitted any.
bool append_sample_cursors(const Database& database, NodeId source, TimeRange received,
                           std::vector<InboxCursor>& samples) {
  Query bounds = database.start_query(
      "SELECT first, coalesce((SELECT min(first_cursor) FROM inbox_minutes WHERE first_cursor > "
      "last), ?) "
      "FROM (SELECT min(first_cursor) AS first, max(first_cursor) AS last FROM inbox_minutes "
      "WHERE minute_ms >= ? AND minute_ms < ?) WHERE first IS NOT NULL",
      INT64_MAX, WallTime(std::chrono::floor<std::chrono::minutes>(received.begin)), received.end);
  if (!bounds.fetch_row()) return false;
  std::vector<InboxCursor> cursors;
  // The index alone answers this.
  for (Query row = database.start_query("SELECT cursor FROM inbox WHERE source = ? AND cursor >= ? "
                                        "AND cursor < ? ORDER BY cursor",
                                        source, bounds.get_integer<InboxCursor>(0),
                                        bounds.get_integer<InboxCursor>(1));
       row.fetch_row();) {
    cursors.push_back(row.get_integer<InboxCursor>(0));
  }
  const std::size_t count = std::min(cursors.size(), kMaxSampleCount);
  for (std::size_t index = 0; index < count; ++index)
    samples.push_back(cursors[count == 1 ? 0 : index * (cursors.size() - 1) / (count - 1)]);
  return count < cursors.size();
}

WallTime get_reading_time(const StoredMessage& reading) {
  return to_wall_time(reading.message.sent_at).value_or(reading.received_at);
}

}  // namespace

Json query_latest_readings(const Database& database, const SiteIndex& sites,
                           const CodecSet& codecs) {
  std::vector<InboxCursor> cursors;
  constexpr const char* kNextSource = "SELECT min(source) FROM inbox WHERE source > ?";
  for (auto source = database.query_integer<NodeId>(kNextSource, kNoNode); source != kNoNode;
       source = database.query_integer<NodeId>(kNextSource, source)) {
    if (const Site* site = sites.find_site(source); site != nullptr && site->id != source) continue;
    cursors.push_back(
        database.query_integer<InboxCursor>("SELECT cursor FROM inbox WHERE source = ? AND kind "
                                            "NOT IN (?, ?) ORDER BY cursor DESC LIMIT 1",
                                            source, MessageKind::kValve, MessageKind::kUnordered));
  }
  std::vector<StoredMessage> messages = load_messages(database, cursors);
  std::map<NodeId, StoredMessage*> by_source;
  for (StoredMessage& stored : messages) by_source[stored.message.source] = &stored;
  Json readings = Json::array();
  for (const auto& [source, stored] : by_source) {
    bound_send_time(database, sites, *stored);
    readings.push_back(encode_reading(*stored, sites));
    codecs.add_values(stored->message, sites, readings.back());
  }
  return {{"readings", std::move(readings)}};
}

Json query_series(const Database& database, const SiteIndex& sites, const CodecSet& codecs,
                  const QueryParameters& parameters, WallTime now) {
  const ReadingQuery query = parse_reading_query(parameters, sites, database);
  if (!query.site) throw ServiceError(kBadRequest, "site is required");
  TimeRange times = query.filter.received.value_or(TimeRange{});
  if (!parameters.contains("to")) times.end = now + 1s;
  if (!parameters.contains("from")) times.begin = times.end - kDefaultSeriesPeriod;

  std::vector<InboxCursor> cursors;
  bool is_sampled = false;
  for (const NodeId device : query.site->devices) {
    is_sampled |= append_sample_cursors(database, device, times, cursors);
    append_sample_cursors(database, device, {times.end, times.end + kMaxDeliveryLag}, cursors);
  }
  std::vector<StoredMessage> messages = load_messages(database, cursors);
  std::multimap<WallTime, const InboxMessage*> readings;
  for (const StoredMessage& stored : messages) {
    const WallTime time = get_reading_time(stored);
    if (stored.message.kind != MessageKind::kValve && times.contains_time(time) &&
        sites.find_installation(stored.message.source, time).key == query.site->key) {
      readings.emplace(time, &stored.message);
    }
  }

  Json series = Json::array();
  Json undecoded_times = Json::array();
  std::map<std::pair<std::string, std::string>, std::size_t> series_indexes;
  for (const auto& [time, message] : readings) {
    const PayloadCodec* codec = codecs.find_codec(message->source, sites);
    const DecodedPayload decoded =
        codec ? codec->decode_payload(message->payload) : DecodedPayload{};
    if (decoded.values.empty()) undecoded_times.push_back(client::to_microseconds(time));
    for (const auto& [name, value, unit] : decoded.values) {
      const auto [entry, is_new] = series_indexes.try_emplace({name, unit}, series.size());
      if (is_new) series.push_back({{"name", name}, {"unit", unit}, {"points", Json::array()}});
      series[entry->second]["points"].push_back(
          Json::array({client::to_microseconds(time), value}));
    }
  }
  return {{"from_us", client::to_microseconds(times.begin)},
          {"to_us", client::to_microseconds(times.end)},
          {"sampled", is_sampled},
          {"series", std::move(series)},
          {"undecoded_us", std::move(undecoded_times)}};
}

}  // namespace fieldmesh::station
