#include "daemon/methods.h"
#include "daemon/duty_checks.h"

#include <set>

#include "daemon/firmware_methods.h"
#include "host/assignment_map.h"

namespace fieldmesh::daemon {
namespace {

std::vector<client::RouteSuspect> group_suspect_reports(std::span<const SuspectReport> reports) {
  std::map<NodeId, std::set<NodeId>> reporter_ids;
  for (const SuspectReport& report : reports)
    reporter_ids[report.suspect_id].insert(report.reporter_id);
  std::vector<client::RouteSuspect> suspects;
  suspects.reserve(reporter_ids.size());
  for (const auto& [id, ids] : reporter_ids) suspects.push_back({id, {ids.begin(), ids.end()}});
  std::ranges::stable_sort(suspects, std::greater<>(), [](const client::RouteSuspect& suspect) {
    return suspect.reporters.size();
  });
  return suspects;
}

/// The reply's envelope with the longest request id, and the fields that a page gets last.
constexpr std::size_t kReplyOverheadBytes = 80;

client::Status get_status(NodeHost& host, const Request& request) {
  request.reject_unknown_fields();

  const Identity& identity = host.get_identity();
  const NodeStatus node = host.get_node().get_status();
  const MeshStatus& mesh = node.mesh;
  const QuarantineStatus quarantine = host.get_role().get_quarantine_status();
  client::Status status{.node = identity.get_id(),
                        .role = identity.certificate.role,
                        .uptime_s = std::chrono::duration<double>(host.get_uptime()).count(),
                        .epoch = mesh.state.epoch,
                        .is_key_final = mesh.is_key_final,
                        .revoked_count = host.get_node().find_revocation_log()->count_revoked_ids(),
                        .rotation_count = mesh.state.rotation_count,
                        .is_reconciled = mesh.is_reconciled,
                        .key_suspect = mesh.key_suspect,
                        .route_suspects = group_suspect_reports(mesh.suspect_reports),
                        .neighbor_count = mesh.neighbor_count,
                        .queued_packet_count = mesh.queued_packet_count,
                        .queued_message_count = node.queued_message_count,
                        .last_inbox_cursor = node.last_inbox_cursor,
                        .storage_error = host.get_storage_error(),
                        .is_missing_orders = mesh.is_missing_orders,
                        .is_quarantined = quarantine.is_active,
                        .are_revocations_unconfirmed = quarantine.is_active,
                        .witness_count = quarantine.witness_count,
                        .required_witness_count = quarantine.required_witness_count};
  status.is_restored = host.get_role().has_detected_restore();
  const RevocationLog& revocations = *host.get_node().find_revocation_log();
  if (const DutyState& duty = revocations.get_duty_log().get_state(); duty.get_serial() != 0) {
    status.duty_key = {duty.get_serial(),
                       duty.get_delegation().id_limit,
                       duty.get_ids().size(),
                       duty.is_closed(),
                       revocations.get_duty_log().get_void_serial(),
                       find_closed_serial(revocations),
                       list_unproven_ids(revocations)};
  }
  status.pump = host.get_role().get_pump_id();
  if (mesh.key_commitment) status.key_id = take_prefix<client::KeyId>(*mesh.key_commitment);
  for (const RouteStatus& route : mesh.routes) {
    status.routes.push_back({route.pump_id, route.next_hop, route.expected_transmissions});
  }
  for (std::size_t index = 0; index < kDropReasonNames.size(); ++index) {
    status.drop_counts.emplace(kDropReasonNames[index], mesh.drop_counts[index]);
  }
  return status;
}

/// The event log has the ids oldest first, so later ones leave the earlier pages unchanged.
void add_revoked_page(NodeHost& host, std::size_t offset, Json& result) {
  const std::vector<NodeId> ids = host.get_event_log().list_revoked_ids();
  const std::span rest = std::span(ids).subspan(std::min(offset, ids.size()));
  const std::span page = rest.first(std::min(rest.size(), client::kMaxRevokedIdsPerLine));
  result["revoked"] = std::vector(page.begin(), page.end());
  if (page.size() < rest.size()) result["next_revoked_offset"] = offset + page.size();
}

Json list_revocations(NodeHost& host, Request& request) {
  const auto first_id = request.take_optional<NodeId>("first");
  const auto revoked_offset = request.take_optional<std::uint64_t>("revoked_offset");
  request.reject_unknown_fields();

  const RevocationState state = host.get_node().get_status().mesh.state;
  Json result{{"epoch", state.epoch}, {"state_digest", encode_hex(state.digest)}, {"next", Json()}};
  if (!first_id || revoked_offset) add_revoked_page(host, revoked_offset.value_or(0), result);
  if (revoked_offset) return result;
  result["unproven"] = list_unproven_ids(*host.get_node().find_revocation_log());
  result["closed_duty_serial"] = find_closed_serial(*host.get_node().find_revocation_log());
  const auto order = host.get_node().find_assignment_order();
  AssignmentMap table = order ? read_assignments(*order) : AssignmentMap{};
  table.erase(table.begin(), table.lower_bound(first_id.value_or(kNoNode)));
  std::size_t line_size = kReplyOverheadBytes + result.dump().size();
  Json& page = result["assignments"] = Json::array();
  for (Json& entry : encode_assignments(table)) {
    line_size += entry.dump().size() + 1;
    if (line_size > client::kMaxLineBytes) {
      result.at("next") = entry.at("id");
      break;
    }
    page.push_back(std::move(entry));
  }
  return result;
}

}  // namespace

Json execute_method(NodeHost& host, const std::string& method, Request& request) {
  if (method == "status") return get_status(host, request);
  if (method == "revocations") return list_revocations(host, request);
  if (method == "firmware_status") return get_firmware_status(host, request);
  if (method == "firmware_stage") return stage_firmware(host, request);
  if (auto result = host.get_role().execute_method(method, request)) return *std::move(result);
  throw RequestFailure(kBadRequest,
                       fmt::format("a {} has no method {}",
                                   get_role_name(host.get_identity().certificate.role), method));
}

}  // namespace fieldmesh::daemon
