// What the commands that sign an order show before and after signing.
#pragma once

#include "authority/authority.h"
#include "authority/site_registry.h"
#include "cli/command.h"

namespace fieldmesh {

/// Lists the devices that revoking `ids` locks out, and warns about the controllers of a pump.
std::string format_revocation_preview(const SiteRegistry& registry, const OrderLedger& ledger,
                                      const NodeIdSet& ids);

[[nodiscard]] Result<> report_dry_run(Output& output, const std::string& preview,
                                      const nlohmann::ordered_json& json);

/// Prints `preview` to stderr, and asks the operator to confirm unless `is_confirmed` is set.
[[nodiscard]] Result<> confirm_revocation(const std::string& preview, bool is_confirmed);

/// Refuses an existing file, which may hold an order that was not yet submitted, and a missing
/// directory. An empty `order_file` is valid.
[[nodiscard]] Result<> check_order_file(const std::filesystem::path& order_file);

/// Prints the order as the only line on stdout, or adds it to `json`, and writes it to
/// `order_file` unless that is empty. `ledger` includes the order.
[[nodiscard]] Result<> emit_order(Output& output, const SignedOrder& order,
                                  const OrderLedger& ledger,
                                  const std::filesystem::path& order_file,
                                  nlohmann::ordered_json json);

}  // namespace fieldmesh
