// fieldmesh authority init, status, change-passphrase, backup, restore, recover and withdraw.

#include <iostream>

#include "authority/assignment_rules.h"
#include "authority/device_selector.h"
#include "authority/order_list.h"
#include "authority/site_records.h"
#include "cli/authority_options.h"
#include "cli/commands.h"
#include "cli/terminal.h"

namespace fieldmesh {
namespace {

struct BackupOptions {
  AuthorityOptions authority;
  std::string backup_file;
};

struct PassphraseOptions {
  AuthorityOptions authority;
  PassphraseSource new_source{"--new-passphrase-file", "FIELDMESH_NEW_PASSPHRASE"};
};

struct RecoverOptions {
  AuthorityOptions authority;
  std::string site_list_file;
  std::string order_list_file;
  bool is_assumed_current = false;
  bool is_confirmed = false;
};

struct WithdrawOptions {
  AuthorityOptions authority;
  std::vector<std::string> ids;
};

std::string describe_duty_key(const DutyRecord& duty, const AuthorityState& state) {
  if (duty.state.is_closed()) return "closed";
  // Only a node knows whether the order was accepted.
  if (!duty.state.is_open())
    return "a cancellation is signed; `fieldmesh status` shows whether a node has it";
  const auto newer_count = std::ranges::count_if(state.sites, [&duty](const Site& site) {
    return site.role == Role::kController && !duty.can_revoke_id(site.id);
  });
  return fmt::format(
      "limit {}, {} known to be used{}", duty.state.get_delegation().id_limit,
      duty.state.get_ids().size(),
      newer_count == 0 ? "" : fmt::format("; cannot revoke {} newer controller(s)", newer_count));
}

/// Returns the lines of print_state() for the newest delegation and for each retired key.
std::string describe_duty_keys(const AuthorityState& state) {
  const DutyLedger& ledger = state.ledger.get_duty();
  std::string lines;
  for (const auto& [serial, duty] : ledger.get_records()) {
    const bool is_newest = serial == ledger.get_serial();
    if (!is_newest && !duty.state.is_open() && !duty.state.is_closed()) continue;
    lines +=
        fmt::format("\n  {:<16}serial {}, {}", is_newest ? "duty key:" : "retired key:", serial,
                    describe_duty_key(duty, state));
  }
  return lines;
}

void print_state(Output& output, std::string_view heading, const AuthorityState& state) {
  const OrderLedger& ledger = state.ledger;
  const std::string root_key = encode_hex(state.root_key);
  const auto changed_at =
      state.changed_at ? std::optional(format_time(*state.changed_at)) : std::nullopt;
  std::string moves;
  for (const auto& [id, pump] : ledger.get_assignments().table) {
    moves += fmt::format("\n  moved:          {} to pump {}", id, pump);
  }
  output.print_result(
      {{"root_key", root_key},
       {"site_count", state.sites.size()},
       {"revoked_ids", ledger.get_revoked_ids()},
       {"remaining_id_count", ledger.count_remaining_ids()},
       {"assignments", encode_assignments(ledger.get_assignments().table)},
       {"rotation_count", ledger.get_rotation_count()},
       {"duty_key", ledger.get_duty().get_serial() == 0 ? nlohmann::ordered_json()
                                                        : encode_duty_ledger(ledger.get_duty())},
       {"epoch", ledger.get_epoch()}},
      fmt::format("{}\n"
                  "  root key:       {}\n"
                  "  sites:          {}\n"
                  "  revoked ids:    {}\n"
                  "  room left:      {} ids\n"
                  "  rotation count: {}\n"
                  "  epoch:          {}\n"
                  "  last changed:   {}",
                  heading, root_key, state.sites.size(), ledger.get_revoked_ids().size(),
                  ledger.count_remaining_ids(), ledger.get_rotation_count(),
                  to_underlying(ledger.get_epoch()), changed_at.value_or("unknown")) +
          describe_duty_keys(state) + moves);
}

void warn_if_restored(const AuthorityState& state) {
  if (const Result<> checked = check_state_current(state); !checked) {
    std::cerr << "Note: " << checked.error().message << ".\n";
  }
}

void warn_if_nearly_full(const OrderLedger& ledger) {
  if (5 * ledger.count_remaining_ids() > kMaxRevokedCount) return;
  std::cerr << fmt::format(
      "WARNING: at least 80% of the room for revoked ids is used, and {} ids remain. {}\n",
      ledger.count_remaining_ids(),
      ledger.get_assignments().table.size() > kMaxPumpCount ||
              ledger.get_duty().count_retired_bytes() != 0
          ? "Moves and retired duty keys take some of that room: end the moves that you can, and "
            "void those keys."
          : "After that, only a new authority and new identities can exclude a stolen device.");
}

Result<> run_init(const AuthorityOptions& options, Output& output) {
  FIELDMESH_TRY(AuthorityStore::check_unused(options.directory));
  FIELDMESH_TRY_ASSIGN(const auto passphrase,
                       options.passphrase_source.read_passphrase(PassphraseUse::kCreate));
  SystemEntropy entropy;
  FIELDMESH_TRY_ASSIGN(const AuthorityState state, create_authority_state(passphrase, entropy));
  FIELDMESH_TRY(AuthorityStore::create_directory(options.directory, state));
  print_state(
      output,
      fmt::format("Created an authority in {}. Keep it offline and back it up.", options.directory),
      state);
  return {};
}

Result<> run_authority_status(const AuthorityOptions& options, Output& output) {
  FIELDMESH_TRY_ASSIGN(AuthorityStore store, options.open_store());
  print_state(output, fmt::format("Authority in {}", options.directory), store.get_state());
  warn_if_restored(store.get_state());
  warn_if_nearly_full(store.get_state().ledger);
  return {};
}

Result<> run_change_passphrase(const PassphraseOptions& options, Output& output) {
  FIELDMESH_TRY_ASSIGN(AuthorityStore store, options.authority.open_store());
  FIELDMESH_TRY_ASSIGN(const Authority authority,
                       options.authority.unlock_state(store.get_state()));
  FIELDMESH_TRY_ASSIGN(const auto passphrase,
                       options.new_source.read_passphrase(PassphraseUse::kCreate));
  FIELDMESH_TRY(store.change_passphrase(authority.get_root_secret(), passphrase));
  print_state(output,
              "Changed the passphrase. Earlier backups and copies still open with the old one: "
              "make a new backup, and destroy them.",
              store.get_state());
  return {};
}

Result<> run_backup(const BackupOptions& options, Output& output) {
  FIELDMESH_TRY_ASSIGN(AuthorityStore store, options.authority.open_store());
  // Unlocking proves that the operator will be able to use the backup.
  FIELDMESH_TRY(options.authority.unlock_state(store.get_state()));
  AuthorityState backup = store.get_state();
  backup.is_restored = true;  // Also if the file is later copied into a directory by hand.
  FIELDMESH_TRY(create_authority_file(options.backup_file, backup));
  print_state(output, fmt::format("Wrote the backup {}", options.backup_file), store.get_state());
  return {};
}

Result<> run_restore(const BackupOptions& options, Output& output) {
  const std::string& directory = options.authority.directory;
  FIELDMESH_TRY(AuthorityStore::check_unused(directory));
  FIELDMESH_TRY_ASSIGN(AuthorityState state, load_authority_file(options.backup_file));
  FIELDMESH_TRY(options.authority.unlock_state(state));
  state.ledger.record_restore();
  state.is_restored = true;
  FIELDMESH_TRY(AuthorityStore::create_directory(directory, state));
  print_state(output, fmt::format("Restored the authority to {}", directory), state);
  warn_if_restored(state);
  return {};
}

/// Names each device whose record `state` adds or changes, and each id that it newly revokes.
std::string describe_recovery(const AuthorityState& backup, const AuthorityState& state) {
  const SiteRegistry known(backup.sites, {});
  std::string text;
  for (const Site& site : state.sites) {
    const Site* const previous = known.find_site(site.id);
    if (previous != nullptr && *previous == site) continue;
    text += fmt::format("{} {} {} at site {:?}{}\n",
                        previous != nullptr ? "Changed:" : "Added:", get_role_name(site.role),
                        site.id, site.name, site.public_key ? ", with its own key" : "");
  }
  for (const NodeId id : state.ledger.get_revoked_ids()) {
    if (!backup.ledger.get_revoked_ids().contains(id)) text += fmt::format("Revoked: id {}\n", id);
  }
  return text;
}

/// Only `replace` passes on a device's moves and controllers.
std::string format_revoking_command(const SiteRegistry& registry, NodeId id) {
  const Site* const site = registry.find_site(id);
  if (site == nullptr || site->id == id) return fmt::format("revoke {}", id);
  return fmt::format("replace {} --with {}", id, site->id);
}

/// A device that runs or that a move names, but has no record, shows that the site list is
/// outdated.
Result<> check_ids_recorded(NodeIdSet used_ids, const AuthorityState& state) {
  for (const auto& [id, pump_id] : state.ledger.get_assignments().table)
    used_ids.insert({id, pump_id});
  const SiteRegistry registry(state.sites, {});
  std::vector<NodeId> ids;
  std::ranges::copy_if(used_ids, std::back_inserter(ids), [&](NodeId id) {
    return registry.find_site(id) == nullptr && !state.ledger.get_revoked_ids().contains(id);
  });
  if (ids.empty()) return {};
  return make_input_error(
      "the farm has moved or heard ids {}, of which there is no record; use a newer sites.json. If "
      "none "
      "exists, revoke them with --allow-unknown, and after the recovery give those devices new ids "
      "and repeat their moves",
      fmt::join(ids, ", "));
}

NodeIdSet list_unreplaced_revoked_ids(const AuthorityState& state) {
  NodeIdSet ids;
  for (const Site& site : state.sites) {
    if (state.ledger.get_revoked_ids().contains(site.id)) ids.insert(site.id);
  }
  return ids;
}

/// A spare that runs while a site of its role lacks a device has probably been installed there.
Result<> check_spares_unused(const NodeIdSet& heard_ids, const AuthorityState& state) {
  const NodeIdSet& revoked_ids = state.ledger.get_revoked_ids();
  std::map<Role, NodeId> unreplaced_ids;
  for (const Site& site : state.sites) {
    if (!site.is_spare && revoked_ids.contains(site.id)) unreplaced_ids[site.role] = site.id;
  }
  for (const Site& site : state.sites) {
    if (!site.is_spare || !heard_ids.contains(site.id) || revoked_ids.contains(site.id) ||
        !unreplaced_ids.contains(site.role)) {
      continue;
    }
    return make_input_error(
        "the farm has heard the spare {}, which may have replaced a revoked device such as id {}; "
        "use a newer sites.json, or pass --assume-current if it is still a spare",
        site.id, unreplaced_ids.at(site.role));
  }
  return {};
}

Result<> run_recover(const RecoverOptions& options, Output& output) {
  if ((options.site_list_file.empty() || options.order_list_file.empty()) &&
      !options.is_assumed_current) {
    return make_input_error(
        "both --sites and --orders are required; pass --assume-current only if the backup is known "
        "to hold everything that the missing file would add");
  }
  FIELDMESH_TRY_ASSIGN(AuthorityStore store, options.authority.open_store());
  AuthorityState& state = store.get_state();
  FIELDMESH_TRY(options.authority.unlock_state(state));
  const AuthorityState backup = state;
  if (!options.site_list_file.empty()) {
    FIELDMESH_TRY(adopt_site_records(options.site_list_file, state));
    if (state.site_revision == 0) {
      std::cerr << fmt::format(
          "Note: {} is of version 1, which is not authenticated. Check its devices.\n",
          options.site_list_file);
    }
  }
  std::vector<NodeId> unsubmitted_ids;
  std::vector<NodeId> duty_ids;
  if (!options.order_list_file.empty()) {
    FIELDMESH_TRY_ASSIGN(const NodeRecords node, adopt_order_list(options.order_list_file, state));
    FIELDMESH_TRY(check_ids_recorded(node.heard_ids, state));
    if (!options.is_assumed_current) FIELDMESH_TRY(check_spares_unused(node.heard_ids, state));
    for (const NodeId id : node.revoked_ids) state.revoked_by_replacement.erase(id);
    std::ranges::set_difference(state.ledger.get_revoked_ids(), node.revoked_ids,
                                std::back_inserter(unsubmitted_ids));
    std::ranges::set_difference(node.duty_ids, state.ledger.get_revoked_ids(),
                                std::back_inserter(duty_ids));
  }
  const std::string changes = describe_recovery(backup, state);
  std::cerr << changes;
  if (!changes.empty() && !options.is_confirmed) {
    FIELDMESH_TRY(request_confirmation("The authority takes over these records."));
  }
  // A gap in the versions closes every valve, so it is left only if the last one is unknown.
  if (options.order_list_file.empty()) state.ledger.skip_table_versions();
  state.recovered_revoked_ids = list_unreplaced_revoked_ids(state);
  state.is_restored = false;
  FIELDMESH_TRY(store.save_state());
  print_state(output, "Recovered the authority. Make a new backup.", state);
  const SiteRegistry registry(state.sites, {});
  for (const NodeId id : unsubmitted_ids) {
    std::cerr << fmt::format(
        "WARNING: the node has no order that revokes id {}. Repeat `fieldmesh {}` and submit the "
        "order, or withdraw the id.\n",
        id, format_revoking_command(registry, id));
  }
  if (!duty_ids.empty()) {
    std::cerr << fmt::format(
        "Note: only the duty key has revoked ids {}. Run `fieldmesh authority take-over`.\n",
        fmt::join(duty_ids, ", "));
  }
  return {};
}

/// Returns the id that had replaced `old_id`.
Result<NodeId> withdraw_replacement(AuthorityState& state, SiteRegistry& registry, NodeId old_id) {
  FIELDMESH_TRY(check_state_current(state));
  const auto key = state.retired_keys.extract(old_id);
  const auto spare = state.spare_records.extract(old_id);
  FIELDMESH_TRY_ASSIGN(
      const Replacement replacement,
      registry.withdraw_replacement(old_id, key ? std::optional(key.mapped()) : std::nullopt,
                                    spare ? std::optional(spare.mapped()) : std::nullopt));
  FIELDMESH_TRY(withdraw_succession(state.ledger, replacement, registry.find_site(old_id)->role));
  std::vector<Site> sites = registry.get_sites();
  const SiteRegistry previous(state.sites, {});
  for (Site& site : sites) {
    if (const auto ids = state.revoked_ids_at_issue.find(old_id);
        site.id == old_id && ids != state.revoked_ids_at_issue.end())
      site.revoked_count_at_issue = to_revoked_count_at_issue(ids->second.size());
    // The only identity of such a controller names the pump that becomes a spare.
    const auto issued = state.issued_pump_ids.find(site.id);
    if (state.successor_controller_ids.contains(site.id) && site.pump_id == old_id &&
        (issued == state.issued_pump_ids.end() || issued->second == replacement.new_id) &&
        previous.find_site(site.id)->pump_id == replacement.new_id) {
      state.unreported_reassigned_ids.insert(site.id);
      site.former_pump_ids.push_back(replacement.new_id);
    }
  }
  replace_sites(state, sites);
  return replacement.new_id;
}

Result<> run_withdraw(const WithdrawOptions& options, Output& output) {
  FIELDMESH_TRY_ASSIGN(AuthorityStore store, options.authority.open_store());
  AuthorityState& state = store.get_state();
  FIELDMESH_TRY(options.authority.unlock_state(state));
  std::string text =
      "Withdrawn: no later order repeats these orders. Destroy them, because they stay valid.";
  for (const std::string& id_text : options.ids) {
    SiteRegistry registry(state.sites, state.ledger.get_revoked_ids());
    const DeviceSelector selector{id_text, DeviceSelector::Kind::kId};
    FIELDMESH_TRY_ASSIGN(const NodeId id, resolve_selector(registry, selector, true));
    if (const Site* const site = registry.find_site(id); site != nullptr && site->id != id) {
      FIELDMESH_TRY_ASSIGN(const NodeId new_id, withdraw_replacement(state, registry, id));
      text += fmt::format(
          "\nId {} has its site again, and id {} {}. Run `provision` for the new sites.json.", id,
          new_id, registry.find_site(new_id)->is_spare ? "is a spare" : "has its own");
      if (state.revoked_by_replacement.erase(id) == 0) {
        text += fmt::format(
            "\nId {} STAYS REVOKED, because another order may list it. If none of those was "
            "submitted either, repeat this command.",
            id);
        continue;
      }
    }
    FIELDMESH_TRY(state.ledger.withdraw_revocation(id));
    state.withdrawn_ids.insert(id);
    // A pump's count is only a lower bound, so it falls if it may include `id`.
    std::vector<Site> sites = state.sites;
    for (Site& site : sites) {
      if (site.id == id) site.is_retired = false;
      const auto ids = state.revoked_ids_at_issue.find(site.id);
      if (site.revoked_count_at_issue == 0 ||
          (ids != state.revoked_ids_at_issue.end() && !ids->second.contains(id)))
        continue;
      --site.revoked_count_at_issue;
      text += fmt::format("\nIf pump {} is not running yet, run `provision` for its new identity.",
                          site.id);
    }
    for (auto& [pump_id, ids] : state.revoked_ids_at_issue) ids.erase(id);
    replace_sites(state, sites);
  }
  if (!state.unreported_reassigned_ids.empty()) {
    text += fmt::format(
        "\nThe identities of these controllers may name another pump; run `fieldmesh move` for "
        "them, "
        "or install those of the next `provision`: {}",
        fmt::join(state.unreported_reassigned_ids, ", "));
  }
  FIELDMESH_TRY(SiteRegistry(state.sites, state.ledger.get_revoked_ids()).check_device_counts());
  // A pump that starts with such a list waits for an order that revokes the id.
  const std::filesystem::path list_path = options.authority.get_site_list_path(state);
  const bool writes_list = !state.is_restored && can_replace_site_list(list_path, state) &&
                           has_withdrawn_id(list_path, state);
  if (writes_list) prepare_site_list(state);
  FIELDMESH_TRY(store.save_state());
  if (writes_list) {
    FIELDMESH_TRY(add_context("the ids are withdrawn; run `provision` for the new sites.json",
                              save_site_records(list_path, state)));
    text += fmt::format("\nRemoved the revocations from {}. Copy it to every pump.",
                        list_path.lexically_normal().native());
  }
  print_state(output, text, state);
  return {};
}

void add_backup_options(CLI::App& command, BackupOptions& options) {
  command.add_option("file", options.backup_file, "The backup file")->required();
  options.authority.add_options(command);
}

void add_recover_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand(
      "recover", "Add to a restored backup the changes that were made after it");
  RecoverOptions& options = bind_action(command, run_recover);
  command.add_option("--sites", options.site_list_file, "The newest sites.json of the farm")
      ->type_name("FILE");
  command.add_option("--orders", options.order_list_file, "The output of `fieldmesh orders`")
      ->type_name("FILE");
  command.add_flag(
      "--assume-current", options.is_assumed_current,
      "Declare that an omitted or newer file would add nothing, as before any node runs");
  command.add_flag("-y,--yes", options.is_confirmed, "Do not ask for confirmation");
  options.authority.add_options(command);
}

}  // namespace

