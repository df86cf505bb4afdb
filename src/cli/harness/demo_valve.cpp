#include "cli/harness/demo_valve.h"

namespace fieldmesh {

using client::Json;
using client::NodeClient;

DemoValve::DemoValve(const cluster::MeshDirectory& directory, NodeId pump_id, NodeId controller_id,
                     std::chrono::seconds duration)
    : pump_({.socket_path = directory.get_socket_path(pump_id)}),
      controller_({.socket_path = directory.get_socket_path(controller_id)}),
      controller_id_(controller_id),
      duration_(duration) {}

Result<std::string> DemoValve::poll_change() {
  if (!std::exchange(is_command_sent_, true)) return send_command();
  const Json request{{"method", "valve_state"}};
  FIELDMESH_TRY_ASSIGN(const Json state,
                       controller_.call_method<Json>(&NodeClient::send_request, request));
  const bool was_open = std::exchange(is_open_, state.at("open").get<bool>());
  if (is_open_ == was_open) return "";
  return fmt::format("VALVE of controller {} {}", controller_id_,
                     is_open_ ? "is open" : "has closed by itself");
}

Result<std::string> DemoValve::send_command() {
  FIELDMESH_TRY(pump_.connect_socket());
  FIELDMESH_TRY(controller_.connect_socket());
  const Json query{{"method", "version_token"}};
  FIELDMESH_TRY_ASSIGN(const Json token, pump_.call_method<Json>(&NodeClient::send_request, query));
  const Json request{{"method", "valve_open"},
                     {"controller", controller_id_},
                     {"duration_s", duration_.count()},
                     {"if_version", token.at("version_token")}};
  FIELDMESH_TRY(pump_.call_method<Json>(&NodeClient::send_request, request));
  return fmt::format("VALVE command from the pump: open at controller {} for {} s", controller_id_,
                     duration_.count());
}

}  // namespace fieldmesh
