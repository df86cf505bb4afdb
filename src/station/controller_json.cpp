#include "station/controller_json.h"

#include "pump_store/system_wall_clock.h"
#include "pump_store/valve_events.h"
#include "pump_store/valve_json.h"

namespace fieldmesh::station {
namespace {

constexpr std::array kColumnNames{"id",          "site",         "x_m",
                                  "y_m",         "latitude",     "longitude",
                                  "state",       "last_seen_us", "battery_percent",
                                  "epoch",       "replaced_ids", "valve",
                                  "valve_state", "block",        "diagnostics",
                                  "spare",       "standby"};

template <typename T>
Json encode_optional(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}

Json encode_optional(const std::optional<WallTime>& time) {
  return time ? Json(client::to_microseconds(*time)) : Json();
}

const char* get_state_name(const ControllerEntry& entry) {
  return kControllerStateNames.at(to_underlying(entry.state));
}

Json encode_last_valve_command(NodeId id, const PumpStore& store) {
  const std::vector<Command> commands = store.list_valve_commands(id, 1);
  if (commands.empty()) return nullptr;
  Json command = encode_valve_status(commands.front());
  for (const char* key : {"controller", "created_us"}) command.erase(key);
  return command;
}

/// During a storage error, only the node knows whether the stored state is in doubt, as after a
/// boot.
Json encode_current_valve_state(NodeId id, const ControllerTable& table, const PumpStore& store,
                                PumpClient& pump) {
  const bool is_revoked = table.entries.at(id).state == ControllerState::kRevoked;
  const ValveState state =
      infer_valve_state(store, id, is_revoked, read_host_clocks(get_system_time()));
  if (!table.has_storage_error || state.position == ValvePosition::kUnknown)
    return encode_valve_state(state);
  try {
    return pump.call_method({{"method", "valve_status"}, {"controller", id}}).at("valve_state");
  } catch (const ServiceError& error) {
    if (error.get_code() != client::kStorageFailure) throw;
    return encode_valve_state(
        {.position = ValvePosition::kUnknown, .is_overdue = state.is_overdue});
  }
}

/// Returns the columns up to `longitude`.
Json encode_site_row(NodeId id, const SiteIndex& sites) {
  const Site* site = sites.find_site(id);
  const auto* position = site && site->position ? &*site->position : nullptr;
  const auto* geo_position = site && site->geo_position ? &*site->geo_position : nullptr;
  return Json::array({id, sites.get_site_name(id), position ? Json(position->x_m) : Json(),
                      position ? Json(position->y_m) : Json(),
                      geo_position ? Json(geo_position->latitude) : Json(),
                      geo_position ? Json(geo_position->longitude) : Json()});
}

Json encode_controller_row(NodeId id, const ControllerTable& table, const SiteIndex& sites,
                           const PumpStore& store, PumpClient& pump) {
  const ControllerEntry& entry = table.entries.at(id);
  const Site* site = sites.find_site(id);
  Json row = encode_site_row(id, sites);
  row.push_back(get_state_name(entry));
  row.push_back(encode_optional(entry.last_seen_at));
  row.push_back(encode_optional(entry.battery_percent));
  row.push_back(encode_optional(entry.epoch));
  row.push_back(site && site->id == id ? Json(site->replaced_ids) : Json::array());
  row.push_back(encode_last_valve_command(id, store));
  row.push_back(encode_current_valve_state(id, table, store, pump));
  row.push_back(site && site->id == id ? site->block : "");
  row.push_back(entry.diagnostics ? encode_diagnostics(*entry.diagnostics) : Json());
  row.push_back(entry.is_stored_spare);
  row.push_back(entry.is_on_standby);
  return row;
}

/// Serializes `document`, whose last member is an array, with one more element in that array for
/// each controller. A tree of all of them would take ten times the memory of their text.
template <typename Encoder>
std::string serialize_with_controllers(const Json& document, const ControllerTable& table,
                                       Encoder encode_controller) {
  constexpr std::string_view kEnd = "]}";
  std::string text = serialize_json(document);
  text.resize(text.size() - kEnd.size());
  for (const auto& [id, entry] : table.entries) {
    if (!text.ends_with('[')) text += ',';
    text += serialize_json(encode_controller(id));
  }
  return text += kEnd;
}

Json convert_to_object(const Json& row) {
  Json object;
  for (std::size_t index = 0; index < row.size(); ++index) {
    object[kColumnNames.at(index)] = row[index];
  }
  return object;
}

Json encode_feature(const Json& row, Role role) {
  Json properties = convert_to_object(row);
  properties["role"] = get_role_name(role);
  Json geometry;
  if (!properties.at("latitude").is_null()) {
    geometry = {{"type", "Point"},
                {"coordinates", {properties.at("longitude"), properties.at("latitude")}}};
  }
  return {{"type", "Feature"},
          {"id", row.front()},
          {"geometry", std::move(geometry)},
          {"properties", std::move(properties)}};
}

}  // namespace

std::string encode_controllers(const ControllerTable& table, const SiteIndex& sites,
                               const PumpStore& store, PumpClient& pump) {
  return serialize_with_controllers(
      {{"time_us", client::to_microseconds(get_system_time())},
       {"epoch", table.epoch},
       {"pump", convert_to_object(encode_site_row(table.pump_id, sites))},
       {"columns", kColumnNames},
       {"rows", Json::array()}},
      table, [&](NodeId id) { return encode_controller_row(id, table, sites, store, pump); });
}

std::string encode_geojson(const ControllerTable& table, const SiteIndex& sites,
                           const PumpStore& store, PumpClient& pump) {
  const Json pump_feature = encode_feature(encode_site_row(table.pump_id, sites), Role::kPump);
  return serialize_with_controllers(
      {{"type", "FeatureCollection"}, {"features", Json::array({pump_feature})}}, table,
      [&](NodeId id) {
        return encode_feature(encode_controller_row(id, table, sites, store, pump),
                              Role::kController);
      });
}

Json encode_rotation(const ControllerTable& table, const SiteIndex& sites, bool is_farm_complete) {
  Json revoked = Json::array();
  for (const NodeId id : table.revoked_ids) {
    revoked.push_back({{"id", id}, {"site", sites.get_site_name(id)}});
  }
  Json stragglers = Json::array();
  for (const auto& [id, entry] : table.entries) {
    if (entry.is_stored_spare) continue;
    if (entry.state == ControllerState::kBehind || entry.state == ControllerState::kNeverSeen) {
      stragglers.push_back({{"id", id},
                            {"site", sites.get_site_name(id)},
                            {"state", get_state_name(entry)},
                            {"last_seen_us", encode_optional(entry.last_seen_at)},
                            {"epoch", encode_optional(entry.epoch)}});
    }
  }
  const std::size_t current_count = table.count_entries(ControllerState::kCurrent);
  return {{"time_us", client::to_microseconds(get_system_time())},
          {"epoch", table.epoch},
          {"has_site_list", sites.find_site(table.pump_id) != nullptr},
          {"complete", is_farm_complete},
          {"total_count", current_count + stragglers.size()},
          {"current_count", current_count},
          {"behind_count", table.count_entries(ControllerState::kBehind)},
          {"never_seen_count", table.count_entries(ControllerState::kNeverSeen)},
          {"revoked", std::move(revoked)},
          {"stragglers", std::move(stragglers)}};
}

}  // namespace fieldmesh::station
