#include "cli/pump_query.h"

#include "host/text.h"

namespace fieldmesh {

void add_pump_query_options(CLI::App& command, PumpQueryOptions& options) {
  add_connection_options(command, options.connection);
  command
      .add_option("--sites", options.site_list_path,
                  "The farm's site list (default: sites.json beside the socket)")
      ->type_name("FILE");
}

Result<std::vector<Site>> start_pump_query(NodeConnection& connection,
                                           const PumpQueryOptions& options, bool needs_sites) {
  FIELDMESH_TRY_ASSIGN(const client::Greeting greeting, connection.connect_socket());
  if (greeting.role != Role::kPump)
    return make_input_error("node {} is a controller; ask any pump", greeting.node);
  auto sites =
      connection.load_sites(options.site_list_path.value_or(connection.get_site_list_path()));
  if (sites) return sites;
  const std::string message =
      fmt::format("{}; pass the farm's site list with --sites", sites.error().message);
  if (needs_sites || options.site_list_path) return make_input_error("{}", message);
  fmt::print(stderr, "Warning: {}\n", message);
  return std::vector<Site>{};
}

client::RequestSender make_request_sender(NodeConnection& connection) {
  return [&connection](const client::Json& request) {
    return connection.call_method<client::Json>(&client::NodeClient::send_request, request);
  };
}

std::string format_age(Duration age) {
  if (age < 2min) return fmt::format("{} s", std::max(age, Duration{}) / 1s);
  if (age < 2h) return fmt::format("{} min", age / 1min);
  return age < 48h ? fmt::format("{} h", age / 1h) : fmt::format("{} days", age / 24h);
}

}  // namespace fieldmesh
