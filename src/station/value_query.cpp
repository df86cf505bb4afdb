#include "station/value_query.h"

#include "pump/reading_range.h"
#include "station/series_sampler.h"

namespace fieldmesh::station {
namespace {

constexpr std::chrono::days kDefaultSeriesPeriod{7};

/// Returns 0 if `source` has no ordered reading of this pump's own.
InboxCursor find_latest_cursor(const Database& database, NodeId source) {
  const auto is_other_pumps = [&] {
    return !database.query_integer<bool>("SELECT 1 FROM ranges WHERE source = ? AND state = ?",
                                         source, RangeState::kStored);
  };
  bool has_standby_copy = false;
  for (Query row = database.start_query(
           "SELECT cursor, kind FROM inbox WHERE source = ? ORDER BY cursor DESC", source);
       row.fetch_row();) {
    const auto kind = row.get_integer<MessageKind>(1);
    if (kind == MessageKind::kValve || kind == MessageKind::kUnordered) continue;
    if (kind != MessageKind::kStandby) return row.get_integer<InboxCursor>(0);
    // A failover leaves thousands of copies for each controller.
    if (!std::exchange(has_standby_copy, true) && is_other_pumps()) break;
  }
  return {};
}

}  // namespace

Json query_latest_readings(const Database& database, const SiteIndex& sites,
                           const CodecSet& codecs) {
  std::vector<InboxCursor> cursors;
  constexpr const char* kNextSource = "SELECT min(source) FROM inbox WHERE source > ?";
  for (auto source = database.query_integer<NodeId>(kNextSource, kNoNode); source != kNoNode;
       source = database.query_integer<NodeId>(kNextSource, source)) {
    if (const Site* site = sites.find_site(source); site != nullptr && site->id != source) continue;
    cursors.push_back(find_latest_cursor(database, source));
  }
  std::vector<StoredMessage> messages = load_messages(database, cursors);
  std::map<NodeId, StoredMessage*> by_source;
  for (StoredMessage& stored : messages) by_source[stored.message.source] = &stored;
  Json readings = Json::array();
  for (const auto& [source, stored] : by_source) {
    bound_send_time(database, sites, *stored);
    readings.push_back(encode_reading(*stored, sites));
    codecs.add_values(stored->message, readings.back());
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

  std::vector<SeriesSample> samples;
  bool is_sampled = false;
  for (const NodeId device : query.site->devices) {
    DeviceSeries part = sample_series(database, sites, codecs, query, device, times);
    is_sampled = is_sampled || part.is_sampled;
    std::ranges::move(part.samples, std::back_inserter(samples));
  }
  std::ranges::stable_sort(samples, {}, &SeriesSample::time);

  Json series = Json::array();
  Json undecoded_times = Json::array();
  std::map<std::pair<std::string, std::string>, std::size_t> series_indexes;
  for (const auto& [time, values] : samples) {
    if (values.empty()) undecoded_times.push_back(client::to_microseconds(time));
    for (const auto& [name, value, unit] : values) {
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
