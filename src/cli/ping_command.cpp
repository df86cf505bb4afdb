#include "cli/commands.h"
#include "cli/node_connection.h"

namespace fieldmesh {
namespace {

struct PingOptions {
  ConnectionOptions connection;
  SelectorOptions controller;
  std::int64_t wait_s = client::kDefaultPingTimeout.count();
};

std::string describe_ping_result(const client::Json& result) {
  const auto get_number = [&result](const char* name) {
    return result.at(name).get<std::int64_t>();
  };
  std::string text = fmt::format("Controller {} answered in {} ms\n", get_number("controller"),
                                 get_number("round_trip_ms"));
  if (!result.at("next_hop").is_null()) {
    text += fmt::format("Route      via {} at {} dB, {:.1f} expected transmissions\n",
                        get_number("next_hop"), get_number("snr_db"),
                        result.at("route_cost").get<double>());
  }
  text +=
      fmt::format("Outbox     {} unacknowledged, {}% full\nRestarts   {}\nSoftware   {}",
                  get_number("outbox_count"), get_number("outbox_percent"),
                  get_number("restart_count"), result.at("software_version").get<std::string>());
  for (const client::Json& neighbor : result.at("neighbors")) {
    text += fmt::format("\nNeighbour  {} at {} dB, {:.1f} expected transmissions",
                        neighbor.at("id").get<int>(), neighbor.at("snr_db").get<int>(),
                        neighbor.at("link_cost").get<double>());
  }
  return text;
}

Result<> run_ping(const PingOptions& options, Output& output) {
  NodeConnection connection(options.connection);
  FIELDMESH_TRY(connection.connect_socket());
  FIELDMESH_TRY_ASSIGN(const auto controller, connection.find_device(options.controller));
  connection.warn_about_quarantine();
  const client::Json request{
      {"method", "ping"}, {"controller", *controller}, {"timeout_s", options.wait_s}};
  FIELDMESH_TRY_ASSIGN(const auto result, connection.call_method<client::Json>(
                                              &client::NodeClient::send_request, request));
  output.print_result(result, describe_ping_result(result));
  return {};
}

}  // namespace

void add_ping_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "ping", "Ask a controller, from its pump, for its route and neighbours");
  auto& options = bind_action(command, run_ping);
  add_selector_options(command, "controller", options.controller,
                       "The controller's id or site name")
      ->required();
  command.add_option("--wait", options.wait_s, "How long the pump repeats the ping")
      ->transform(strip_leading_zeros)
      ->type_name("SECONDS")
      ->capture_default_str();
  add_connection_options(command, options.connection);
}

}  // namespace fieldmesh
