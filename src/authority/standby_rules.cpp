#include "authority/standby_rules.h"

#include "core/epoch/standbys.h"
#include "host/text.h"

namespace fieldmesh {
namespace {

std::vector<NodeId> resolve_controller_standbys(const RevocationLog& log, NodeId controller_id,
                                                NodeId pump_id, const SiteRegistry& registry) {
  Identity identity{.certificate = {.id = controller_id}, .pump_id = pump_id};
  if (const Site* const pump = registry.find_site(pump_id))
    identity.standbys = to_standbys(pump->standby_ids);
  const Standbys standbys = resolve_standbys(log, identity);
  return {standbys.begin(), standbys.end()};
}

/// Version 0.4.0 left the entry of a replaced pump under its id. It takes precedence,
/// because an entry for its successor is then from that one's time as a spare.
const std::vector<NodeId>& find_chosen_standbys(const StandbyMap& signed_standbys,
                                                const Site& pump) {
  for (const NodeId id : pump.replaced_ids) {
    if (signed_standbys.contains(id)) return signed_standbys.at(id);
  }
  return signed_standbys.contains(pump.id) ? signed_standbys.at(pump.id) : pump.standby_ids;
}

Result<> check_unrevoked_pump(const SiteRegistry& registry, const OrderLedger& ledger, NodeId id) {
  const Site* const site = registry.find_site(id);
  if (site != nullptr && site->id == id && site->role == Role::kPump &&
      !ledger.get_revoked_ids().contains(id))
    return {};
  return make_input_error("id {} is not an unrevoked pump", id);
}

}  // namespace

StandbyReport report_standbys(const AuthorityState& state) {
  const SiteRegistry registry(state.sites, {});
  const NodeModel node(state.ledger);
  const RevocationLog& log = node.get_log();
  // By the pump in the identity, for a controller without a move of its own.
  StandbyMap unmoved_standbys;
  const auto resolve_unmoved = [&](NodeId pump_id) {
    const auto [entry, is_new] = unmoved_standbys.try_emplace(pump_id);
    if (is_new) entry->second = resolve_controller_standbys(log, kNoNode, pump_id, registry);
    return entry->second;
  };
  StandbyReport report;
  std::map<std::pair<NodeId, std::vector<NodeId>>, std::vector<NodeId>> exceptions;
  for (const Site& site : state.sites) {
    if (log.is_revoked(site.id)) continue;
    if (site.role == Role::kPump) {
      report.standbys[site.id] = resolve_unmoved(site.id);
      continue;
    }
    const auto issued = state.issued_pump_ids.find(site.id);
    const NodeId pump_id = issued != state.issued_pump_ids.end() ? issued->second : site.pump_id;
    const std::vector<NodeId> ids =
        state.ledger.get_assignments().table.contains(site.id)
            ? resolve_controller_standbys(log, site.id, pump_id, registry)
            : resolve_unmoved(pump_id);
    if (!site.is_spare && (ids != resolve_unmoved(site.pump_id) || log.is_revoked(site.pump_id)))
      exceptions[{site.pump_id, ids}].push_back(site.id);
  }
  for (const auto& [key, controller_ids] : exceptions)
    report.exceptions.push_back({key.first, key.second, controller_ids});
  return report;
}

StandbyMap list_standbys(const SiteRegistry& registry, const OrderLedger& ledger) {
  const NodeIdSet& revoked_ids = ledger.get_revoked_ids();
  const AssignmentRecord& record = ledger.get_assignments();
  NodeIdSet owner_ids;
  for (const Site& site : registry.get_sites()) {
    if (site.role == Role::kPump || revoked_ids.contains(site.id)) continue;
    owner_ids.insert({site.pump_id, resolve_pump(record.table, site.id, site.pump_id)});
  }
  StandbyMap standbys;
  for (const Site& site : registry.get_sites()) {
    if (site.role != Role::kPump ||
        ((site.is_spare || revoked_ids.contains(site.id)) && !owner_ids.contains(site.id)))
      continue;
    std::vector<NodeId>& ids = standbys[site.id];
    // A revoked standby stays, because its successor takes its place.
    for (const NodeId id : find_chosen_standbys(record.standbys, site)) {
      const Site* const standby = registry.find_site(id);
      if (standby != nullptr && standby != &site && std::ranges::count(ids, standby->id) == 0)
        ids.push_back(standby->id);
    }
  }
  return standbys;
}

bool has_replaced_standby_entry(const SiteRegistry& registry, const OrderLedger& ledger) {
  return std::ranges::any_of(ledger.get_assignments().standbys, [&](const auto& entry) {
    const Site* const site = registry.find_site(entry.first);
    return site != nullptr && site->id != entry.first;
  });
}

Result<StandbyMap> plan_standbys(const SiteRegistry& registry, const OrderLedger& ledger,
                                 NodeId pump_id, const std::vector<NodeId>& standby_ids) {
  if (standby_ids.size() > kMaxStandbyCount) {
    return make_input_error("{} standbys are given; the limit is {}", standby_ids.size(),
                            kMaxStandbyCount);
  }
  FIELDMESH_TRY(check_unrevoked_pump(registry, ledger, pump_id));
  for (const NodeId id : standby_ids) {
    FIELDMESH_TRY(check_unrevoked_pump(registry, ledger, id));
    if (id == pump_id) return make_input_error("pump {} cannot be its own standby", id);
    if (std::ranges::count(standby_ids, id) > 1)
      return make_input_error("pump {} is given twice", id);
  }
  StandbyMap standbys = list_standbys(registry, ledger);
  standbys[pump_id] = standby_ids;
  return standbys;
}

}  // namespace fieldmesh
