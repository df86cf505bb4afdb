#include "cli/duty_revocation.h"

#include <sys/stat.h>

#include <iostream>

#include "cli/order_report.h"
#include "cli/terminal.h"

namespace fieldmesh {
namespace {

/// Only the operator can tell whether the list is current.
std::string describe_site_list(const std::string& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) return "";
  return fmt::format(
      "{} was written or copied at {}. If a device has been replaced since, its site's name "
      "selects the former one.\n",
      path, format_time(CalendarTime{std::chrono::seconds{status.st_mtime}}));
}

}  // namespace

Result<> issue_duty_order(const DutyRevocation& options, DutyKeyFile file,
                          const SiteRegistry& registry, const NodeIdSet& ids, Output& output) {
  FIELDMESH_TRY(check_order_file(options.order_file));
  const DutyState& state = file.record.state;
  const NodeIdSet signed_ids(state.get_ids().begin(), state.get_ids().end());
  FIELDMESH_TRY(record_duty_revocation(file, ids));
  const std::size_t remaining_count = state.get_delegation().id_limit - state.get_ids().size();
  std::string preview = fmt::format("The order permanently revokes {} device(s):\n", ids.size());
  for (const NodeId id : ids) {
    const bool is_revoked = options.revoked_ids.contains(id) || signed_ids.contains(id);
    preview += fmt::format(
        "  {}{}\n",
        registry.get_sites().empty() ? fmt::format("controller {}", id) : name_device(registry, id),
        is_revoked ? " (already revoked)" : "");
  }
  if (!options.site_list_file.empty()) preview += describe_site_list(options.site_list_file);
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
