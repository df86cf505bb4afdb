#include "authority/order_list.h"
#include "cli/commands.h"
#include "cli/node_connection.h"

namespace fieldmesh {
namespace {

Result<> run_order_list(const ConnectionOptions& options, Output& output) {
  NodeConnection connection(options);
  FIELDMESH_TRY(connection.connect_socket());
  std::vector<ByteVector> orders;
  const auto add_order = [&orders](const client::Json& item) {
    orders.push_back(decode_hex(item.at("order").get<std::string>()).value());
  };
  FIELDMESH_TRY(connection.call_method<client::Json>(&client::NodeClient::read_orders, add_order));
  const nlohmann::ordered_json list = encode_order_list(orders);
  output.print_result(list, list.dump(1));
  return {};
}

}  // namespace

void add_order_list_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "orders", "Print a running node's signed orders, for `fieldmesh authority recover`");
  add_connection_options(command, bind_action(command, run_order_list));
}

}  // namespace fieldmesh
