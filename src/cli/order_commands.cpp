// fieldmesh revoke, move, standby and rotate.

#include <iostream>

#include "authority/assignment_rules.h"
#include "authority/device_selector.h"
#include "authority/key_reuse.h"
#include "authority/standby_rules.h"
#include "cli/authority_options.h"
#include "cli/commands.h"
#include "cli/duty_revocation.h"
#include "cli/order_report.h"
#include "host/site_list.h"
#include "host/table.h"

namespace fieldmesh {
namespace {

struct SelectionOptions {
  AuthorityOptions authority;
  std::vector<std::string> devices;
  std::vector<std::string> ids;
  std::vector<std::string> site_names;
  std::string list_file;
  std::string order_file;
  bool allow_unknown = false;
  bool is_dry_run = false;
  bool is_confirmed = false;
};

struct RevokeOptions : SelectionOptions {
  std::string duty_key_file;
  std::string site_list_file;
  PassphraseSource duty_passphrase = make_duty_passphrase_source();
};

struct MoveOptions : SelectionOptions {
  std::string pump;
  bool is_return = false;
};

struct StandbyOptions : SelectionOptions {
  std::string pump;
  std::vector<std::string> standbys;
  bool is_none = false;
  bool is_nearest = false;
};

struct RotateOptions {
  AuthorityOptions authority;
  std::optional<std::uint32_t> rotation_count;
  std::string order_file;
  bool is_cumulative = false;
  bool is_confirmed = false;
};

Result<std::vector<DeviceSelector>> collect_selectors(const SelectionOptions& options,
                                                      const SiteRegistry& registry) {
  using Kind = DeviceSelector::Kind;
  std::vector<DeviceSelector> selectors;
  if (!options.list_file.empty()) {
    FIELDMESH_TRY_ASSIGN(const std::string bytes, read_file(options.list_file));
    auto listed = decode_text(bytes).and_then(
        [&](const std::string& text) { return parse_selectors(text, registry); });
    FIELDMESH_TRY_ASSIGN(selectors, add_context(options.list_file, std::move(listed)));
  }
  for (const std::string& text : options.devices) selectors.push_back({text, Kind::kIdOrSiteName});
  for (const std::string& text : options.ids) selectors.push_back({text, Kind::kId});
  for (const std::string& text : options.site_names) selectors.push_back({text, Kind::kSiteName});
  if (selectors.empty())
    return make_input_error("no device is selected; give ids, site names or --file");
  return selectors;
}

Result<NodeIdSet> resolve_ids(const SelectionOptions& options, const AuthorityState& state,
                              const SiteRegistry& registry) {
  FIELDMESH_TRY_ASSIGN(const std::vector<DeviceSelector> selectors,
                       collect_selectors(options, registry));
  NodeIdSet ids;
  for (const DeviceSelector& selector : selectors) {
    FIELDMESH_TRY_ASSIGN(const NodeId id,
                         resolve_current_device(state, registry, selector, options.allow_unknown));
    ids.insert(id);
  }
  return ids;
}

/// Previews, confirms, signs and prints the order for `intent`.
Result<> issue_order(const SelectionOptions& options, AuthorityStore& store,
                     const SiteRegistry& registry, const OrderIntent& intent, Output& output) {
  FIELDMESH_TRY(check_order_file(options.order_file));
  AuthorityState& state = store.get_state();
  FIELDMESH_TRY_ASSIGN(const OrderPreview preview, preview_order(registry, state, intent));
  nlohmann::ordered_json json{{"dry_run", options.is_dry_run},
                              {"revoked_ids", intent.revoked_ids},
                              {"listed_ids", preview.listed_ids}};
  if (!preview.ended_move_ids.empty()) json["ended_move_ids"] = preview.ended_move_ids;
  if (intent.table) json["assignments"] = encode_assignments(*intent.table);
  if (intent.standbys) json["standbys"] = encode_standbys(*intent.standbys);
  if (options.is_dry_run) return report_dry_run(output, preview.text, json);
  FIELDMESH_TRY(confirm_order(state, preview.text, options.is_confirmed));

  FIELDMESH_TRY_ASSIGN(Authority authority, options.authority.unlock_state(state));
  FIELDMESH_TRY_ASSIGN(const auto orders, authority.sign_orders(preview.intent));
  state.ledger = authority.get_ledger();
  record_listed_ids(state, preview.listed_ids);
  FIELDMESH_TRY(store.save_state());
  FIELDMESH_TRY(emit_orders(output, orders, state.ledger, options.order_file, json));
  // An authority of version 1 may have certified a key twice. That must not delay a revocation.
  if (const Result<> checked = check_key_reuse(authority, state); !checked) {
    std::cerr << "WARNING: " << checked.error().message << ".\n";
  }
  return {};
}

Result<> revoke_with_duty_key(const RevokeOptions& options, Output& output) {
  FIELDMESH_TRY_ASSIGN(const FileDescriptor lock, lock_duty_key_file(options.duty_key_file));
  FIELDMESH_TRY_ASSIGN(const DutyKeyFile file, load_duty_key_file(options.duty_key_file));
  const bool has_sites = !options.site_list_file.empty();
  SiteList list;
  if (has_sites) {
    FIELDMESH_TRY_ASSIGN(list, load_site_document(options.site_list_file, file.root_key));
  }
  const SiteRegistry registry(std::move(list.sites), {});
  FIELDMESH_TRY_ASSIGN(const std::vector<DeviceSelector> selectors,
                       collect_selectors(options, registry));
  NodeIdSet ids;
  for (const DeviceSelector& selector : selectors) {
    Result<NodeId> id = resolve_selector(registry, selector, options.allow_unknown || !has_sites);
    if (!id && !has_sites)
      id.error().message += "; a site name needs --sites with a pump's sites.json";
    if (!id) return tl::unexpected(id.error());
    ids.insert(*id);
  }
  return issue_duty_order({options.duty_key_file,
                           options.duty_passphrase,
                           options.order_file,
                           options.is_dry_run,
                           options.is_confirmed,
                           options.site_list_file,
                           {list.revoked_ids.begin(), list.revoked_ids.end()}},
                          file, registry, ids, output);
}

Result<> run_revoke(const RevokeOptions& options, Output& output) {
  if (!options.duty_key_file.empty()) return revoke_with_duty_key(options, output);
  FIELDMESH_TRY_ASSIGN(AuthorityStore store, options.authority.open_store());
  const AuthorityState& state = store.get_state();
  const SiteRegistry registry(state.sites, state.ledger.get_revoked_ids());
  FIELDMESH_TRY_ASSIGN(const NodeIdSet ids, resolve_ids(options, state, registry));
  return issue_order(options, store, registry, {.revoked_ids = ids}, output);
}

Result<> run_move(const MoveOptions& options, Output& output) {
  if (options.pump.empty() && !options.is_return) {
    return make_input_error("no destination is given; pass --to PUMP or --back");
  }
  FIELDMESH_TRY_ASSIGN(AuthorityStore store, options.authority.open_current_store());
  const AuthorityState& state = store.get_state();
  const SiteRegistry registry(state.sites, state.ledger.get_revoked_ids());
  FIELDMESH_TRY_ASSIGN(const NodeIdSet ids, resolve_ids(options, state, registry));
  OrderIntent intent;
  if (options.is_return) {
    FIELDMESH_TRY_ASSIGN(intent.table, plan_return(registry, state.ledger, ids));
    intent.redundant_ids = list_redundant_ids(registry, state.ledger, state.issued_pump_ids);
    for (const NodeId id : ids) {
      if (!intent.table->contains(id)) continue;
      std::cerr << fmt::format(
          "Id {} keeps a move to pump {}, because its installed identity may name another pump.\n",
          id, intent.table->at(id));
    }
  } else {
    FIELDMESH_TRY_ASSIGN(const NodeId pump_id, resolve_selector(registry, {options.pump}));
    FIELDMESH_TRY_ASSIGN(intent.table, plan_move(registry, state.ledger, ids, pump_id));
  }
  return issue_order(options, store, registry, intent, output);
}

Result<> show_standbys(const StandbyOptions& options, Output& output) {
  FIELDMESH_TRY_ASSIGN(AuthorityStore store, options.authority.open_store());
  const AuthorityState& state = store.get_state();
  const SiteRegistry registry(state.sites, state.ledger.get_revoked_ids());
  auto [standbys, exceptions] = report_standbys(state);
  const bool can_enable =
      standbys.size() > 1 &&
      std::ranges::any_of(standbys, [](const auto& entry) { return entry.second.empty(); });
  if (!options.pump.empty()) {
    FIELDMESH_TRY_ASSIGN(const NodeId pump_id,
                         resolve_current_device(state, registry, {options.pump}));
    if (!standbys.contains(pump_id))
      return make_input_error("id {} is not an unrevoked pump", pump_id);
    standbys = {{pump_id, standbys.at(pump_id)}};
    std::erase_if(exceptions, [&](const auto& entry) { return entry.pump_id != pump_id; });
  }
  nlohmann::ordered_json json{{"standbys", encode_standbys(standbys)}};
  std::string text = fmt::format("Standbys of {} pump(s):\n{}", standbys.size(),
                                 format_standbys(registry, standbys));
  for (const auto& [pump_id, standby_ids, controller_ids] : exceptions) {
    json["exceptions"].push_back(
        {{"pump", pump_id}, {"standbys", standby_ids}, {"controllers", controller_ids}});
    text += fmt::format("\nBecause of a move or a revoked pump, the controllers {} have these:\n{}",
                        format_id_summary(controller_ids),
                        format_standbys(registry, {{pump_id, standby_ids}}));
  }
  if (has_replaced_standby_entry(registry, state.ledger))
    text +=
        "\nThe standbys that were signed for a replaced pump pass to its successor with the next "
        "order.";
  if (can_enable) text += "\n`fieldmesh standby --nearest` gives each pump its nearest others.";
  output.print_result(json, text);
  return {};
}

Result<> run_standby(const StandbyOptions& options, Output& output) {
  if (options.standbys.empty() && !options.is_none && !options.is_nearest) {
    if (options.order_file.empty()) return show_standbys(options, output);
    return make_input_error("--output needs a change; pass --to PUMP, --none or --nearest");
  }
  FIELDMESH_TRY_ASSIGN(AuthorityStore store, options.authority.open_current_store());
  const AuthorityState& state = store.get_state();
  const SiteRegistry registry(state.sites, state.ledger.get_revoked_ids());
  StandbyMap standbys = choose_standbys(state.sites, state.ledger.get_revoked_ids());
  if (standbys.empty()) return make_input_error("the authority has no unrevoked pump");
  if (!options.pump.empty()) {
    FIELDMESH_TRY_ASSIGN(const NodeId pump_id,
                         resolve_current_device(state, registry, {options.pump}));
    std::vector<NodeId> ids = options.is_nearest ? standbys[pump_id] : std::vector<NodeId>{};
    for (const std::string& text : options.standbys) {
      FIELDMESH_TRY_ASSIGN(ids.emplace_back(), resolve_current_device(state, registry, {text}));
    }
    FIELDMESH_TRY_ASSIGN(standbys, plan_standbys(registry, state.ledger, pump_id, ids));
  } else if (options.is_none) {
    standbys = list_standbys(registry, state.ledger);
    for (auto& [pump_id, ids] : standbys) ids.clear();
  } else {
    standbys.merge(list_standbys(registry, state.ledger));
  }
  return issue_order(options, store, registry,
                     {.table = state.ledger.get_assignments().table, .standbys = standbys}, output);
}

Result<> run_rotate(const RotateOptions& options, Output& output) {
  FIELDMESH_TRY(check_order_file(options.order_file));
  FIELDMESH_TRY_ASSIGN(AuthorityStore store, options.authority.open_store());
  AuthorityState& state = store.get_state();
  const SiteRegistry registry(state.sites, state.ledger.get_revoked_ids());
  const OrderIntent intent{
      .rotation_count = options.rotation_count.value_or(state.ledger.get_rotation_count() + 1),
      .is_cumulative = options.is_cumulative};
  FIELDMESH_TRY_ASSIGN(OrderPreview preview, preview_order(registry, state, intent));
  if (options.is_cumulative && state.is_restored) {
    preview.text += fmt::format(
        "\nThe order replaces only the orders that the restored backup knows. To include later "
        "ones, first {}.",
        kRecoveryAdvice);
  }
  // A plain rotation only repeats what the operator has confirmed before, unless it ends moves.
  const bool needs_confirmation = options.is_cumulative || !preview.ended_move_ids.empty();
  if (!preview.text.empty())
    FIELDMESH_TRY(confirm_order(state, preview.text, options.is_confirmed || !needs_confirmation));
  FIELDMESH_TRY_ASSIGN(Authority authority, options.authority.unlock_state(state));
  FIELDMESH_TRY_ASSIGN(const auto orders, authority.sign_orders(preview.intent));
  state.ledger = authority.get_ledger();
  record_listed_ids(state, preview.listed_ids);
  FIELDMESH_TRY(store.save_state());
  nlohmann::ordered_json json;
  if (!preview.ended_move_ids.empty()) json["ended_move_ids"] = preview.ended_move_ids;
  return emit_orders(output, orders, state.ledger, options.order_file, json);
}

void add_selection_options(CLI::App& command, SelectionOptions& options) {
  command.add_option("devices", options.devices, "Ids or site names");
  command.add_option("--id", options.ids, "Ids, never read as site names");
  command.add_option("--site", options.site_names, "Site names, never read as ids");
  command
      .add_option("--file", options.list_file,
                  "One id or site name per line, or a CSV file with an id or site column")
      ->type_name("FILE");
  command.add_flag("-n,--dry-run", options.is_dry_run, "Show the devices and sign nothing");
  command.add_flag("-y,--yes", options.is_confirmed, "Do not ask for confirmation");
  add_order_file_option(command, options.order_file);
  options.authority.add_options(command);
}

void add_revoke_command(CLI::App& parent) {
  CLI::App& command =
      *parent.add_subcommand("revoke", "Sign an order that revokes devices (offline)");
  RevokeOptions& options = bind_action(command, run_revoke);
  add_selection_options(command, options);
  command.add_flag("--allow-unknown", options.allow_unknown,
                   "Accept ids that the authority has no record of, as after a restore");
  CLI::Option* duty_key = command
                              .add_option("--duty-key", options.duty_key_file,
                                          "Sign with this duty key, without the authority")
                              ->type_name("FILE");
  command
      .add_option("--sites", options.site_list_file, "With --duty-key: a pump's current sites.json")
      ->type_name("FILE")
      ->needs(duty_key);
  options.duty_passphrase.add_option(command);
}

void add_move_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "move", "Sign an order that moves controllers, or all of a pump's, to a pump (offline)");
  MoveOptions& options = bind_action(command, run_move);
  CLI::Option* pump =
      command.add_option("--to", options.pump, "The new pump's id or site name")->type_name("PUMP");
  command.add_flag("--back", options.is_return, "End the earlier move of these devices")
      ->excludes(pump);
  add_selection_options(command, options);
}

