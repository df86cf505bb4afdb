// A command of an HTTP or MQTT client, after its validation.
#pragma once

#include "client/valve_client.h"
#include "station/service_error.h"
#include "station/token_holder.h"

namespace fieldmesh::station {

struct StationCommand {
  /// Empty for a group.
  std::optional<NodeId> controller;
  /// Groups only.
  client::ValveGroup block;
  /// The node's method and its parameters.
  Json request;
  TokenHolder holder;

  bool is_group() const { return !controller; }
  /// Such a command runs ahead of the groups that precede it, and of the commands that wait for
  /// them. The node then refuses an earlier open of its valve.
  bool is_single_close() const { return controller && request.at("method") == "valve_close"; }
};

/// `body` has the parameters other than `id`. Without `controller`, it must have `block` or `all`.
/// Throws on bad input.
StationCommand parse_command(MessageKind kind, std::optional<NodeId> controller,
                             const std::optional<std::string>& id, client::Request& body);

}  // namespace fieldmesh::station
