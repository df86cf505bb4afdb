// fieldmesh revoke and rotate.

#include "authority/device_selector.h"
#include "cli/authority_options.h"
#include "cli/commands.h"
#include "cli/order_report.h"
#include "host/table.h"

namespace fieldmesh {
namespace {

struct RevokeOptions {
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

struct RotateOptions {
  AuthorityOptions authority;
  std::optional<std::uint32_t> rotation_count;
  std::string order_file;
  bool is_cumulative = false;
};

Result<std::vector<DeviceSelector>> collect_selectors(const RevokeOptions& options) {
  using Kind = DeviceSelector::Kind;
  std::vector<DeviceSelector> selectors;
  if (!options.list_file.empty()) {
    FIELDMESH_TRY_ASSIGN(const std::string bytes, read_file(options.list_file));
    auto listed = decode_text(bytes).and_then(parse_selectors);
    FIELDMESH_TRY_ASSIGN(selectors, add_context(options.list_file, std::move(listed)));
  }
  for (const std::string& text : options.devices) selectors.push_back({text, Kind::kIdOrSiteName});
  for (const std::string& text : options.ids) selectors.push_back({text, Kind::kId});
  for (const std::string& text : options.site_names) selectors.push_back({text, Kind::kSiteName});
  if (selectors.empty())
    return make_input_error("no device is selected; give ids, site names or --file");
  return selectors;
}

Result<NodeIdSet> resolve_ids(const RevokeOptions& options, const SiteRegistry& registry) {
  FIELDMESH_TRY_ASSIGN(const std::vector<DeviceSelector> selectors, collect_selectors(options));
  NodeIdSet ids;
  for (const DeviceSelector& selector : selectors) {
    FIELDMESH_TRY_ASSIGN(NodeId id, resolve_selector(registry, selector, options.allow_unknown));
    ids.insert(id);
  }
  return ids;
}

Result<> run_revoke(const RevokeOptions& options, Output& output) {
  FIELDMESH_TRY(check_order_file(options.order_file));
  FIELDMESH_TRY_ASSIGN(AuthorityStore store, options.authority.open_store());
  AuthorityState& state = store.get_state();
  const SiteRegistry registry(state.sites, state.ledger.get_revoked_ids());
  FIELDMESH_TRY_ASSIGN(const NodeIdSet ids, resolve_ids(options, registry));
  FIELDMESH_TRY(OrderLedger(state.ledger).record_revocation(ids));  // Checks the limits on a copy.

  const std::string preview = format_revocation_preview(registry, state.ledger, ids);
  const nlohmann::ordered_json json{{"dry_run", options.is_dry_run}, {"revoked_ids", ids}};
  if (options.is_dry_run) return report_dry_run(output, preview, json);
  FIELDMESH_TRY(confirm_revocation(preview, options.is_confirmed));

  FIELDMESH_TRY_ASSIGN(Authority authority, options.authority.unlock_state(state));
  const std::vector<NodeId> id_list(ids.begin(), ids.end());
  FIELDMESH_TRY_ASSIGN(const SignedOrder order, authority.sign_revocation(id_list));
  state.ledger = authority.get_ledger();
  FIELDMESH_TRY(store.save_state());
  return emit_order(output, order, state.ledger, options.order_file, json);
}

Result<> run_rotate(const RotateOptions& options, Output& output) {
  FIELDMESH_TRY(check_order_file(options.order_file));
  FIELDMESH_TRY_ASSIGN(AuthorityStore store, options.authority.open_store());
  AuthorityState& state = store.get_state();
  FIELDMESH_TRY_ASSIGN(Authority authority, options.authority.unlock_state(state));
  FIELDMESH_TRY_ASSIGN(const SignedOrder order,
                       options.is_cumulative
                           ? authority.sign_cumulative_rotation(options.rotation_count)
                           : authority.sign_rotation(options.rotation_count));
  state.ledger = authority.get_ledger();
  FIELDMESH_TRY(store.save_state());
  return emit_order(output, order, state.ledger, options.order_file, {});
}

void add_order_file_option(CLI::App& command, std::string& order_file) {
  command.add_option("-o,--output", order_file, "Also write the order to this new file")
      ->type_name("FILE");
}

void add_revoke_command(CLI::App& parent) {
  CLI::App& command =
      *parent.add_subcommand("revoke", "Sign an order that revokes devices (offline)");
  RevokeOptions& options = bind_action(command, run_revoke);
  command.add_option("devices", options.devices, "Ids or site names");
  command.add_option("--id", options.ids, "Ids, never read as site names");
  command.add_option("--site", options.site_names, "Site names, never read as ids");
  command
      .add_option("--file", options.list_file,
                  "One id or site name per line, or a CSV file with an id or site column")
      ->type_name("FILE");
  command.add_flag("--allow-unknown", options.allow_unknown,
                   "Accept ids that the authority has no record of, as after a restore");
  command.add_flag("-n,--dry-run", options.is_dry_run, "Show the devices and sign nothing");
  command.add_flag("-y,--yes", options.is_confirmed, "Do not ask for confirmation");
  add_order_file_option(command, options.order_file);
  options.authority.add_options(command);
}

void add_rotate_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "rotate", "Sign an order for a new network key, revoking nothing (offline)");
  RotateOptions& options = bind_action(command, run_rotate);
  command.add_option("--count", options.rotation_count,
                     "The new rotation count; by default the current count plus 1");
  command.add_flag("--cumulative", options.is_cumulative,
                   "Also list every revoked id, so that the order replaces all earlier ones");
  add_order_file_option(command, options.order_file);
  options.authority.add_options(command);
}

}  // namespace

void add_order_commands(CLI::App& parent) {
  add_revoke_command(parent);
  add_rotate_command(parent);
}

}  // namespace fieldmesh
