#pragma once

#include "station/service/pump_directory.h"
#include "station/service/service_error.h"
#include "station/service/site_index.h"

namespace fieldmesh::station {

/// Passes the commands of HTTP and MQTT clients to the node, at most once for each `id`.
/// Thread-safe.
class CommandExecutor {
 public:
  CommandExecutor(const PumpDirectory& directory, SiteListCache& sites)
      : directory_(directory), sites_(sites) {}

  /// `body` has the parameters other than `id`. Returns the node's response.
  Json execute_command(MessageKind kind, NodeId controller, const std::optional<std::string>& id,
                       client::Request& body);
  /// Passes `request` to the node, unless `controller` belongs to another pump.
  Json send_to_controller(NodeId controller, const Json& request);

  /// As a valve command, but `body` also has `block` or `all`.
  Json execute_group_command(const std::optional<std::string>& id, client::Request& body);
  /// `request` is as for ValveClient::send_to_group().
  Json send_to_group(const std::optional<std::string>& block, const Json& request);

 private:
  const PumpDirectory& directory_;
  SiteListCache& sites_;
  /// Keeps a close of all valves from being interleaved with the opens of an earlier block.
  std::mutex group_mutex_;
};

}  // namespace fieldmesh::station
