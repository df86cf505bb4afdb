#include "client/firmware_progress.h"

namespace fieldmesh::client {
namespace {

/// Keeps the reply within one line of the protocol.
constexpr std::size_t kMaxListedStragglerCount = 1000;

}  // namespace

Json encode_firmware_report(const FirmwareReport& report) {
  if (report.serial == 0) return nullptr;
  return {{"serial", report.serial},
          {"state", get_image_state_name(report.state)},
          {"stored_percent", report.stored_percent}};
}

Json encode_firmware_counts(const FirmwareCounts& firmware) {
  if (firmware.serial == 0) return nullptr;
  Json counts = Json::object();
  for (std::size_t index = 0; index < firmware.counts.size(); ++index) {
    if (const std::uint32_t count = firmware.counts.at(index); count > 0)
      counts[std::string(get_progress_step_name(index))] = count;
  }
  return {{"serial", firmware.serial}, {"counts", std::move(counts)}};
}

Json sum_firmware_counts(const Json& pumps) {
  std::uint32_t serial = 0;
  for (const Json& pump : pumps) {
    if (const Json& firmware = pump.at("firmware"); !firmware.is_null())
      serial = std::max(serial, firmware.at("serial").get<std::uint32_t>());
  }
  if (serial == 0) return nullptr;
  std::map<std::string, std::uint64_t> counts;
  Json unknown_pump_ids = Json::array();
  for (const Json& pump : pumps) {
    const Json& firmware = pump.at("firmware");
    // The controllers in the last status of any other pump may have moved or advanced since.
    const bool is_current = pump.at("state") == "reachable" && pump.at("has_current_key") == true;
    if (!is_current || firmware.is_null() || firmware.at("serial") != serial) {
      unknown_pump_ids.push_back(pump.at("id"));
      continue;
    }
    for (const auto& [name, count] : firmware.at("counts").items())
      counts[name] += count.get<std::uint64_t>();
  }
  return {{"serial", serial}, {"counts", counts}, {"unknown_pumps", std::move(unknown_pump_ids)}};
}

Json summarize_firmware_progress(std::uint32_t serial,
                                 const std::map<NodeId, FirmwareReport>& reports) {
  std::map<std::string_view, std::vector<NodeId>> ids_by_state;
  for (const auto& [id, report] : reports)
    ids_by_state[get_progress_step_name(classify_firmware_report(serial, report))].push_back(id);
  Json counts = Json::object();
  for (const auto& [state, ids] : ids_by_state) counts[state] = ids.size();

  std::vector<std::string_view> late_states{"failed",   "unknown", "unreported",
                                            "fetching", "trial",   "activating"};
  if (ids_by_state["running"].size() > ids_by_state["staged"].size())
    late_states.emplace_back("staged");
  Json stragglers = Json::array();
  std::size_t straggler_count = 0;
  for (const std::string_view state : late_states) {
    for (const NodeId id : ids_by_state[state]) {
      if (++straggler_count > kMaxListedStragglerCount) continue;
      const Json percent = state == "fetching" ? Json(reports.at(id).stored_percent) : Json();
      stragglers.push_back({{"id", id}, {"state", state}, {"stored_percent", percent}});
    }
  }
  return {{"controller_count", reports.size()},
          {"counts", std::move(counts)},
          {"straggler_count", straggler_count},
          {"stragglers", std::move(stragglers)}};
}

}  // namespace fieldmesh::client