void add_authority_commands(CLI::App& parent) {
  CLI::App& group =
      *parent.add_subcommand("authority", "Create, back up and restore the offline root key");
  group.require_subcommand(1);

  CLI::App& init = *group.add_subcommand("init", "Create the root key of a new network");
  bind_action(init, run_init).add_options(init);
  CLI::App& status = *group.add_subcommand("status", "Show the root key, revocations and epoch");
  bind_action(status, run_authority_status).add_directory_option(status);
  CLI::App& change =
      *group.add_subcommand("change-passphrase", "Encrypt the root key under a new passphrase");
  PassphraseOptions& change_options = bind_action(change, run_change_passphrase);
  change_options.authority.add_options(change);
  change_options.new_source.add_option(change);
  CLI::App& backup = *group.add_subcommand("backup", "Copy the authority to a new file");
  add_backup_options(backup, bind_action(backup, run_backup));
  CLI::App& restore = *group.add_subcommand("restore", "Restore a backup into a new directory");
  add_backup_options(restore, bind_action(restore, run_restore));
  add_recover_command(group);
  CLI::App& withdraw =
      *group.add_subcommand("withdraw", "Forget a revocation whose order was never submitted");
  WithdrawOptions& withdraw_options = bind_action(withdraw, run_withdraw);
  withdraw.add_option("ids", withdraw_options.ids, "The revoked ids")->required();
  withdraw_options.authority.add_options(withdraw);

  add_duty_commands(group);

  // Every command that uses the root key is also available under this group.
  add_provisioning_commands(group);
  add_order_commands(group);
}

}  // namespace fieldmesh
