// fieldmesh authority delegate, take-over and cancel-duty-key.

#include <iostream>

#include "authority/duty_key_file.h"
#include "authority/order_list.h"
#include "authority/site_records.h"
#include "cli/authority_options.h"
#include "cli/commands.h"
#include "cli/order_report.h"

namespace fieldmesh {
namespace {

struct DutyOptions {
  AuthorityOptions authority;
  std::string order_list_file;
  std::string order_file;
  std::uint16_t void_serial = 0;
  bool is_confirmed = false;
};

struct DelegateOptions : DutyOptions {
  std::string key_file;
  std::uint32_t id_limit = 0;
  PassphraseSource duty_passphrase = make_duty_passphrase_source();
};

/// The orders of one command, of which the first may take over the duty key's ids.
struct Signing {
  OrderLedger ledger;
  std::vector<SignedOrder> orders;
  NodeIdSet taken_ids;
  std::vector<NodeId> ended_move_ids;
};

/// Adds the duty orders of `--orders` to `state`.
Result<NodeRecords> read_node_records(const DutyOptions& options, AuthorityState& state) {
  if (options.order_list_file.empty()) return {};
  FIELDMESH_TRY_ASSIGN(NodeRecords node, adopt_duty_orders(options.order_list_file, state));
  if (!node.unverified_duty_ids.empty()) {
    std::cerr << fmt::format(
        "WARNING: a duty key that is now void has revoked ids {} at that node. Check them, and run "
        "`fieldmesh revoke` for them.\n",
        fmt::join(node.unverified_duty_ids, ", "));
  }
  return node;
}

/// Returns the ids of duty keys for which `ledger` or `node` lacks an order of the root.
NodeIdSet list_pending_ids(const NodeRecords& node, const OrderLedger& ledger) {
  NodeIdSet ids = node.duty_ids;
  for (const auto& [serial, duty] : ledger.get_duty().get_records())
    ids.insert(duty.state.get_ids().begin(), duty.state.get_ids().end());
  std::erase_if(ids, [&](NodeId id) {
    return ledger.get_revoked_ids().contains(id) &&
           (node.revoked_ids.contains(id) || !node.duty_ids.contains(id));
  });
  return ids;
}

/// Adds the duty orders of `--orders` to `state`, and returns the ids that the root must revoke.
Result<NodeIdSet> adopt_duty_ids(const DutyOptions& options, AuthorityState& state) {
  FIELDMESH_TRY_ASSIGN(const NodeRecords node, read_node_records(options, state));
  return list_pending_ids(node, state.ledger);
}

/// Asks to confirm the revocations of `intent`, and signs it. `action` describes the effect on the
/// duty key, unless a repeated delegation decides that.
Result<Signing> sign_duty_intent(const DutyOptions& options, AuthorityState& state,
                                 OrderIntent intent, const std::string& action) {
  intent.has_implicit_ids = options.order_list_file.empty();
  FIELDMESH_TRY(check_order_file(options.order_file));
  const SiteRegistry registry(state.sites, state.ledger.get_revoked_ids());
  FIELDMESH_TRY_ASSIGN(OrderPreview preview, preview_order(registry, state, intent));
  if (!preview.repeats_delegation) {
    if (!preview.text.empty()) preview.text += '\n';
    preview.text += action + describe_voiding(options.void_serial);
  }
  FIELDMESH_TRY(confirm_order(state, preview.text, options.is_confirmed));
  FIELDMESH_TRY_ASSIGN(Authority authority, options.authority.unlock_state(state));
  FIELDMESH_TRY_ASSIGN(std::vector<SignedOrder> orders, authority.sign_orders(preview.intent));
  record_listed_ids(state, preview.listed_ids);
  return Signing{authority.get_ledger(), std::move(orders), intent.revoked_ids,
                 std::move(preview.ended_move_ids)};
}

/// Saves and prints `signing`, and adds its revocations to the site list.
Result<> finish_signing(const DutyOptions& options, AuthorityStore& store, const Signing& signing,
                        Output& output) {
  AuthorityState& state = store.get_state();
  state.ledger = signing.ledger;
  const std::filesystem::path list_path = options.authority.get_site_list_path(state);
  const bool writes_list =
      !signing.taken_ids.empty() && !state.is_restored && can_replace_site_list(list_path, state);
  if (writes_list) prepare_site_list(state);
  FIELDMESH_TRY(store.save_state());
  nlohmann::ordered_json json{{"revoked_ids", signing.taken_ids},
                              {"duty_key_serial", state.ledger.get_duty().get_serial()}};
  if (!signing.ended_move_ids.empty()) json["ended_move_ids"] = signing.ended_move_ids;
  FIELDMESH_TRY(emit_orders(output, signing.orders, state.ledger, options.order_file, json));
  if (signing.taken_ids.empty()) return {};
  if (!writes_list) {
    std::cerr << "Run `fieldmesh provision` for a sites.json with these revocations, and copy it "
                 "to every pump.\n";
    return {};
  }
  FIELDMESH_TRY(save_site_records(list_path, state));
  std::cerr << fmt::format("Added the revocations to {}. Copy it to every pump.\n",
                           list_path.lexically_normal().native());
  return {};
}

Result<> run_delegate(const DelegateOptions& options, Output& output) {
  FIELDMESH_TRY(check_order_file(options.key_file));
  if (std::filesystem::absolute(options.key_file).lexically_normal() ==
      std::filesystem::absolute(options.order_file.empty() ? "/" : options.order_file)
          .lexically_normal())
    return make_input_error("--output must differ from the key file {}", options.key_file);
  FIELDMESH_TRY_ASSIGN(AuthorityStore store, options.authority.open_current_store());
  AuthorityState& state = store.get_state();
  NodeIdSet pump_ids;
  NodeId last_id = kNoNode;
  for (const Site& site : state.sites) {
    if (site.role == Role::kController) last_id = std::max(last_id, site.id);
    if (site.role != Role::kPump) continue;
    pump_ids.insert(site.id);
    // Its revocation may not have been submitted.
    pump_ids.insert(site.replaced_ids.begin(), site.replaced_ids.end());
  }
  if (last_id == kNoNode) return make_input_error("the authority has provisioned no controller");
  FIELDMESH_TRY_ASSIGN(const NodeIdSet ids, adopt_duty_ids(options, state));
  SystemEntropy entropy;
  const auto secret = entropy.generate_array<DutySecret>();
  const DelegationRequest request{
      DutyKey(secret, state.root_key).make_delegation(options.id_limit, last_id), pump_ids,
      options.void_serial};
  FIELDMESH_TRY_ASSIGN(
      const Signing signing,
      sign_duty_intent(
          options, state, {.revoked_ids = ids, .delegation = request},
          fmt::format("The new duty key can revoke {} controller(s) with ids up to {}, "
                      "and no pump. It replaces any earlier duty key.",
                      options.id_limit, last_id)));
  FIELDMESH_TRY_ASSIGN(const std::string passphrase,
                       options.duty_passphrase.read_passphrase(PassphraseUse::kCreate));

  DutyKeyFile file{.root_key = state.root_key, .record = signing.ledger.get_duty().get_newest()};
  FIELDMESH_TRY_ASSIGN(file.sealed_secret, seal_duty_secret(secret, passphrase, entropy));
  FIELDMESH_TRY(save_duty_key_file(options.key_file, file, /*may_overwrite=*/false));
  FIELDMESH_TRY(finish_signing(options, store, signing, output));
  if (!output.is_json()) {
    std::cerr << fmt::format("Wrote the duty key to {}. It works once the order is submitted.\n",
                             options.key_file);
  }
  return {};
}

Result<> run_take_over(const DutyOptions& options, Output& output) {
  FIELDMESH_TRY_ASSIGN(AuthorityStore store, options.authority.open_store());
  FIELDMESH_TRY_ASSIGN(const NodeRecords node, read_node_records(options, store.get_state()));
  NodeIdSet ids = list_pending_ids(node, store.get_state().ledger);
  // The root's order for these may have named a final key without the duty orders.
  if (ids.empty()) ids = node.duty_ids;
  if (ids.empty()) {
    return make_input_error("{} has no order of a duty key{}", options.order_list_file,
                            node.unverified_duty_ids.empty() ? "" : " that is not void");
  }
  // Nodes pass on only an order that changes their state.
  const OrderLedger& ledger = store.get_state().ledger;
  OrderIntent intent{.revoked_ids = ids};
  if (std::ranges::includes(ledger.get_revoked_ids(), ids)) {
    intent.rotation_count = ledger.get_rotation_count() + 1;
  }
  FIELDMESH_TRY_ASSIGN(const Signing signing,
                       sign_duty_intent(options, store.get_state(), intent,
                                        "The duty key keeps what remains of its limit."));
  return finish_signing(options, store, signing, output);
}

Result<> run_cancel(const DutyOptions& options, Output& output) {
  FIELDMESH_TRY_ASSIGN(AuthorityStore store, options.authority.open_store());
  AuthorityState& state = store.get_state();
  FIELDMESH_TRY_ASSIGN(const NodeIdSet ids, adopt_duty_ids(options, state));
  if (state.ledger.get_duty().get_serial() == 0) {
    return make_input_error(
        "this authority knows of no duty key; if another copy has issued one, pass --orders");
  }
  const OrderIntent intent{.revoked_ids = ids,
                           .delegation = {{.void_serial = options.void_serial}}};
  FIELDMESH_TRY_ASSIGN(const Signing signing,
                       sign_duty_intent(options, state, intent, "The order cancels the duty key."));
  return finish_signing(options, store, signing, output);
}

/// Returns the option --orders.
CLI::Option* add_duty_options(CLI::App& command, DutyOptions& options) {
  command.add_flag("-y,--yes", options.is_confirmed, "Do not ask for confirmation");
  add_order_file_option(command, options.order_file);
  options.authority.add_options(command);
  return command
      .add_option("--orders", options.order_list_file,
                  "The output of `fieldmesh orders`, if a duty key has been used")
      ->type_name("FILE");
}

void add_void_option(CLI::App& command, DutyOptions& options) {
  command
      .add_option("--void", options.void_serial,
                  "End the duty keys up to this serial for good, with any of their orders that "
                  "the root has not taken over")
      ->type_name("SERIAL")
      ->transform(strip_leading_zeros)
      ->check(CLI::Range(1, int{UINT16_MAX}));
}

}  // namespace

void add_duty_commands(CLI::App& group) {
  CLI::App& delegate = *group.add_subcommand(
      "delegate", "Issue a duty key, which can revoke a few controllers without the root key");
  DelegateOptions& options = bind_action(delegate, run_delegate);
  delegate.add_option("file", options.key_file, "The new file for the duty key")->required();
  delegate.add_option("--limit", options.id_limit, "The most controllers that it can revoke")
      ->required()
      ->transform(strip_leading_zeros)
      ->check(CLI::Range(std::size_t{1}, kMaxDutyIdCount));
  options.duty_passphrase.add_option(delegate);
  add_duty_options(delegate, options);
  add_void_option(delegate, options);

  CLI::App& take_over = *group.add_subcommand(
      "take-over", "Record what the duty key has revoked, and sign it with the root key");
  add_duty_options(take_over, bind_action(take_over, run_take_over))->required();
  CLI::App& cancel = *group.add_subcommand(
      "cancel-duty-key", "Sign an order that ends the duty key; its revocations stay");
  DutyOptions& cancel_options = bind_action(cancel, run_cancel);
  add_duty_options(cancel, cancel_options);
  add_void_option(cancel, cancel_options);
}

}  // namespace fieldmesh
