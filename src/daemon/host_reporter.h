// Gives a pump's summary what only its host knows: the alarms of its station, the revision of its
// site list, and the ContactSnapshot of an earlier boot.
#pragma once

#include <filesystem>

#include "daemon/node_role.h"
#include "pump/pump_node.h"

namespace fieldmesh::daemon {

class HostReporter {
 public:
  HostReporter(PumpNode& node, const std::filesystem::path& data_directory);

  /// The method `report_alarms`. Throws RequestFailure if `request` is invalid.
  Json report_alarms(Request& request);
  void update_status(std::optional<Bytes<4>> site_list_revision);

 private:
  PumpNode& node_;
  std::filesystem::path snapshot_path_;
  /// The fields that tell the saved snapshot from a later one.
  std::tuple<StateDigest, WallTime, std::map<NodeId, WallTime>> saved_fields_;
  HostStatus status_;
  Instant alarms_expire_at_{};
};

}  // namespace fieldmesh::daemon
