#include "authority/assignment_rules.h"

#include "host/text.h"

namespace fieldmesh {
namespace {

Result<> check_destination(const SiteRegistry& registry, const OrderLedger& ledger, NodeId id) {
  const Site* const site = registry.find_site(id);
  if (site == nullptr || site->role != Role::kPump) {
    return make_input_error("id {} is not a pump", id);
  }
  if (ledger.get_revoked_ids().contains(id)) return make_input_error("pump {} is revoked", id);
  const AssignmentMap& table = ledger.get_assignments().table;
  if (!table.contains(id)) return {};
  return make_input_error(
      "the controllers of pump {0} are moved to pump {1}; run `fieldmesh move {0} --back` first",
      id, table.at(id));
}

Result<> check_not_replaced(const SiteRegistry& registry, NodeId id) {
  const Site* const site = registry.find_site(id);
  if (site == nullptr || site->id == id) return {};
  return make_input_error("id {} was replaced by id {}", id, site->id);
}

bool is_revoked(const SiteRegistry& registry, const OrderLedger& ledger, NodeId id, Role role) {
  const Site* const site = registry.find_site(id);
  return ledger.get_revoked_ids().contains(id) && site != nullptr && site->role == role;
}

/// The authority cannot know which identity of a reassigned controller is installed. Returns
/// whether an earlier one would make `table` send it to a revoked pump, or from a temporary
/// assignment to another than the roster's.
bool needs_own_entry(const Site& site, const OrderLedger& ledger, const AssignmentMap& table) {
  const auto is_reassigned = [&](const AssignmentMap& signed_table) {
    return signed_table.contains(site.id) && signed_table.at(site.id) != site.pump_id;
  };
  const AssignmentRecord& last = ledger.get_assignments();
  const bool ends_assignment =
      is_reassigned(last.table) ||
      (!last.previous_tables.empty() && is_reassigned(last.previous_tables.back()));
  return std::ranges::any_of(site.former_pump_ids, [&](NodeId former_pump_id) {
    return ends_assignment || ledger.get_revoked_ids().contains(former_pump_id) ||
           ledger.get_revoked_ids().contains(resolve_pump(table, site.id, former_pump_id));
  });
}

}  // namespace

Result<AssignmentMap> plan_move(const SiteRegistry& registry, const OrderLedger& ledger,
                                const NodeIdSet& ids, NodeId pump_id) {
  FIELDMESH_TRY(check_destination(registry, ledger, pump_id));
  // The entry of a revoked controller stays, because its replacement inherits it.
  AssignmentMap table = ledger.get_assignments().table;
  for (const NodeId id : ids) {
    if (id == pump_id) return make_input_error("pump {} cannot be moved to itself", id);
    FIELDMESH_TRY(check_not_replaced(registry, id));
    if (is_revoked(registry, ledger, id, Role::kController))
      return make_input_error("controller {} is revoked", id);
    table[id] = pump_id;
  }
  return table;
}

Result<AssignmentMap> plan_return(const SiteRegistry& registry, const OrderLedger& ledger,
                                  const NodeIdSet& ids) {
  AssignmentMap table = ledger.get_assignments().table;
  const std::vector<AssignmentMap>& previous_tables = ledger.get_assignments().previous_tables;
  for (const NodeId id : ids) {
    if (is_revoked(registry, ledger, id, Role::kPump))
      return make_input_error("id {} is revoked", id);
    FIELDMESH_TRY(check_not_replaced(registry, id));
    if (table.erase(id) == 0 && (previous_tables.empty() || !previous_tables.back().contains(id))) {
      return make_input_error(
          "no move names id {}; `fieldmesh authority status` lists the moves, and `fieldmesh "
          "rotate --cumulative` signs them again",
          id);
    }
  }
  for (const NodeId id : ids) {
    const Site* const site = registry.find_site(id);
    if (site == nullptr || site->role == Role::kPump || ledger.get_revoked_ids().contains(id))
      continue;
    if (const NodeId pump = resolve_pump(table, id, site->pump_id);
        ledger.get_revoked_ids().contains(pump)) {
      return make_input_error("id {} would return to pump {}, which is revoked", id, pump);
    }
    if (needs_own_entry(*site, ledger, table)) table[id] = site->pump_id;
  }
  return table;
}

NodeIdSet list_redundant_ids(const SiteRegistry& registry, const OrderLedger& ledger,
                             const std::map<NodeId, NodeId>& issued_pump_ids) {
  NodeIdSet ids;
  for (const auto& [id, pump_id] : ledger.get_assignments().table) {
    const Site* const site = registry.find_site(id);
    if (site != nullptr && site->id == id && site->role == Role::kController &&
        site->pump_id == pump_id && site->former_pump_ids.empty() && issued_pump_ids.contains(id)) {
      ids.insert(id);
    }
  }
  return ids;
}

std::vector<NodeId> list_endable_moves(const SiteRegistry& registry, const OrderLedger& ledger,
                                       const AssignmentMap& table) {
  const NodeIdSet& revoked_ids = ledger.get_revoked_ids();
  const std::vector<AssignmentMap>& previous_tables = ledger.get_assignments().previous_tables;
  std::set<std::tuple<bool, bool, std::ptrdiff_t, NodeId>> ranked_ids;
  for (const auto& move : table) {
    const Site* const site = registry.find_site(move.first);
    if (site == nullptr || site->role == Role::kPump) continue;
    const NodeId home_id = resolve_pump(table, kNoNode, site->pump_id);
    const bool has_effect = !revoked_ids.contains(site->id) &&
                            (home_id != move.second || !site->former_pump_ids.empty());
    const auto table_count = std::ranges::count_if(
        previous_tables, [&](const AssignmentMap& other) { return other.contains(move.first); });
    ranked_ids.emplace(has_effect, has_effect && revoked_ids.contains(home_id), table_count,
                       move.first);
  }
  std::vector<NodeId> ids;
  ids.reserve(ranked_ids.size());
  for (const auto& entry : ranked_ids) ids.push_back(std::get<NodeId>(entry));
  return ids;
}

Result<> withdraw_succession(OrderLedger& ledger, const Replacement& replacement, Role role) {
  ledger.withdraw_repeated_orders(replacement.old_id);
  const AssignmentRecord& last = ledger.get_assignments();
  if (last.order_ids.contains(replacement.old_id) && !last.previous_tables.empty()) {
    const OrderLedger previous(0, {}, 0, {.table = last.previous_tables.back()});
    if (previous.get_assignments().table != last.table &&
        plan_succession(previous, replacement, role, /*is_repeated=*/false) == last.table) {
      ledger.withdraw_table();
      return {};
    }
  }
  const auto names_new_id = [&](const auto& entry) {
    return entry.first == replacement.new_id || entry.second == replacement.new_id;
  };
  if (std::ranges::none_of(last.table, names_new_id)) return {};
  return make_input_error(
      "a later order with moves builds on the replacement of id {} by id {}, or the authority "
      "has no record of the moves before it, as after an upgrade; the id stays revoked, so "
      "give the device a new id",
      replacement.old_id, replacement.new_id);
}

std::optional<AssignmentMap> plan_succession(const OrderLedger& ledger,
                                             const Replacement& replacement, Role role,
                                             bool is_repeated) {
  const NodeId old_id = replacement.old_id;
  const NodeId new_id = replacement.new_id;
  AssignmentMap table = ledger.get_assignments().table;
  // A spare's own move does not apply to the site that it takes over.
  if (!is_repeated) table.erase(new_id);
  if (role == Role::kController) {
    if (const auto entry = table.extract(old_id)) table[new_id] = entry.mapped();
    const AssignmentRecord& last = ledger.get_assignments();
    const bool has_table = table != last.table || table.contains(new_id) ||
                           (is_repeated && last.order_ids.contains(old_id));
    return has_table ? std::optional(table) : std::nullopt;
  }
  for (auto& [id, pump] : table) {
    if (pump == old_id) pump = new_id;
  }
  table[old_id] = new_id;
  return table;
}

}  // namespace fieldmesh
