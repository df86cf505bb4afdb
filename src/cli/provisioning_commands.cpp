// fieldmesh provision and replace.

#include <iostream>

#include "authority/assignment_rules.h"
#include "authority/device_selector.h"
#include "authority/identity_export.h"
#include "authority/key_reuse.h"
#include "authority/site_records.h"
#include "cli/authority_options.h"
#include "cli/commands.h"
#include "cli/order_report.h"
#include "cli/terminal.h"
#include "host/credential.h"
#include "host/site_list.h"

namespace fieldmesh {
namespace {

struct ExportOptions {
  AuthorityOptions authority;
  std::string output_directory = "identities";
  RelocationTime relocation_time;
  bool is_dry_run = false;
};

struct ProvisionOptions : ExportOptions {
  std::string roster_file;
  std::string encoding;
};

struct ReplaceOptions : ExportOptions {
  std::string device;
  std::string old_id;
  std::string new_id;
  std::string public_key;
  bool is_spare = false;
  bool is_confirmed = false;
};

/// Fails if the authority may be outdated, as a newer site list in the output directory shows.
Result<AuthorityStore> open_store_for_export(const ExportOptions& options) {
  FIELDMESH_TRY_ASSIGN(AuthorityStore store, options.authority.open_store());
  AuthorityState& state = store.get_state();
  const auto path = std::filesystem::path(options.output_directory) / kSiteListFileName;
  detect_outdated_state(path, state);
  FIELDMESH_TRY(check_state_current(state));
  std::error_code error;  // The path is then empty, and the export reports the cause.
  state.site_list_path = std::filesystem::relative(std::filesystem::absolute(path, error),
                                                   options.authority.directory, error);
  return store;
}

/// Records what `withdraw` needs to know about the identities that `sites` adds to `state`.
void record_issued_identities(AuthorityState& state, const std::vector<Site>& sites) {
  const SiteRegistry previous(state.sites, {});
  for (const Site& site : sites) {
    const Site* const known = previous.find_site(site.id);
    if (site.role == Role::kPump &&
        (known == nullptr || known->revoked_count_at_issue != site.revoked_count_at_issue))
      state.revoked_ids_at_issue[site.id] = state.ledger.get_revoked_ids();
  }
  for (const Site* const site : list_assigned_controllers(state.sites, sites)) {
    state.issued_pump_ids[site->id] = site->pump_id;
    const Site* const pump = previous.find_site(site->pump_id);
    if (pump != nullptr && !pump->replaced_ids.empty())
      state.successor_controller_ids.insert(site->id);
  }
}

/// Saves the authority before it writes an identity, so that no device exists without a record.
/// Returns the number of identity files written.
Result<std::size_t> commit_and_export(AuthorityStore& store, const Authority& authority,
                                      const SiteRegistry& registry, std::span<const NodeId> ids,
                                      const std::filesystem::path& directory) {
  AuthorityState& state = store.get_state();
  record_issued_identities(state, registry.get_sites());
  replace_sites(state, registry.get_sites());
  prepare_site_list(state);
  state.ledger = authority.get_ledger();
  recover_retired_keys(directory, state);
  FIELDMESH_TRY(check_key_reuse(authority, state));
  FIELDMESH_TRY_ASSIGN(
      const std::vector<Identity> identities,
      prepare_identities(directory, authority, registry, ids, ProgressBar("Signing")));
  FIELDMESH_TRY(ensure_directory(directory, kSecretDirectoryMode));
  FIELDMESH_TRY(store.save_state());
  FIELDMESH_TRY(export_identities(directory, identities, state, ProgressBar("Writing")));
  return identities.size();
}

std::string format_changes(const RosterChanges& changes, const AssignmentMap& table) {
  std::string text =
      fmt::format("{} device(s): {} added, {} updated, {} unchanged\n", changes.active_ids.size(),
                  changes.added_count, changes.updated_count,
                  changes.active_ids.size() - changes.added_count - changes.updated_count);
  if (!changes.skipped_ids.empty()) {
    text += fmt::format("Skipped because revoked: {}\n", format_id_summary(changes.skipped_ids));
  }
  if (!changes.retired_ids.empty()) {
    text += fmt::format("Retired because revoked and no longer listed: {}\n",
                        format_id_summary(changes.retired_ids));
  }
  if (!changes.continued_ids.empty()) {
    text += fmt::format("Added at the site of a revoked controller, whose history continues: {}\n",
                        format_id_summary(changes.continued_ids));
  }
  for (const FormerSite& former : changes.redated_moves) {
    text +=
        fmt::format("Id {} left site {:?} at --moved-at, instead of {}, which is in the future\n",
                    former.device, former.name, format_time(former.moved_at));
  }
  std::vector<NodeId> moved_ids;
  std::vector<NodeId> unmoved_ids;
  for (const NodeId id : changes.reassigned_ids)
    (table.contains(id) ? moved_ids : unmoved_ids).push_back(id);
  if (!moved_ids.empty()) {
    text += fmt::format(
        "Pump changed, but a move overrides the identity; unless it names the new pump, run "
        "`fieldmesh move` for: {}\n",
        format_id_summary(moved_ids));
  }
  if (!unmoved_ids.empty()) {
    text += fmt::format(
        "Pump changed; run `fieldmesh move` for, or install the new identity file on: {}\n",
        format_id_summary(unmoved_ids));
  }
  return text;
}

/// Returns one line, or an empty string if no controller has left a site.
std::string format_relocations(const SiteRegistry& registry, const RelocationTime& time) {
  if (registry.get_relocated_ids().empty()) return {};
  return fmt::format(
      "Site changed at {} (--moved-at); earlier readings stay with the old site: {}\n",
      format_time(time.get_time()), format_id_summary(registry.get_relocated_ids()));
}

void print_note(const std::string& note) { std::cerr << "Note: " << note << ".\n"; }

Result<> run_provision(const ProvisionOptions& options, Output& output) {
  const RosterOptions roster_options{
      .require_positions = false, .encoding = options.encoding, .on_note = print_note};
  FIELDMESH_TRY_ASSIGN(const Roster roster, read_roster(options.roster_file, roster_options));
  FIELDMESH_TRY_ASSIGN(AuthorityStore store, open_store_for_export(options));
  AuthorityState& state = store.get_state();
  SiteRegistry registry(state.sites, state.ledger.get_revoked_ids(), options.relocation_time);
  FIELDMESH_TRY_ASSIGN(RosterChanges changes,
                       add_context(options.roster_file, registry.apply_roster(roster)));
  FIELDMESH_TRY(check_pumps_protected(state.ledger, registry.get_sites()));
  NodeIdSet& unreported_ids = state.unreported_reassigned_ids;
  unreported_ids.insert(changes.reassigned_ids.begin(), changes.reassigned_ids.end());
  changes.reassigned_ids.assign(unreported_ids.begin(), unreported_ids.end());
  const std::string text = format_changes(changes, state.ledger.get_assignments().table) +
                           format_relocations(registry, options.relocation_time);

  nlohmann::ordered_json json{{"dry_run", options.is_dry_run},
                              {"device_count", changes.active_ids.size()},
                              {"added_count", changes.added_count},
                              {"updated_count", changes.updated_count},
                              {"reassigned_ids", changes.reassigned_ids},
                              {"skipped_ids", changes.skipped_ids},
                              {"retired_ids", changes.retired_ids}};
  if (options.is_dry_run) {
    json["sites"] = registry.get_sites();
    output.print_result(json, text + "Dry run: nothing was written.");
    return {};
  }

  FIELDMESH_TRY_ASSIGN(const Authority authority, options.authority.unlock_state(state));
  FIELDMESH_TRY_ASSIGN(
      const std::size_t written_count,
      commit_and_export(store, authority, registry, changes.active_ids, options.output_directory));
  json["written_count"] = written_count;
  json["output_directory"] = options.output_directory;
  output.print_result(
      json, fmt::format("{}Wrote {} secret identity file(s) and the public {} to {}", text,
                        written_count, kSiteListFileName, options.output_directory));
  if (unreported_ids.empty() || !std::cout) return {};
  unreported_ids.clear();
  return store.save_state();
}

Result<Replacement> resolve_replacement(const ReplaceOptions& options, const AuthorityState& state,
                                        const SiteRegistry& registry) {
  const std::optional<NodeId> new_id = parse_node_id(options.new_id);
  if (!new_id) {
    return make_input_error("--with {:?} must be an id from 1 to {}", options.new_id, kMaxNodeId);
  }
  Replacement replacement{.new_id = *new_id, .is_spare = options.is_spare};
  const DeviceSelector selector = options.old_id.empty()
                                      ? DeviceSelector{options.device}
                                      : DeviceSelector{options.old_id, DeviceSelector::Kind::kId};
  if (selector.text.empty())
    return make_input_error("no device is selected; give an id or a site name");
  FIELDMESH_TRY_ASSIGN(replacement.old_id, resolve_current_device(state, registry, selector));
  // When the command is repeated, a site name already resolves to the new device.
  const Site& site = *registry.find_site(replacement.old_id);
  if (replacement.old_id == *new_id && !site.replaced_ids.empty()) {
    replacement.old_id = site.replaced_ids.back();
  }
  if (!options.public_key.empty()) {
    FIELDMESH_TRY_ASSIGN(replacement.public_key,
                         read_credential_text(options.public_key).and_then(parse_public_key));
  }
  return replacement;
}

Result<> run_replace(const ReplaceOptions& options, Output& output) {
  FIELDMESH_TRY_ASSIGN(AuthorityStore store, open_store_for_export(options));
  AuthorityState& state = store.get_state();
  SiteRegistry registry(state.sites, state.ledger.get_revoked_ids(), options.relocation_time);
  FIELDMESH_TRY_ASSIGN(const Replacement replacement,
                       resolve_replacement(options, state, registry));
  const bool is_repeated = registry.find_site(replacement.old_id)->id == replacement.new_id;
  if (const auto record = registry.find_spare_record(replacement.new_id); record && !is_repeated)
    state.spare_records[replacement.old_id] = *record;
  if (!state.ledger.get_revoked_ids().contains(replacement.old_id))
    state.revoked_by_replacement.insert(replacement.old_id);
  const bool was_out_of_service = registry.find_site(replacement.old_id)->is_out_of_service;
  FIELDMESH_TRY_ASSIGN(const std::vector<NodeId> changed_ids, registry.replace_device(replacement));
  FIELDMESH_TRY(check_pumps_protected(state.ledger, registry.get_sites()));
  const Role role = registry.find_site(replacement.new_id)->role;
  const OrderIntent intent{{replacement.old_id},
                           plan_succession(state.ledger, replacement, role, is_repeated)};
  FIELDMESH_TRY_ASSIGN(OrderPreview preview, preview_order(registry, state, intent));
  preview.text += fmt::format("\n{}Id {} replaces id {}. Install its identity file from {}.",
                              format_relocations(registry, options.relocation_time),
                              replacement.new_id, replacement.old_id, options.output_directory);
  if (was_out_of_service && !is_repeated)
    preview.text += "\nThe site is in service again. Clear its out_of_service cell in the roster.";
  if (!intent.table && state.ledger.get_revoked_ids().contains(replacement.old_id)) {
    preview.text += "\nIf the earlier revocation was submitted, this order changes nothing.";
  }

  nlohmann::ordered_json json{
      {"dry_run", options.is_dry_run},    {"old_id", replacement.old_id},
      {"new_id", replacement.new_id},     {"changed_ids", changed_ids},
      {"listed_ids", preview.listed_ids}, {"output_directory", options.output_directory}};
  if (!preview.ended_move_ids.empty()) json["ended_move_ids"] = preview.ended_move_ids;
  if (options.is_dry_run) return report_dry_run(output, preview.text, json);
  FIELDMESH_TRY(confirm_order(state, preview.text, options.is_confirmed));

  FIELDMESH_TRY_ASSIGN(Authority authority, options.authority.unlock_state(state));
  authority.set_pump_sites(registry.get_sites());
  FIELDMESH_TRY_ASSIGN(const auto orders, authority.sign_orders(preview.intent));
  record_listed_ids(state, preview.listed_ids, replacement.old_id);
  FIELDMESH_TRY(
      commit_and_export(store, authority, registry, changed_ids, options.output_directory));
  return emit_orders(output, orders, state.ledger, {}, json);
}

void add_export_options(CLI::App& command, ExportOptions& options) {
  command
      .add_option("-o,--output", options.output_directory,
                  "Directory for the identity files and the site list")
      ->type_name("DIR")
      ->check([](const std::string& path) { return path.empty() ? "the path is empty" : ""; })
      ->capture_default_str();
  const auto store_time = [&options](const std::string& text) {
    const Result<CalendarTime> time = parse_calendar_time("--moved-at", text);
    if (!time) throw CLI::ValidationError(time.error().message);
    options.relocation_time.stated = *time;
  };
  command
      .add_option_function<std::string>("--moved-at", store_time,
                                        "When controllers changed their sites (default: now)")
      ->type_name("TIME");
  command.add_flag("-n,--dry-run", options.is_dry_run, "Show the changes and write nothing");
  options.authority.add_options(command);
}

void add_provision_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "provision", "Issue identities for the devices in a spreadsheet (offline)");
  ProvisionOptions& options = bind_action(command, run_provision);
  command
      .add_option("roster", options.roster_file,
                  "CSV file with id, role, site, pump, and latitude and longitude or x_m and y_m")
      ->type_name("FILE")
      ->required();
  command.add_option("--encoding", options.encoding,
                     "The roster's encoding, if it is not Unicode or windows-1252");
  add_export_options(command, options);
}

void add_replace_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "replace", "Revoke a device and assign its site to another one (offline)");
  ReplaceOptions& options = bind_action(command, run_replace);
  CLI::Option* device =
      command.add_option("device", options.device, "The old device's id or site name");
  command.add_option("--id", options.old_id, "The old device's id, never read as a site name")
      ->excludes(device);
  command.add_option("--with", options.new_id, "The new device's id")->type_name("ID")->required();
  CLI::Option* spare = command.add_flag("--spare", options.is_spare,
                                        "The new device is already provisioned as a spare");
  command
      .add_option("--public-key", options.public_key,
                  "The output of `fieldmesh device keygen`, as text or a file")
      ->type_name("KEY")
      ->excludes(spare);
  command.add_flag("-y,--yes", options.is_confirmed, "Do not ask for confirmation");
  add_export_options(command, options);
}

}  // namespace

void add_provisioning_commands(CLI::App& parent) {
  add_provision_command(parent);
  add_replace_command(parent);
}

}  // namespace fieldmesh
