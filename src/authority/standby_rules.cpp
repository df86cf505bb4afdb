#include "authority/standby_rules.h"

#include "host/text.h"

namespace fieldmesh {

StandbyMap list_standbys(const SiteRegistry& registry, const OrderLedger& ledger) {
  const NodeIdSet& revoked_ids = ledger.get_revoked_ids();
  const StandbyMap& signed_standbys = ledger.get_assignments().standbys;
  StandbyMap standbys;
  for (const Site& site : registry.get_sites()) {
    if (site.role != Role::kPump || revoked_ids.contains(site.id)) continue;
    const auto entry = std::ranges::find_if(
        signed_standbys, [&](const auto& each) { return registry.find_site(each.first) == &site; });
    std::vector<NodeId>& ids = standbys[site.id];
    for (const NodeId id : entry == signed_standbys.end() ? site.standby_ids : entry->second) {
      const Site* const standby = registry.find_site(id);
      if (standby != nullptr && standby != &site && !revoked_ids.contains(standby->id) &&
          std::ranges::count(ids, standby->id) == 0) {
        ids.push_back(standby->id);
      }
    }
  }
  return standbys;
}

Result<StandbyMap> plan_standbys(const SiteRegistry& registry, const OrderLedger& ledger,
                                 NodeId pump_id, const std::vector<NodeId>& standby_ids) {
  StandbyMap standbys = list_standbys(registry, ledger);
  if (standby_ids.size() > kMaxStandbyCount) {
    return make_input_error("{} standbys are given; the limit is {}", standby_ids.size(),
                            kMaxStandbyCount);
  }
  if (!standbys.contains(pump_id))
    return make_input_error("id {} is not an unrevoked pump", pump_id);
  for (const NodeId id : standby_ids) {
    if (!standbys.contains(id)) return make_input_error("id {} is not an unrevoked pump", id);
    if (id == pump_id) return make_input_error("pump {} cannot be its own standby", id);
    if (std::ranges::count(standby_ids, id) > 1)
      return make_input_error("pump {} is given twice", id);
  }
  standbys[pump_id] = standby_ids;
  return standbys;
}

}  // namespace fieldmesh
