#include "daemon/summary_methods.h"

#include <charconv>
#include <sstream>

#include "client/firmware_progress.h"
#include "pump/silence_limits.h"

namespace fieldmesh::daemon {
namespace {

/// Keeps a page within one line of the protocol, and within 2 ms of the node's time.
constexpr std::size_t kPageEntryCount = 4000;

Json encode_uptime(std::optional<Instant> time) {
  return time ? Json(time->time_since_epoch() / 1ms) : Json();
}

/// `offset` converts `time` to the clock of this pump.
Json encode_peer_time(std::optional<WallTime::duration> offset, WallTime time) {
  return offset ? Json(client::to_microseconds(time + *offset)) : Json();
}

Json encode_report(const PumpReport& report, const SilenceProof& proof) {
  const std::optional<OrderEvidence>& evidence = report.evidence;
  const auto& offset = report.table_clock_offset;
  return {{"pump", report.pump_id},
          {"state_digest", report.digest ? Json(encode_hex(*report.digest)) : Json()},
          {"summary_digest", encode_hex(report.table_digest)},
          {"state_changed_us", evidence ? encode_peer_time(offset, evidence->ordered_at) : Json()},
          {"heard_ms", encode_uptime(report.heard_at)},
          {"table_received_ms", encode_uptime(report.table_received_at)},
          {"challenged_ms", encode_uptime(report.challenged_at)},
          {"unreachable_ms", encode_uptime(report.unreachable_since)},
          {"listening_since_us",
           evidence ? encode_peer_time(offset, evidence->ordered_at - evidence->listening_time)
                    : Json()},
          {"has_checked_table", report.has_checked_table},
          {"has_same_devices", report.has_same_devices},
          {"silent_before_order", proof.silent_pump_ids.contains(report.pump_id)},
          {"informed", proof.is_informed(report.pump_id)}};
}

std::vector<NodeId> take_id_list(Request& request, const char* name) {
  std::istringstream words(request.take_optional<std::string>(name).value_or(""));
  std::vector<NodeId> ids;
  bool is_valid = true;
  for (std::string word; words >> word;) {
    std::uint32_t id = 0;
    const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), id);
    is_valid &= error == std::errc{} && end == word.data() + word.size() && id <= kMaxNodeId;
    ids.push_back(NodeId{id});
  }
  if (!is_valid)
    throw RequestFailure(kBadRequest, fmt::format("{} must be ids, separated by spaces", name));
  return ids;
}

Json list_summaries(const SummarizedPump& pump, Request& request) {
  const std::vector<NodeId> revoked_ids = take_id_list(request, "devices");
  const auto challenge_time = request.take_optional<std::uint64_t>("challenge_before_ms");
  const std::vector<NodeId> challenged_ids = take_id_list(request, "challenged_pumps");
  const bool is_cached = request.take_optional<bool>("cached").value_or(false);
  request.reject_unknown_fields();

  SummaryExchange& exchange = pump.exchange;
  const std::uint64_t uptime_ms = exchange.get_time().time_since_epoch() / 1ms;
  if (challenge_time)
    exchange.challenge_pumps(
        Instant{std::chrono::milliseconds(std::min(*challenge_time, uptime_ms))}, challenged_ids);
  if (!is_cached) exchange.get_publisher().refresh_table();
  exchange.refresh_reports();
  const SilenceProof proof = exchange.prove_silence(revoked_ids);
  Json pumps = Json::array();
  for (const PumpReport* report : exchange.list_reports())
    pumps.push_back(encode_report(*report, proof));
  const RevocationLog& revocations = pump.revocations;
  return {{"time_us", client::to_microseconds(exchange.get_wall_time())},
          {"uptime_ms", uptime_ms},
          {"timeout_ms", exchange.get_challenge_timeout() / 1ms},
          {"silence_ms", kControllerSilenceTime / 1ms},
          {"settled_ms", encode_uptime(exchange.get_contacts().get_settle_time())},
          {"regional_percent", kRegionalSilencePercent},
          {"has_new_state", exchange.get_contacts().has_new_state()},
          {"has_all_contacts", proof.is_complete},
          {"settled_silent", proof.settled_ids ? Json(*proof.settled_ids) : Json()},
          {"revision", exchange.get_revision()},
          {"pump", pumps.front().at("pump")},
          {"epoch", revocations.get_state().epoch},
          {"state_digest", encode_hex(revocations.get_state().digest)},
          {"may_be_behind", revocations.is_missing_orders() || pump.is_quarantined},
          {"pumps", pumps}};
}

Json read_heard_devices(const SummarizedPump& pump, Request& request) {
  const NodeId first_id = request.take_optional<NodeId>("first").value_or(kNoNode);
  request.reject_unknown_fields();

  const HeardDevices& heard = pump.exchange.get_heard_devices();
  const auto encode_reporter = [](NodeId id) { return id == kNoNode ? Json() : Json(id); };
  Json full_reporters = Json::array();
  for (const NodeId id : heard.list_full_reporters()) full_reporters.push_back(encode_reporter(id));
  Json devices = Json::array();
  Json next_id;
  heard.get_reporters().visit_entries(first_id, [&](NodeId id, NodeId reporter) {
    if (devices.size() == kPageEntryCount) {
      next_id = id;
    } else if (reporter != id) {
      devices.push_back({id, encode_reporter(reporter)});
    }
    return next_id.is_null();
  });
  return {{"devices", std::move(devices)},
          {"full_reporters", std::move(full_reporters)},
          {"next", next_id}};
}

