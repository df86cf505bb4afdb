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
                       daemon::Request& body);

 private:
  Json send_request_once(NodeId controller, const std::string& id, const Json& request);
  Json send_request(NodeId controller, Json request);
  void check_controller(NodeId controller, NodeId pump_id);

  const PumpDirectory& directory_;
  SiteListCache& sites_;
  /// Makes a concurrent retry wait for the response to the first attempt.
  std::mutex mutex_;
};

}  // namespace fieldmesh::station
