#include "authority/order_list.h"
#include "cli/commands.h"
#include "cli/node_connection.h"
#include "client/lockout.h"

namespace fieldmesh {
namespace {

Result<> run_order_list(const ConnectionOptions& options, Output& output) {
  NodeConnection connection(options);
  FIELDMESH_TRY_ASSIGN(const client::Greeting greeting, connection.connect_socket());
  NodeIdSet heard_ids{greeting.node};
  if (greeting.role == Role::kPump) {
    const auto send_request = [&connection](const client::Json& request) {
      return connection.call_method<client::Json>(&client::NodeClient::send_request, request);
    };
    FIELDMESH_TRY_ASSIGN(heard_ids, client::list_heard_ids(send_request));
  }
  std::vector<ByteVector> orders;
  const auto add_order = [&orders](const client::Json& item) {
    orders.push_back(decode_hex(item.at("order").get<std::string>()).value());
  };
  FIELDMESH_TRY(connection.call_method<client::Json>(&client::NodeClient::read_orders, add_order));
  const nlohmann::ordered_json list = encode_order_list(orders, heard_ids);
  output.print_result(list, list.dump(1));
  return {};
}

}  // namespace

void add_order_list_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "orders", "Print a running node's signed orders, for the authority's --orders");
  add_connection_options(command, bind_action(command, run_order_list));
}

}  // namespace fieldmesh
