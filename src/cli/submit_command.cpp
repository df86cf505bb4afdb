#include <deque>
#include <iostream>

#include "cli/commands.h"
#include "cli/node_connection.h"
#include "core/epoch/order.h"
#include "host/credential.h"

namespace fieldmesh {
namespace {

/// More than any valid order, and small enough for one request line.
constexpr std::size_t kMaxSubmittedBytes = client::kMaxLineBytes / 3;
constexpr std::size_t kMaxListedIdCount = 20;

struct SubmitOptions {
  ConnectionOptions connection;
  std::string order;
};

std::string describe_revocations(std::span<const NodeId> ids) {
  if (ids.empty()) return "";
  const auto listed = ids.first(std::min(ids.size(), kMaxListedIdCount));
  return fmt::format(
      "Newly revoked: {}{}.\n", fmt::join(listed, ", "),
      listed.size() < ids.size() ? fmt::format(" and {} more", ids.size() - listed.size()) : "");
}

std::string describe_result(NodeId node, const client::SubmitResult& result) {
  const std::string state =
      fmt::format("epoch {} (revoked ids: {}, rotations: {})", to_underlying(result.epoch),
                  result.revoked_count, result.rotation_count);
  const std::string replicas =
      fmt::format("It is also {} by node {}.", result.is_applied ? "stored" : "covered",
                  fmt::join(result.stored_by, " and node "));
  if (result.is_applied) {
    return fmt::format("Node {} applied the order and is now at {}.\n{}{}", node, state,
                       describe_revocations(result.newly_revoked), replicas);
  }
  return fmt::format(
      "The order changed nothing: node {} already covers it at {}.\n{}\n"
      "Any ids in it are already revoked, and a later order may have replaced its moves and "
      "standbys.\n"
      "A copy of the authority may have taken a site's name for a replaced device, so check the "
      "ids.\n"
      "To force a new key, as after restoring the authority from a backup,\n"
      "run `fieldmesh rotate --count {}` and submit that order.",
      node, state, replicas, result.rotation_count + 1);
}

/// Submits `orders` and waits for replicas of the resulting state. Retries a refused order after
/// the others, which may compact the node's log.
Result<client::SubmitResult> submit_orders(NodeConnection& connection,
                                           const std::vector<ByteVector>& orders,
                                           std::chrono::seconds timeout) {
  bool is_applied = false;
  std::vector<NodeId> newly_revoked;
  std::optional<client::Timestamp> start_time;
  std::deque<ByteView> pending_orders(orders.begin(), orders.end());
  for (std::size_t refusal_count = 0;;) {
    const ByteView order = pending_orders.front();
    pending_orders.pop_front();
    auto result = connection.call_method<client::SubmitResult>(
        &client::NodeClient::submit_order, order, pending_orders.empty() ? timeout : 0s);
    if (!result) {
      if (result.error().kind != ErrorKind::kBadInput || ++refusal_count > pending_orders.size())
        return result;
      pending_orders.push_back(order);
      continue;
    }
    refusal_count = 0;
    is_applied |= result->is_applied;
    std::ranges::copy(result->newly_revoked, std::back_inserter(newly_revoked));
    if (!start_time) start_time = result->time;
    if (!pending_orders.empty()) continue;
    result->is_applied = is_applied;
    result->newly_revoked = std::move(newly_revoked);
    result->time = *start_time;
    return result;
  }
}

Result<> run_submit(const SubmitOptions& options, Output& output) {
  FIELDMESH_TRY_ASSIGN(const std::vector<ByteVector> orders, read_orders(options.order));
  for (const ByteVector& order : orders) {
    if (order.size() <= kMaxSubmittedBytes) continue;
    return make_input_error("the order has {} bytes, and the limit is {}", order.size(),
                            kMaxSubmittedBytes);
  }
  NodeConnection connection(options.connection);
  FIELDMESH_TRY_ASSIGN(const client::Greeting greeting, connection.connect_socket());
  // The node's answer must arrive before this program's own timeout.
  const std::chrono::seconds timeout =
      std::clamp(std::chrono::seconds{static_cast<int>(options.connection.timeout_s) - 1}, 1s,
                 client::kDefaultSubmitTimeout);
  auto result = submit_orders(connection, orders, timeout);
  if (!result) {
    if (orders.size() > 1) {
      result.error().message += fmt::format(
          "; the node may have stored others of the {} orders, and submitting them twice is safe",
          orders.size());
    } else {
      result.error().message += result.error().kind == ErrorKind::kBadInput
                                    ? "; the node refused it and stored nothing"
                                    : "; submitting an order twice is safe";
    }
    return tl::unexpected(result.error());
  }
  output.print_result(*result, describe_result(greeting.node, *result));
  const auto is_duty_order = [](const ByteVector& order) {
    const auto header = parse_order_header(order);
    return header && header->kind == OrderKind::kDuty;
  };
  if (result->is_applied && result->newly_revoked.empty() &&
      std::ranges::any_of(orders, is_duty_order)) {
    std::cerr << "WARNING: the order revokes nobody, because its ids were already revoked. If "
                 "another device has taken the site since, sign again with a current sites.json.\n";
  }
  return {};
}

}  // namespace

void add_submit_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("submit", "Hand a signed order to a running node");
  auto& options = bind_action(command, run_submit);
  command.add_option("order", options.order, "The order's text, its file, or - for standard input")
      ->required();
  add_connection_options(command, options.connection);
}

}  // namespace fieldmesh