/// The pump may have been revoked since it was listed. Its report is then empty.
const PumpReport& find_pump_report(const SummarizedPump& pump, NodeId pump_id) {
  static const PumpReport empty_report;
  const auto reports = pump.exchange.list_reports();
  const auto report = std::ranges::find(reports, pump_id, &PumpReport::pump_id);
  return report == reports.end() ? empty_report : **report;
}

/// Returns the entries of `table` from `first_id` on that fit in a page, and the id after them.
std::pair<std::span<const TableEntry>, std::optional<NodeId>> select_table_page(
    const ConfirmationTable& table, NodeId first_id, std::size_t max_count) {
  const std::span rest(std::ranges::lower_bound(table, first_id, {}, &TableEntry::id), table.end());
  if (rest.size() <= max_count) return {rest, std::nullopt};
  return {rest.first(max_count), rest[max_count].id};
}

Json read_summary_page(const SummarizedPump& pump, Request& request) {
  const PumpReport& report = find_pump_report(pump, request.take_required<NodeId>("pump"));
  const NodeId first_id = request.take_optional<NodeId>("first").value_or(kNoNode);
  const std::vector<NodeId> revoked_ids = take_id_list(request, "devices");
  request.reject_unknown_fields();

  pump.exchange.refresh_reports();
  const SilenceProof proof = pump.exchange.prove_silence(revoked_ids);
  const auto [entries, next_id] = select_table_page(report.controllers, first_id, kPageEntryCount);
  std::vector<std::pair<std::uint32_t, std::uint32_t>> confirmed;
  Json unconfirmed = Json::array();
  std::vector<NodeId> silent_ids;
  for (const TableEntry& entry : entries) {
    const std::uint32_t id = to_underlying(entry.id);
    if (!entry.is_confirmed()) {
      unconfirmed.push_back(
          {id, encode_peer_time(report.table_clock_offset, entry.get_last_seen_time())});
      if (proof.was_silent(report.pump_id, entry)) silent_ids.push_back(entry.id);
    } else if (!confirmed.empty() && confirmed.back().second + 1 == id) {
      confirmed.back().second = id;
    } else {
      confirmed.emplace_back(id, id);
    }
  }
  return {{"summary_digest", encode_hex(report.table_digest)},
          {"confirmed", confirmed},
          {"unconfirmed", std::move(unconfirmed)},
          {"silent", silent_ids},
          {"next", next_id ? Json(*next_id) : Json()}};
}

Json read_pump_status(const SummarizedPump& pump, Request& request) {
  const auto pump_id = request.take_required<NodeId>("pump");
  const NodeId first_id = request.take_optional<NodeId>("first").value_or(kNoNode);
  request.reject_unknown_fields();

  pump.exchange.refresh_reports();
  pump.exchange.refresh_status(pump_id);
  const PumpReport& report = find_pump_report(pump, pump_id);
  if (!report.status) return {{"status_ms", nullptr}, {"next", nullptr}};
  const PumpStatus& status = *report.status;
  const std::array lists{std::pair("silent_controllers", &status.silent_controllers),
                         std::pair("open_valves", &status.open_valves),
                         std::pair("unknown_valves", &status.unknown_valves),
                         std::pair("low_batteries", &status.low_batteries)};
  // The page of every list ends at the same id.
  NodeId end_id{kMaxNodeId + 1};
  for (const auto& [name, table] : lists) {
    const auto next_id = select_table_page(*table, first_id, kPageEntryCount / lists.size()).second;
    end_id = std::min(end_id, next_id.value_or(end_id));
  }
  const auto& [revision, alarms] = status.host;
  Json result{{"status_ms", encode_uptime(report.status_at)},
              {"site_list_revision", revision ? Json(encode_hex(*revision)) : Json()},
              {"alarms", alarms ? Json(*alarms) : Json()},
              {"controller_count", status.controller_count},
              {"firmware", client::encode_firmware_counts(status.firmware)},
              {"next", end_id > NodeId{kMaxNodeId} ? Json() : Json(end_id)}};
  for (const auto& [name, table] : lists) {
    const bool has_times = table == &status.silent_controllers || table == &status.open_valves;
    Json& entries = result[name] = Json::array();
    for (const TableEntry& entry : select_table_page(*table, first_id, kPageEntryCount).first) {
      if (entry.id >= end_id) break;
      entries.push_back(
          {entry.id, has_times ? encode_peer_time(report.clock_offset, entry.get_last_seen_time())
                               : Json(entry.value)});
    }
  }
  return result;
}

}  // namespace

std::optional<Json> execute_summary_method(const SummarizedPump& pump, std::string_view method,
                                           Request& request) {
  if (method == "summaries") return list_summaries(pump, request);
  if (method == "summary") return read_summary_page(pump, request);
  if (method == "heard_devices") return read_heard_devices(pump, request);
  if (method == "pump_status") return read_pump_status(pump, request);
  return std::nullopt;
}

}  // namespace fieldmesh::daemon
