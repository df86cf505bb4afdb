#include "cli/order_report.h"

#include <iostream>

#include "authority/assignment_rules.h"
#include "authority/standby_rules.h"
#include "cli/terminal.h"
#include "host/credential.h"
#include "host/file.h"

namespace fieldmesh {
namespace {

std::string describe_device(const SiteRegistry& registry, const AssignmentMap& table, NodeId id) {
  const auto find_pump = [&](const Site& site) {
    return site.role == Role::kPump ? kNoNode : resolve_pump(table, site.id, site.pump_id);
  };
  std::string text = name_device(registry, id);
  const Site* const site = registry.find_site(id);
  if (site == nullptr) return text;
  if (site->role == Role::kController) return text + fmt::format(", pump {}", find_pump(*site));
  const auto controller_count = std::ranges::count(registry.get_sites(), id, find_pump);
  if (controller_count == 0) return text;
  return text + fmt::format(", WARNING: {} controller(s) depend on this pump", controller_count);
}

/// `previous` is the table that `table` replaces.
void list_assignments(const SiteRegistry& registry, const AssignmentMap& previous,
                      const AssignmentMap& table, std::vector<std::string>& lines) {
  const auto name_subject = [&](NodeId id) {
    const Site* const site = registry.find_site(id);
    const bool is_pump = site != nullptr && site->role == Role::kPump;
    return (is_pump ? "the controllers of " : "") + name_device(registry, id);
  };
  lines.push_back(fmt::format("The order holds {} move(s), and ends all others:", table.size()));
  for (const auto& [id, pump] : table) {
    const bool is_repeated = previous.contains(id) && previous.at(id) == pump;
    lines.push_back(fmt::format("  {}: to {}{}", name_subject(id), name_device(registry, pump),
                                is_repeated ? " (signed before)" : ""));
  }
  for (const auto& [id, pump] : previous) {
    if (table.contains(id)) continue;
    lines.push_back(fmt::format("  {}: back from pump {}", name_subject(id), pump));
  }
}

bool repeats_delegation(const OrderIntent& intent, const OrderPlan& plan) {
  return !intent.delegation && plan.orders.back().draft.kind == OrderKind::kDelegation;
}

std::string describe_repeated_delegation(const DutyLedger& duty) {
  const bool is_cancellation = duty.get_newest().state.get_delegation().id_limit == 0;
  return fmt::format(
      "WARNING: the order repeats the {} with serial {}, which nodes may lack. That ends every "
      "earlier duty key.{} {}, run `fieldmesh authority delegate` afterwards.",
      is_cancellation ? "cancellation" : "delegation", duty.get_serial(),
      describe_voiding(duty.get_void_serial()),
      is_cancellation ? "For a new key" : "If the key file of that serial is lost");
}

std::string format_preview(const SiteRegistry& registry, const OrderLedger& ledger,
                           const OrderIntent& intent, const OrderPlan& plan) {
  const NodeIdSet listed_ids = plan.list_ids();
  const AssignmentMap& table = ledger.get_assignments().table;
  const NodeIdSet& ids = intent.revoked_ids;
  std::vector<std::string> lines;
  if (!listed_ids.empty()) {
    lines.push_back(fmt::format("The order permanently revokes {} device(s):", listed_ids.size()));
  }
  for (const NodeId id : ids) {
    lines.push_back(fmt::format("  {}{}", describe_device(registry, table, id),
                                ledger.get_revoked_ids().contains(id) ? " (already revoked)" : ""));
  }
  for (const NodeId id : listed_ids) {
    if (ids.contains(id)) continue;
    lines.push_back(
        fmt::format("  {} (repeated from an earlier order)", describe_device(registry, table, id)));
  }
  if (listed_ids.size() > ids.size()) {
    lines.emplace_back(
        "If an earlier order was a mistake and was never submitted, first run `fieldmesh authority "
        "withdraw ID`.");
  }
  const AssignmentRecord& next = plan.ledger.get_assignments();
  if (plan.has_table()) list_assignments(registry, table, next.table, lines);
  if (intent.standbys || next.standbys != ledger.get_assignments().standbys)
    lines.push_back("The order sets these standbys:\n" + format_standbys(registry, next.standbys));
  if (repeats_delegation(intent, plan))
    lines.push_back(describe_repeated_delegation(plan.ledger.get_duty()));
  if (!plan.ended_move_ids.empty()) {
    lines.push_back(fmt::format(
        "WARNING: nodes have no room for this order beside every move, so it ends the moves of {} "
        "controller(s). To choose them yourself, first run `fieldmesh move --back`.",
        plan.ended_move_ids.size()));
  }
  return fmt::to_string(fmt::join(lines, "\n"));
}

void complete_intent(const SiteRegistry& registry, const AuthorityState& state,
                     OrderIntent& intent) {
  intent.is_table_outdated = state.is_restored;
  if (state.is_restored) return;
  const AssignmentRecord& record = state.ledger.get_assignments();
  intent.endable_ids =
      list_endable_moves(registry, state.ledger, intent.table.value_or(record.table));
  // A node looks up the standbys by the id of its pump, so a table that has any lists every pump.
  if (!intent.standbys && !record.standbys.empty() &&
      (intent.table || has_replaced_standby_entry(registry, state.ledger)))
    intent.standbys = list_standbys(registry, state.ledger);
}

}  // namespace

void add_order_file_option(CLI::App& command, std::string& order_file) {
  command.add_option("-o,--output", order_file, "Also write the order to this new file")
      ->type_name("FILE");
}

std::string name_device(const SiteRegistry& registry, NodeId id) {
  const Site* const site = registry.find_site(id);
  if (site == nullptr) return fmt::format("id {}, not provisioned by this authority", id);
  const std::string text = fmt::format("{} {}", get_role_name(site->role), id);
  return site->name.empty() ? text : fmt::format("{} at site {:?}", text, site->name);
}

std::string describe_voiding(std::uint16_t void_serial) {
  if (void_serial == 0) return "";
  return fmt::format(
      " It voids the duty keys up to serial {}: a device that only they have revoked can get the "
      "network key again, unless the root revokes it too.",
      void_serial);
}

std::string format_id_summary(std::span<const NodeId> ids) {
  const std::size_t shown_count = std::min<std::size_t>(ids.size(), 20);
  std::string text = fmt::to_string(fmt::join(ids.first(shown_count), ", "));
  if (ids.size() > shown_count) text += fmt::format(" and {} more", ids.size() - shown_count);
  return text;
}

std::string format_standbys(const SiteRegistry& registry, const StandbyMap& standbys) {
  std::vector<std::string> lines;
  for (const auto& [pump_id, ids] : standbys) {
    std::vector<std::string> names;
    for (const NodeId id : ids) names.push_back(name_device(registry, id));
    if (names.empty()) names.emplace_back("none");
    lines.push_back(
        fmt::format("  {}: {}", name_device(registry, pump_id), fmt::join(names, ", ")));
  }
  return fmt::to_string(fmt::join(lines, "\n"));
}

Result<OrderPreview> preview_order(const SiteRegistry& registry, const AuthorityState& state,
                                   const OrderIntent& intent) {
  OrderPreview preview{.intent = intent};
  complete_intent(registry, state, preview.intent);
  FIELDMESH_TRY_ASSIGN(const OrderPlan plan, plan_orders(state.ledger, preview.intent));
  preview.text = format_preview(registry, state.ledger, intent, plan);
  preview.listed_ids = plan.list_ids();
  preview.ended_move_ids = plan.ended_move_ids;
  preview.repeats_delegation = repeats_delegation(intent, plan);
  return preview;
}

Result<> report_dry_run(Output& output, const std::string& preview,
                        const nlohmann::ordered_json& json) {
  output.print_result(json, preview + "\nDry run: nothing was signed.");
  return {};
}

Result<> confirm_order(const AuthorityState& state, const std::string& preview, bool is_confirmed) {
  // An outdated copy has the files of an authority that has been idle, so only the operator can
  // tell.
  std::cerr << fmt::format(
      "{}\nThis authority's records {}. If another copy has been used since, its devices and moves "
      "are missing here.\n",
      preview,
      state.changed_at ? "were last changed at " + format_time(*state.changed_at)
                       : "have no date yet");
  if (is_confirmed) return {};
  return request_confirmation(kIrrevocableNotice);
}

Result<> check_order_file(const std::filesystem::path& order_file) {
  std::error_code error;
  if (std::filesystem::exists(order_file, error)) {
    return make_input_error("{} already exists; name a new file", order_file.native());
  }
  if (order_file.has_parent_path() &&
      !std::filesystem::is_directory(order_file.parent_path(), error)) {
    return make_input_error("{} is not a directory", order_file.parent_path().native());
  }
  return {};
}

Result<> print_orders(Output& output, std::span<const SignedOrder> orders,
                      const std::filesystem::path& order_file, nlohmann::ordered_json json) {
  std::vector<std::string> lines;
  for (const SignedOrder& order : orders)
    lines.push_back(format_credential(CredentialKind::kOrder, order.bytes));
  const std::string text = fmt::to_string(fmt::join(lines, "\n"));
  json["order"] = text;
  output.print_result(json, text);
  if (order_file.empty()) return {};
  return write_file_atomically(order_file, text + '\n', {.overwrite = false});
}

Result<> emit_orders(Output& output, std::span<const SignedOrder> orders, const OrderLedger& ledger,
                     const std::filesystem::path& order_file, nlohmann::ordered_json json) {
  NodeIdSet listed_ids;
  for (const SignedOrder& order : orders) listed_ids.insert(order.ids.begin(), order.ids.end());
  json["listed_ids"] = listed_ids;
  json["rotation_count"] = orders.back().rotation_count;
  json["epoch"] = ledger.get_epoch();
  if (!output.is_json()) {
    std::cerr << fmt::format(
        "Signed the order for epoch {}. It takes effect with `fieldmesh submit` on any node.\n",
        to_underlying(ledger.get_epoch()));
    if (orders.size() > 1)
      std::cerr << fmt::format("It consists of {} orders, one per line; submit the whole text.\n",
                               orders.size());
  }
  return print_orders(output, orders, order_file, std::move(json));
}

}  // namespace fieldmesh
