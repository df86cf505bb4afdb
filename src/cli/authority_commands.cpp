// fieldmesh authority init, status, backup, restore and withdraw.

#include <iostream>

#include "authority/device_selector.h"
#include "cli/authority_options.h"
#include "cli/commands.h"

namespace fieldmesh {
namespace {

struct BackupOptions {
  AuthorityOptions authority;
  std::string backup_file;
};

struct WithdrawOptions {
  AuthorityOptions authority;
  std::vector<std::string> ids;
};

void print_state(Output& output, std::string_view heading, const AuthorityState& state) {
  const OrderLedger& ledger = state.ledger;
  const std::string root_key = encode_hex(state.root_key);
  std::string moves;
  for (const auto& [id, pump] : ledger.get_assignments().table) {
    moves += fmt::format("\n  moved:          {} to pump {}", id, pump);
  }
  output.print_result(
      {{"root_key", root_key},
       {"site_count", state.sites.size()},
       {"revoked_ids", ledger.get_revoked_ids()},
       {"assignments", encode_assignments(ledger.get_assignments().table)},
       {"rotation_count", ledger.get_rotation_count()},
       {"epoch", ledger.get_epoch()}},
      fmt::format("{}\n"
                  "  root key:       {}\n"
                  "  sites:          {}\n"
                  "  revoked ids:    {}\n"
                  "  rotation count: {}\n"
                  "  epoch:          {}",
                  heading, root_key, state.sites.size(), ledger.get_revoked_ids().size(),
                  ledger.get_rotation_count(), to_underlying(ledger.get_epoch())) +
          moves);
}

Result<> run_init(const AuthorityOptions& options, Output& output) {
  FIELDMESH_TRY(AuthorityStore::check_unused(options.directory));
  FIELDMESH_TRY_ASSIGN(const auto passphrase, options.read_passphrase(PassphraseUse::kCreate));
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
  return {};
}

Result<> run_backup(const BackupOptions& options, Output& output) {
  FIELDMESH_TRY_ASSIGN(AuthorityStore store, options.authority.open_store());
  // Unlocking proves that the operator will be able to use the backup.
  FIELDMESH_TRY(options.authority.unlock_state(store.get_state()));
  FIELDMESH_TRY(create_authority_file(options.backup_file, store.get_state()));
  print_state(output, fmt::format("Wrote the backup {}", options.backup_file), store.get_state());
  return {};
}

Result<> run_restore(const BackupOptions& options, Output& output) {
  const std::string& directory = options.authority.directory;
  FIELDMESH_TRY(AuthorityStore::check_unused(directory));
  FIELDMESH_TRY_ASSIGN(AuthorityState state, load_authority_file(options.backup_file));
  FIELDMESH_TRY(options.authority.unlock_state(state));
  state.ledger.record_restore();
  FIELDMESH_TRY(AuthorityStore::create_directory(directory, state));
  print_state(output, fmt::format("Restored the authority to {}", directory), state);
  std::cerr
      << "If `fieldmesh status` shows a higher epoch on a node, orders were signed after this "
         "backup:\nrepeat those revocations, replacements and moves, and use `fieldmesh rotate "
         "--count N`.\n";
  return {};
}

Result<> run_withdraw(const WithdrawOptions& options, Output& output) {
  FIELDMESH_TRY_ASSIGN(AuthorityStore store, options.authority.open_store());
  AuthorityState& state = store.get_state();
  FIELDMESH_TRY(options.authority.unlock_state(state));
  const SiteRegistry registry(state.sites, state.ledger.get_revoked_ids());
  for (const std::string& text : options.ids) {
    const DeviceSelector selector{text, DeviceSelector::Kind::kId};
    FIELDMESH_TRY_ASSIGN(const NodeId id, resolve_selector(registry, selector, true));
    if (const Site* const site = registry.find_site(id); site != nullptr && site->id != id) {
      return make_input_error(
          "id {} was replaced by id {}, so it stays revoked; give the device a new id", id,
          site->id);
    }
    FIELDMESH_TRY(state.ledger.withdraw_revocation(id));
  }
  FIELDMESH_TRY(store.save_state());
  print_state(output,
              "No later order will list these ids. Destroy the orders that do: they stay valid.",
              state);
  return {};
}

void add_backup_options(CLI::App& command, BackupOptions& options) {
  command.add_option("file", options.backup_file, "The backup file")->required();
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
  CLI::App& backup = *group.add_subcommand("backup", "Copy the authority to a new file");
  add_backup_options(backup, bind_action(backup, run_backup));
  CLI::App& restore = *group.add_subcommand("restore", "Restore a backup into a new directory");
  add_backup_options(restore, bind_action(restore, run_restore));
  CLI::App& withdraw =
      *group.add_subcommand("withdraw", "Forget a revocation whose order was never submitted");
  WithdrawOptions& withdraw_options = bind_action(withdraw, run_withdraw);
  withdraw.add_option("ids", withdraw_options.ids, "The revoked ids")->required();
  withdraw_options.authority.add_options(withdraw);

  // Every command that uses the root key is also available under this group.
  add_provisioning_commands(group);
  add_order_commands(group);
}

}  // namespace fieldmesh
