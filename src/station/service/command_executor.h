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

 private:
  void check_controller(NodeId controller, NodeId pump_id);

  const PumpDirectory& directory_;
  SiteListCache& sites_;
};

}  // namespace fieldmesh::station
