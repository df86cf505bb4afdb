#include "client/firmware_progress.h"

namespace fieldmesh::client {
namespace {

/// Keeps the reply within one line of the protocol.
constexpr std::size_t kMaxListedStragglerCount = 1000;

std::string_view classify_report(std::uint32_t serial, const FirmwareReport& report) {
  if (report.serial == serial) return get_image_state_name(report.state);
  return report.serial < serial ? "unreported" : "newer";
}

}  // namespace

Json encode_firmware_report(const FirmwareReport& report) {
  if (report.serial == 0) return nullptr;
  return {{"serial", report.serial},
          {"state", get_image_state_name(report.state)},
          {"stored_percent", report.stored_percent}};
}

Json summarize_firmware_progress(std::uint32_t serial,
                                 const std::map<NodeId, FirmwareReport>& reports) {
  std::map<std::string_view, std::vector<NodeId>> ids_by_state;
  for (const auto& [id, report] : reports)
    ids_by_state[classify_report(serial, report)].push_back(id);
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
