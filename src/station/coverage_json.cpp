#include "station/coverage_json.h"

#include <sstream>

#include "pump_store/range_table.h"
#include "pump_store/stored_coverage.h"
#include "pump_store/system_wall_clock.h"
#include "station/reading_alarms.h"
#include "station/time_text.h"

namespace fieldmesh::station {
namespace {

constexpr std::size_t kMaxCoveragePageSize = 10'000;
/// A page also ends with the controller that reaches this many intervals, which bounds its memory.
constexpr std::size_t kMaxPageIntervalCount = 10'000;
/// By CoverageState, and then for StoredInterval::is_pruned.
constexpr std::array<std::string_view, 7> kCoverageStateNames{
    "complete", "pending", "elsewhere", "missing", "unverified", "standby", "pruned"};

struct CoverageQuery {
  std::optional<SiteSelection> site;
  TimeRange sent;
  /// Empty selects every state.
  std::set<std::string_view> states;
  NodeId after{};
  std::size_t max_controller_count = 1000;
};

std::set<std::string_view> parse_coverage_states(const std::string& text) {
  std::set<std::string_view> states;
  std::istringstream names(text + ',');
  for (std::string name; std::getline(names, name, ',');) {
    const auto* const state = std::ranges::find(kCoverageStateNames, name);
    if (state == kCoverageStateNames.end()) {
      throw ServiceError(kBadRequest, "state must be one or more of {}, separated by commas",
                         fmt::join(kCoverageStateNames, ", "));
    }
    states.insert(*state);
  }
  return states;
}

CoverageQuery parse_coverage_query(const QueryParameters& parameters, const SiteIndex& sites) {
  CoverageQuery query;
  for (const auto& [name, text] : parameters) {
    if (parameters.count(name) > 1) throw ServiceError(kBadRequest, "{} is repeated", name);
    if (name == "site") {
      query.site = resolve_site(text, sites);
    } else if (name == "from" || name == "to") {
      (name == "from" ? query.sent.begin : query.sent.end) = parse_time(name, text);
    } else if (name == "state") {
      query.states = parse_coverage_states(text);
    } else if (name == "after") {
      query.after = static_cast<NodeId>(parse_integer(name, text, 0, kMaxNodeId));
    } else if (name == "limit") {
      query.max_controller_count = parse_integer(name, text, 1, kMaxCoveragePageSize);
    } else {
      throw ServiceError(kBadRequest, "unknown parameter {}", name);
    }
  }
  if (query.sent.begin >= query.sent.end)
    throw ServiceError(kBadRequest, "from must be earlier than to");
  return query;
}

/// Returns at least one more than a page, if there are that many.
std::set<NodeId> select_controllers(const Database& database, const SiteIndex& sites,
                                    NodeId pump_id, const CoverageQuery& query) {
  std::set<NodeId> ids;
  if (query.site) {
    ids = query.site->devices;
  } else {
    const auto sources = list_range_sources(database, query.after, query.max_controller_count + 1);
    ids.insert(sources.begin(), sources.end());
    for (const Site& site : sites.get_sites()) {
      if (site.role != Role::kController || site.pump_id != pump_id) continue;
      if (!site.is_spare) ids.insert(site.id);
      ids.insert(site.replaced_ids.begin(), site.replaced_ids.end());
    }
  }
  ids.erase(ids.begin(), ids.upper_bound(query.after));
  return ids;
}

std::string_view get_coverage_state_name(const StoredInterval& interval) {
  return interval.is_pruned ? kCoverageStateNames.back()
                            : kCoverageStateNames.at(to_underlying(interval.state));
}

/// An interval with an unknown end is selected if it may match.
bool is_interval_selected(NodeId id, const StoredInterval& interval, const SiteIndex& sites,
                          const CoverageQuery& query) {
  if (!query.states.empty() && !query.states.contains(get_coverage_state_name(interval)))
    return false;
  // After a step of the clock, an interval can end before it begins.
  const auto [from, to] = std::minmax({to_wall_time(interval.from).value_or(WallTime{}),
                                       to_wall_time(interval.to).value_or(WallTime::max())});
  for (WallTime time = std::max(from, query.sent.begin); time <= to && time < query.sent.end;) {
    const Installation installation = sites.find_installation(id, time);
    if (!query.site || installation.key == query.site->key) return true;
    time = installation.end;
  }
  return false;
}

/// The fields that an interval and a gap share.
Json encode_extent(const CoverageInterval& interval) {
  const bool has_ids = interval.get_count() > 0;
  const StreamId stream = interval.first.stream;
  return {{"from_us", client::encode_time(interval.from)},
          {"to_us", client::encode_time(interval.to)},
          {"message_count", has_ids ? Json(interval.get_count()) : Json()},
          {"stream",
           stream == kUnknownStream ? Json() : Json(fmt::format("{:016x}", to_underlying(stream)))},
          {"first_sequence", has_ids ? Json(interval.first.sequence) : Json()},
          {"holder", interval.holder == kNoNode ? Json() : Json(interval.holder)},
          {"detected_us", client::encode_time(interval.detected_at)}};
}

Json encode_interval(StoredInterval interval, NodeId pump_id) {
  if (interval.state == CoverageState::kComplete) interval.holder = pump_id;
  Json json{{"state", get_coverage_state_name(interval)}};
  json.update(encode_extent(interval));
  json["alarm"] = nullptr;
  if (interval.alarm == CoverageAlarm::kReadingsLost) json["alarm"] = "readings_lost";
  if (interval.alarm == CoverageAlarm::kReadingsUnverified) json["alarm"] = "readings_unverified";
  return json;
}

struct Gap {
  NodeId controller{};
  WallTime detected_at;
  /// Empty for a gap of an earlier version.
  CoverageInterval interval;
  /// Set if the gap is a loss with a count.
  std::optional<MessageId> next;
  std::size_t message_count = 0;
  bool is_unverified = false;
};

void append_legacy_gaps(const Database& database, std::vector<Gap>& gaps) {
  for (Query row = database.start_query("SELECT * FROM gaps ORDER BY rowid"); row.fetch_row();) {
    const MessageId next{row.get_integer<StreamId>(1), row.get_integer<SequenceNumber>(2)};
    const auto message_count = row.get_integer<std::size_t>(3);
    gaps.push_back({.controller = row.get_integer<NodeId>(0),
                    .detected_at = row.get_time(4),
                    .next = message_count > 0 ? std::optional(next) : std::nullopt,
                    .message_count = message_count,
                    .is_unverified = next.sequence == kLegacyUnverifiedSequence});
  }
}

void append_interval_gaps(NodeId id, const std::vector<StoredInterval>& intervals,
                          std::vector<Gap>& gaps) {
  for (auto interval = intervals.begin(); interval != intervals.end(); ++interval) {
    if (interval->alarm == CoverageAlarm::kNone) continue;
    Gap& gap = gaps.emplace_back(Gap{.controller = id,
                                     .detected_at = to_column_time(interval->detected_at),
                                     .interval = *interval,
                                     .message_count = interval->get_count(),
                                     .is_unverified = true});
    if (interval->alarm != CoverageAlarm::kReadingsLost) continue;
    const auto next = std::find_if(interval + 1, intervals.end(), [&](const StoredInterval& later) {
      return later.first.sequence == interval->end;
    });
    gap.next =
        next == intervals.end() ? MessageId{interval->first.stream, interval->end} : next->first;
  }
}

}  // namespace

Json query_coverage(const Database& database, const SiteIndex& sites, NodeId pump_id,
                    const QueryParameters& parameters) {
  const CoverageQuery query = parse_coverage_query(parameters, sites);
  const std::set<NodeId> ids = select_controllers(database, sites, pump_id, query);
  Json controllers = Json::array();
  std::size_t interval_count = 0;
  for (const NodeId id : ids) {
    if (controllers.size() == query.max_controller_count || interval_count >= kMaxPageIntervalCount)
      break;
    Json intervals = Json::array();
    for (const StoredInterval& interval : load_coverage(database, id)) {
      if (is_interval_selected(id, interval, sites, query))
        intervals.push_back(encode_interval(interval, pump_id));
    }
    interval_count += intervals.size();
    controllers.push_back({{"controller", id},
                           {"site", sites.get_site_name(id)},
                           {"intervals", std::move(intervals)}});
  }
  return {{"time_us", client::to_microseconds(get_system_time())},
          {"pump", pump_id},
          {"has_more", ids.size() > controllers.size()},
          {"controllers", std::move(controllers)}};
}

Json query_gaps(const Database& database, const SiteIndex& sites) {
  std::vector<Gap> gaps;
  append_legacy_gaps(database, gaps);
  for (const NodeId id : list_alarm_candidates(database, WallTime{}))
    append_interval_gaps(id, load_coverage(database, id), gaps);
  std::ranges::stable_sort(gaps, {}, &Gap::detected_at);

  Json result{{"gaps", Json::array()}, {"uncounted_gaps", Json::array()}};
  for (const auto& [controller, detected_at, interval, next, message_count, is_unverified] : gaps) {
    Json json{
        {"controller", controller},
        {"site", sites.get_site_name(controller, to_wall_time(interval.to).value_or(detected_at))}};
    json.update(encode_extent(interval));
    json["detected_us"] = client::to_microseconds(detected_at);
    if (next) {
      json["message_count"] = message_count;
      json["next_message_id"] = client::format_message_id(*next);
    } else {
      json["unverified"] = is_unverified;
    }
    result[next ? "gaps" : "uncounted_gaps"].push_back(std::move(json));
  }
  return result;
}

}  // namespace fieldmesh::station
