#include "daemon/settings_methods.h"

#include "client/settings_client.h"
#include "host/text.h"

namespace fieldmesh::daemon {
namespace {

std::vector<NodeId> take_controller_ids(Request& request) {
  const auto text = request.take_required<std::string>("controllers");
  std::vector<NodeId> ids;
  for (const std::string_view part : split_text(text, ',')) {
    const std::optional<NodeId> id = parse_node_id(part);
    if (!id || ids.size() == client::kMaxConfigControllerCount) {
      throw RequestFailure(kBadRequest,
                           fmt::format("controllers must be 1 to {} ids, separated by commas",
                                       client::kMaxConfigControllerCount));
    }
    ids.push_back(*id);
  }
  return ids;
}

/// Returns nullopt for a controller that this pump configures.
std::optional<std::string_view> find_refusal(PumpNode& node, NodeId controller) {
  if (node.get_revocation_log().is_revoked(controller)) return "revoked";
  if (node.is_moved_away(controller)) return "moved";
  return std::nullopt;
}

Json encode_settings_statuses(PumpNode& node, const std::vector<NodeId>& ids) {
  constexpr std::array<std::string_view, 4> kStateNames{"applied", "pending", "unknown", "refused"};
  Json controllers = Json::array();
  for (const NodeId id : ids) {
    const SettingsStatus status = node.get_settings_sender().get_status(id);
    const auto& reported = status.reported;
    controllers.push_back(
        {{"controller", id},
         {"state", find_refusal(node, id).value_or(kStateNames.at(to_underlying(status.state)))},
         {"desired", client::encode_setting_values(status.desired)},
         {"reported", reported ? client::encode_setting_values(*reported) : Json()},
         {"reported_us", reported ? Json(client::to_microseconds(status.reported_at)) : Json()}});
  }
  return {{"controllers", std::move(controllers)}};
}

}  // namespace

Json show_settings(PumpNode& node, Request& request) {
  const std::vector<NodeId> ids = take_controller_ids(request);
  request.reject_unknown_fields();
  return encode_settings_statuses(node, ids);
}

Json change_settings(NodeId pump_id, PumpNode& node, const SqlitePumpStore& store,
                     Request& request) {
  const std::vector<NodeId> ids = take_controller_ids(request);
  const auto changes = parse_setting_changes(request.take_required<std::string>("settings"));
  request.reject_unknown_fields();
  if (!changes) throw RequestFailure(kBadRequest, changes.error().message);
  std::set<NodeId> own_ids(ids.begin(), ids.end());
  if (own_ids.contains(pump_id)) throw RequestFailure(SendError::kInvalidDestination);
  std::erase_if(own_ids, [&node](NodeId id) { return find_refusal(node, id).has_value(); });

  const std::size_t uncertain_count = store.get_uncertain_batch_count();
  const auto result = node.get_settings_sender().change_settings(own_ids, *changes);
  if (result) return encode_settings_statuses(node, ids);
  if (const NodeId id = result.error().full_controller; id != kNoNode) {
    throw RequestFailure(kLimitExceeded,
                         fmt::format("controller {} can have at most {} settings; an unset name "
                                     "counts until the pump has heard it",
                                     id, kMaxSettingCount));
  }
  throw RequestFailure(store.get_uncertain_batch_count() == uncertain_count
                           ? SendError::kStorageFailure
                           : SendError::kOutcomeUnknown);
}

}  // namespace fieldmesh::daemon
