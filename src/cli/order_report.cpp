#include "cli/order_report.h"

#include <iostream>

#include "cli/terminal.h"
#include "host/credential.h"
#include "host/file.h"

namespace fieldmesh {
namespace {

std::string describe_device(const SiteRegistry& registry, NodeId id) {
  const Site* const site = registry.find_site(id);
  if (site == nullptr) return fmt::format("id {}, not provisioned by this authority", id);
  std::string text = fmt::format("{} {}", get_role_name(site->role), id);
  if (!site->name.empty()) text += fmt::format(" at site {:?}", site->name);
  if (site->role == Role::kController) return text + fmt::format(", pump {}", site->pump_id);
  return text + fmt::format(", WARNING: {} controller(s) depend on this pump",
                            std::ranges::count(registry.get_sites(), id, &Site::pump_id));
}

}  // namespace

std::string format_revocation_preview(const SiteRegistry& registry, const OrderLedger& ledger,
                                      const NodeIdSet& ids) {
  std::string text = fmt::format("The order permanently revokes {} device(s):", ids.size());
  for (const NodeId id : ids) {
    text += fmt::format("\n  {}{}", describe_device(registry, id),
                        ledger.get_revoked_ids().contains(id) ? " (already revoked)" : "");
  }
  return text;
}

Result<> report_dry_run(Output& output, const std::string& preview,
                        const nlohmann::ordered_json& json) {
  output.print_result(json, preview + "\nDry run: nothing was signed.");
  return {};
}

Result<> confirm_revocation(const std::string& preview, bool is_confirmed) {
  std::cerr << preview << '\n';
  if (is_confirmed) return {};
  return request_confirmation("This cannot be undone.");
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

Result<> emit_order(Output& output, const SignedOrder& order, const OrderLedger& ledger,
                    const std::filesystem::path& order_file, nlohmann::ordered_json json) {
  const std::string line = format_credential(CredentialKind::kOrder, order.bytes);
  json["order"] = line;
  json["listed_ids"] = order.ids;
  json["rotation_count"] = order.rotation_count;
  json["epoch"] = ledger.get_epoch();
  if (!output.is_json()) {
    std::cerr << fmt::format(
        "Signed the order for epoch {}. It takes effect with `fieldmesh submit` on any node.\n",
        to_underlying(ledger.get_epoch()));
  }
  output.print_result(json, line);
  if (order_file.empty()) return {};
  return write_file_atomically(order_file, line + '\n', {.overwrite = false});
}

}  // namespace fieldmesh
