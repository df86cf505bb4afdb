// What the commands that sign an order show before and after signing.
#pragma once

#include "authority/authority_store.h"
#include "cli/command.h"

namespace fieldmesh {

struct OrderPreview {
  /// Names every id and every assignment that the order will hold.
  std::string text;
  /// Includes the ids that compaction repeats.
  NodeIdSet listed_ids;
  /// The moves that end to make room.
  std::vector<NodeId> ended_move_ids;
  /// The order carries a pending delegation, which `text` describes.
  bool repeats_delegation = false;
  /// To be passed to Authority::sign_orders().
  OrderIntent intent;
};

inline constexpr std::string_view kIrrevocableNotice = "A submitted order cannot be withdrawn.";

void add_order_file_option(CLI::App& command, std::string& order_file);

/// Returns the role, the id and the site.
std::string name_device(const SiteRegistry& registry, NodeId id);
/// Returns the sentence that explains --void, after a space, or nothing for serial 0.
std::string describe_voiding(std::uint16_t void_serial);
/// Lists the first 20 of `ids`, and counts the others.
std::string format_id_summary(std::span<const NodeId> ids);
/// Returns one line for each pump.
std::string format_standbys(const SiteRegistry& registry, const StandbyMap& standbys);

/// Completes `intent` with what follows from `state` and `registry`, which has the sites after the
/// order. Fails if the order would exceed a limit.
[[nodiscard]] Result<OrderPreview> preview_order(const SiteRegistry& registry,
                                                 const AuthorityState& state,
                                                 const OrderIntent& intent);

[[nodiscard]] Result<> report_dry_run(Output& output, const std::string& preview,
                                      const nlohmann::ordered_json& json);

/// Prints `preview` and the date of `state` to stderr, and asks the operator to confirm unless
/// `is_confirmed` is set.
[[nodiscard]] Result<> confirm_order(const AuthorityState& state, const std::string& preview,
                                     bool is_confirmed);

/// Refuses an existing file, which may hold an order that was not yet submitted, and a missing
/// directory. An empty `order_file` is valid.
[[nodiscard]] Result<> check_order_file(const std::filesystem::path& order_file);

/// Prints `orders` as the only lines on stdout, or adds that text to `json`, and writes it to
/// `order_file` unless that is empty.
[[nodiscard]] Result<> print_orders(Output& output, std::span<const SignedOrder> orders,
                                    const std::filesystem::path& order_file,
                                    nlohmann::ordered_json json);
/// As print_orders(), with the state of `ledger`, which includes the orders.
[[nodiscard]] Result<> emit_orders(Output& output, std::span<const SignedOrder> orders,
                                   const OrderLedger& ledger,
                                   const std::filesystem::path& order_file,
                                   nlohmann::ordered_json json);

}  // namespace fieldmesh
