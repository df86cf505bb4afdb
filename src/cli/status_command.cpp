#include "cli/commands.h"
#include "cli/node_connection.h"
#include "client/lockout.h"
#include "host/text.h"

namespace fieldmesh {
namespace {

std::string describe_duty_key(const client::DutyKeyStatus& key) {
  if (key.is_closed) return "closed: it has signed past its limit, or two share a serial";
  if (key.id_limit == 0) return fmt::format("cancelled by serial {}", key.serial);
  return fmt::format("serial {}, has revoked {} of {}", key.serial, key.used_count, key.id_limit);
}

std::string describe_status(const client::Status& status) {
  std::vector<std::string> lines;
  const auto add_line = [&lines](std::string_view label, const auto& value) {
    lines.push_back(fmt::format("{:<14}{}", label, value));
  };
  add_line("Node", fmt::format("{} ({})", status.node, get_role_name(status.role)));
  if (status.pump) add_line("Pump", *status.pump);
  add_line("Uptime", fmt::format("{:.0f} s", status.uptime_s));
  add_line("Epoch", to_underlying(status.epoch));
  add_line("Key id", status.key_id ? encode_hex(*status.key_id) : "none");
  if (status.key_id && status.epoch != Epoch{0})
    add_line("Final key", status.is_key_final ? "yes" : "no");
  if (status.key_suspect != kNoNode) {
    add_line("Warning",
             fmt::format("device {} keeps offering other network keys", status.key_suspect));
  }
  for (const client::RouteSuspect& suspect : status.route_suspects) {
    add_line("Warning", fmt::format("device {} drops packets, according to {}", suspect.node,
                                    fmt::join(suspect.reporters, ", ")));
  }
  add_line("Revoked ids", status.revoked_count);
  if (const auto& key = status.duty_key) {
    add_line("Duty key", describe_duty_key(*key));
    const std::string ids =
        key->unproven_ids.empty() ? "" : fmt::format("ids {}", fmt::join(key->unproven_ids, ", "));
    if (const auto warning = client::describe_unproven_revocations(key->closed_serial, ids))
      add_line("Warning", *warning);
  }
  if (status.are_revocations_unconfirmed) {
    add_line("Witnesses", fmt::format("{} of {}; revocations unconfirmed", status.witness_count,
                                      status.required_witness_count));
  }
  add_line("Rotations", status.rotation_count);
  add_line("Neighbours", fmt::format("{}{}", status.neighbor_count,
                                     status.is_reconciled ? "" : " (not yet reconciled)"));
  if (status.routes.empty() && status.pump) add_line("Route", "none");
  for (const client::Route& route : status.routes) {
    add_line("Route", fmt::format("to pump {} via {}, {:.1f} expected transmissions", route.pump,
                                  route.next_hop, route.expected_transmissions));
  }
  add_line("Outbox", fmt::format("{} unacknowledged", status.queued_message_count));
  add_line("Inbox", fmt::format("{} received", to_underlying(status.last_inbox_cursor)));
  for (const auto& [reason, count] : status.drop_counts) {
    if (count > 0) add_line("Dropped", fmt::format("{} {}", count, reason));
  }
  if (status.storage_error) add_line("Storage error", *status.storage_error);
  if (status.is_missing_orders) add_line("Warning", client::kMissingOrdersNotice);
  if (status.is_quarantined) add_line("Warning", client::kQuarantineNotice);
  return fmt::format("{}", fmt::join(lines, "\n"));
}

Result<> run_status(const ConnectionOptions& options, Output& output) {
  NodeConnection connection(options);
  FIELDMESH_TRY(connection.connect_socket());
  FIELDMESH_TRY_ASSIGN(const auto status,
                       connection.call_method<client::Status>(&client::NodeClient::get_status));
  output.print_result(status, describe_status(status));
  return {};
}

}  // namespace

void add_status_command(CLI::App& parent) {
  CLI::App& command =
      *parent.add_subcommand("status", "Show a running node's epoch, routes and queues");
  add_connection_options(command, bind_action(command, run_status));
}

}  // namespace fieldmesh
