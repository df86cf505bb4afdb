#pragma once

#include "station/service/command_delay.h"
#include "station/service/site_index.h"

namespace fieldmesh::station {

/// Passes the commands of HTTP and MQTT clients to the node, at most once for each `id`.
/// Thread-safe.
class CommandExecutor {
 public:
  CommandExecutor(const PumpDirectory& directory, SiteListCache& sites)
      : directory_(directory), sites_(sites) {}

  /// `body` has the parameters other than `id`. Returns the node's response.
  Json execute_command(CommandChannel& channel, MessageKind kind, NodeId controller,
                       const std::optional<std::string>& id, client::Request& body);
  /// Passes `request` to the node, unless `controller` belongs to another pump. `channel` is null
  /// for a request that changes nothing.
  Json send_to_controller(NodeId controller, Json request, const CommandChannel* channel = nullptr);

  /// As a valve command, but `body` also has `block` or `all`.
  Json execute_group_command(CommandChannel& channel, const std::optional<std::string>& id,
                             client::Request& body);
  /// `request` is as for ValveClient::send_to_group().
  Json send_to_group(const std::optional<std::string>& block, Json request,
                     const CommandChannel* channel = nullptr);

 private:
  const PumpDirectory& directory_;
  SiteListCache& sites_;
  /// Keeps a close of all valves from being interleaved with the opens of an earlier block.
  std::mutex group_mutex_;
};

}  // namespace fieldmesh::station
