#include "daemon/summary_methods.h"

#include "daemon/host_clock.h"

namespace fieldmesh::daemon {
namespace {

/// Keeps a page within one line of the protocol, and within 2 ms of the node's time.
constexpr std::size_t kPageEntryCount = 4000;

Json encode_report(const PumpReport& report, Instant now) {
  const auto encode_age = [now](std::optional<Instant> time) {
    return time ? Json((now - *time) / 1s) : Json();
  };
  return {{"pump", report.pump_id},
          {"state_digest", report.digest ? Json(encode_hex(*report.digest)) : Json()},
          {"summary_digest", encode_hex(report.summary.digest)},
          {"silent_s", encode_age(report.heard_at)},
          {"unanswered_s", encode_age(report.probed_at)},
          {"answer_count", report.answer_count},
          {"has_checked_table", report.has_checked_table}};
}

}  // namespace

Json list_summaries(PumpNode& node, Request& request) {
  const bool probes_all = request.take_optional<bool>("probe").value_or(false);
  request.reject_unknown_fields();

  SummaryExchange& exchange = node.get_summary_exchange();
  exchange.refresh_reports(probes_all ? Duration{} : kPumpProbeInterval);
  Json pumps = Json::array();
  for (const PumpReport* report : exchange.list_reports())
    pumps.push_back(encode_report(*report, exchange.get_time()));
  const RevocationLog& revocations = node.get_revocation_log();
  return {{"time_us", client::to_microseconds(get_timestamp())},
          {"pump", pumps.front().at("pump")},
          {"state_digest", encode_hex(revocations.get_state().digest)},
          {"may_be_behind", revocations.is_missing_orders() || node.get_quarantine().is_active()},
          {"pumps", pumps}};
}

Json read_heard_devices(PumpNode& node, Request& request) {
  const NodeId first_id = request.take_optional<NodeId>("first").value_or(kNoNode);
  request.reject_unknown_fields();

  const HeardDevices& heard = node.get_summary_exchange().get_heard_devices();
  const HeardDeviceMap& reporters = heard.get_reporters();
  const auto encode_reporter = [](NodeId id) { return id == kNoNode ? Json() : Json(id); };
  Json full_reporters = Json::array();
  for (const NodeId id : heard.list_full_reporters()) full_reporters.push_back(encode_reporter(id));
  Json devices = Json::array();
  auto entry = reporters.lower_bound(first_id);
  for (; devices.size() < kPageEntryCount && entry != reporters.end(); ++entry) {
    const auto [id, reporter] = *entry;
    if (reporter != id) devices.push_back({id, encode_reporter(reporter)});
  }
  return {{"devices", std::move(devices)},
          {"full_reporters", std::move(full_reporters)},
          {"next", entry == reporters.end() ? Json() : Json(entry->first)}};
}

Json read_summary_page(PumpNode& node, Request& request) {
  const auto pump_id = request.take_required<NodeId>("pump");
  const NodeId first_id = request.take_optional<NodeId>("first").value_or(kNoNode);
  request.reject_unknown_fields();

  const auto reports = node.get_summary_exchange().list_reports();
  const auto report = std::ranges::find(reports, pump_id, &PumpReport::pump_id);
  // The pump may have been revoked since it was listed.
  const Summary empty_summary;
  const Summary& summary = report == reports.end() ? empty_summary : (*report)->summary;
  std::vector<std::pair<std::uint32_t, std::uint32_t>> confirmed;
  Json unconfirmed = Json::array();
  auto entry = summary.controllers.lower_bound(first_id);
  for (std::size_t count = 0; count < kPageEntryCount && entry != summary.controllers.end();
       ++count, ++entry) {
    const std::uint32_t id = to_underlying(entry->first);
    if (entry->second) {
      unconfirmed.push_back({id, client::to_microseconds(*entry->second)});
    } else if (!confirmed.empty() && confirmed.back().second + 1 == id) {
      confirmed.back().second = id;
    } else {
      confirmed.emplace_back(id, id);
    }
  }
  return {{"summary_digest", encode_hex(summary.digest)},
          {"confirmed", confirmed},
          {"unconfirmed", std::move(unconfirmed)},
          {"next", entry == summary.controllers.end() ? Json() : Json(entry->first)}};
}

}  // namespace fieldmesh::daemon