void add_standby_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "standby", "Show each pump's standbys, or sign an order that changes them (offline)");
  StandbyOptions& options = bind_action(command, run_standby);
  CLI::Option* pump =
      command.add_option("pump", options.pump, "Its id or site name (default: all pumps)");
  CLI::Option* standbys = command.add_option("--to", options.standbys, "Its one or two standbys")
                              ->type_name("PUMP")
                              ->needs(pump);
  CLI::Option* nearest =
      command.add_flag("--nearest", options.is_nearest, "Choose the two nearest pumps")
          ->excludes(standbys);
  command.add_flag("--none", options.is_none, "Turn failover off")->excludes(standbys, nearest);
  command.add_flag("-n,--dry-run", options.is_dry_run, "Show the order and sign nothing");
  command.add_flag("-y,--yes", options.is_confirmed, "Do not ask for confirmation");
  add_order_file_option(command, options.order_file);
  options.authority.add_options(command);
}

void add_rotate_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "rotate", "Sign an order for a new network key, revoking nothing (offline)");
  RotateOptions& options = bind_action(command, run_rotate);
  command
      .add_option("--count", options.rotation_count,
                  "The new rotation count; by default the current count plus 1")
      ->transform(strip_leading_zeros);
  command.add_flag(
      "--cumulative", options.is_cumulative,
      "Also list every revocation and move, so that the order replaces all earlier ones");
  command.add_flag("-y,--yes", options.is_confirmed,
                   "Do not ask to confirm an order that is cumulative or ends moves");
  add_order_file_option(command, options.order_file);
  options.authority.add_options(command);
}

}  // namespace

void add_order_commands(CLI::App& parent) {
  add_revoke_command(parent);
  add_move_command(parent);
  add_standby_command(parent);
  add_rotate_command(parent);
}

}  // namespace fieldmesh
