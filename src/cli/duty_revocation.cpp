#include "cli/duty_revocation.h"

#include <iostream>

#include "cli/order_report.h"
#include "cli/terminal.h"

namespace fieldmesh {

Result<> issue_duty_order(const DutyRevocation& options, DutyKeyFile file,
                          const SiteRegistry& registry, const NodeIdSet& ids, Output& output) {
  FIELDMESH_TRY(check_order_file(options.order_file));
  FIELDMESH_TRY(record_duty_revocation(file, ids));
  const DutyState& state = file.record.state;
  const std::size_t remaining_count = state.get_delegation().id_limit - state.get_ids().size();
  std::string preview = fmt::format("The order permanently revokes {} device(s):\n", ids.size());
  for (const NodeId id : ids) {
    preview += registry.get_sites().empty() ? fmt::format("  controller {}\n", id)
                                            : fmt::format("  {}\n", name_device(registry, id));
  }
  preview += fmt::format("The duty key can then revoke {} more.", remaining_count);
  const nlohmann::ordered_json json{{"dry_run", options.is_dry_run},
                                    {"revoked_ids", ids},
                                    {"listed_ids", ids},
                                    {"remaining_id_count", remaining_count}};
  if (options.is_dry_run) return report_dry_run(output, preview, json);
  std::cerr << preview << '\n';
  if (!options.is_confirmed) FIELDMESH_TRY(request_confirmation(kIrrevocableNotice));

  FIELDMESH_TRY_ASSIGN(const std::string passphrase,
                       options.passphrase_source.read_passphrase(PassphraseUse::kUnlock));
  FIELDMESH_TRY_ASSIGN(const DutyKey key, unlock_duty_key(file, passphrase));
  const SignedOrder order = key.sign_revocation(state.get_serial(), ids, file.order_count);
  // Nodes enforce the limit, so a read-only file must not delay a revocation.
  if (const Result<> saved = save_duty_key_file(options.key_file, file, /*may_overwrite=*/true);
      !saved) {
    std::cerr << fmt::format("WARNING: {}. The key's next order will spread more slowly.\n",
                             saved.error().message);
  }
  if (!output.is_json())
    std::cerr << "Signed the order. It takes effect with `fieldmesh submit` on any node.\n";
  return print_orders(output, {&order, 1}, options.order_file, json);
}

}  // namespace fieldmesh
