#include "station/controller_table.h"

#include "client/revocations.h"
#include "host/json_document.h"
#include "pump/controller_record.h"
#include "pump_store/system_wall_clock.h"
#include "pump_store/valve_events.h"

namespace fieldmesh::station {
namespace {

bool is_assigned(const Site& site, const ControllerTable& table) {
  return site.role == Role::kController &&
         resolve_pump(table.assignments, site.id, site.pump_id) == table.pump_id;
}

std::vector<NodeId> list_pending_moves(const ControllerTable& table, const SiteIndex& sites) {
  const Site* const own_site = sites.find_site(table.pump_id);
  const bool is_successor = own_site != nullptr && !own_site->replaced_ids.empty();
  std::vector<NodeId> ids;
  for (const auto& [id, entry] : table.entries) {
    if (entry.state != ControllerState::kNeverSeen || entry.is_stored_spare) continue;
    const Site& site = *sites.find_site(id);
    if (is_successor || site.pump_id != table.pump_id || table.assignments.contains(id))
      ids.push_back(id);
  }
  return ids;
}

/// A replaced device is listed until it is revoked, because it still receives new keys.
bool has_left_pump(NodeId id, const Site& site, const ControllerTable& table) {
  return id == site.id ? !is_assigned(site, table) : table.revoked_ids.contains(id);
}

ControllerEntry make_entry(const ControllerRecord& record, const StateDigest& pump_digest,
                           const HostClocks& now) {
  const WallTime last_seen_at = record.get_last_seen_at(now);
  // Equal epoch numbers would not suffice: two sides of a partition can revoke different ids.
  ControllerEntry entry{.state = record.state_digest == pump_digest ? ControllerState::kCurrent
                                                                    : ControllerState::kBehind,
                        .last_seen_at = last_seen_at,
                        .clock_step = last_seen_at - record.last_seen_at,
                        .epoch = record.epoch};
  if (record.battery_percent <= 100) entry.battery_percent = record.battery_percent;
  entry.diagnostics = make_diagnostics(record);
  entry.has_inventory = record.readings.inventoried_at != PumpTime{};
  return entry;
}

}  // namespace

std::size_t ControllerTable::count_entries(ControllerState state) const {
  return std::count_if(entries.begin(), entries.end(), [state](const auto& entry) {
    return entry.second.state == state &&
           (!entry.second.is_stored_spare || state == ControllerState::kRevoked);
  });
}

ControllerTable load_controller_table(PumpClient& pump, const SqlitePumpStore& store,
                                      const SiteIndex& sites) {
  // In this order, no row can be of a later state than `state`.
  const std::vector<ControllerRow> rows = store.load_controllers();
  const Json state = *client::fetch_revocations(
      [&pump](const Json& request) -> Result<Json> { return pump.call_method(request); });
  const auto digest = parse_hex_field<StateDigest>(state, "state_digest");

  ControllerTable table{pump.get_greeting().node, state.at("epoch"), state.at("revoked"),
                        parse_assignments(state.at("assignments"))};
  for (const Site& site : sites.get_sites()) {
    if (is_assigned(site, table)) table.entries[site.id].is_stored_spare = site.is_spare;
    if (site.role != Role::kController ||
        (site.pump_id != table.pump_id && !is_assigned(site, table))) {
      continue;
    }
    if (!is_assigned(site, table)) table.former_entries[site.id].is_stored_spare = site.is_spare;
    for (const NodeId id : site.replaced_ids) {
      if (has_left_pump(id, site, table)) table.former_entries.try_emplace(id);
    }
  }
  const HostClocks now = read_host_clocks(get_system_time());
  for (const ControllerRow& row : rows) {
    const Site* site = sites.find_site(row.id);
    const bool has_left = site && has_left_pump(row.id, *site, table);
    const ControllerRecord record = parse_controller_row(row);
    ControllerEntry entry = make_entry(record, digest, now);
    // Without a site list, only the controller's report shows whose it is.
    const NodeId reported_pump_id = record.report.provisioned_pump_id;
    const bool is_foreign =
        reported_pump_id != kNoNode && record.is_secondary &&
        resolve_pump(table.assignments, row.id, reported_pump_id) != table.pump_id;
    entry.is_on_standby =
        is_foreign && record.is_on_standby(now) && !table.revoked_ids.contains(table.pump_id);
    entry.has_standby_role = record.has_standby_role;
    const bool is_former = (site ? has_left : is_foreign) && !entry.is_on_standby;
    if (entry.is_on_standby) table.former_entries.erase(row.id);
    (is_former ? table.former_entries : table.entries)[row.id] = entry;
  }
  for (auto* entries : {&table.entries, &table.former_entries}) {
    for (auto& [id, entry] : *entries) {
      if (table.revoked_ids.contains(id)) entry.state = ControllerState::kRevoked;
    }
  }
  for (const auto& [id, count] : store.count_pending_messages()) {
    const auto entry = table.entries.find(id);
    if (entry != table.entries.end() && entry->second.diagnostics)
      entry->second.diagnostics->refill_count = count;
  }
  table.has_storage_error = pump.get_status().storage_error.has_value();
  table.pending_move_ids = list_pending_moves(table, sites);
  return table;
}

}  // namespace fieldmesh::station
