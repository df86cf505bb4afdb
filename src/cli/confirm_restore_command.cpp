#include "cli/commands.h"
#include "cli/node_connection.h"
#include "host/text.h"

namespace fieldmesh {
namespace {

Result<> run_confirm_restore(const ConnectionOptions& options, Output& output) {
  NodeConnection connection(options);
  FIELDMESH_TRY_ASSIGN(const client::Greeting greeting, connection.connect_socket());
  const client::Json request{{"method", "confirm_restore"}};
  FIELDMESH_TRY_ASSIGN(const auto result, connection.call_method<client::Json>(
                                              &client::NodeClient::send_request, request));
  output.print_result(result, fmt::format("Pump {} exchanges readings and commands at epoch {}.",
                                          greeting.node, result.at("epoch").dump()));
  return {};
}

}  // namespace

void add_confirm_restore_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "confirm-restore", "Declare that a new or restored pump has every order, and end its wait");
  add_connection_options(command, bind_action(command, run_confirm_restore));
}

}  // namespace fieldmesh
