// Gives a pump's summary what only its host knows: the alarms of its station, the revision of its
// site list, and when an earlier boot stored the present state.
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
  std::filesystem::path state_time_path_;
  std::optional<WallTime> saved_state_time_;
  HostStatus status_;
  Instant alarms_expire_at_{};
};

}  // namespace fieldmesh::daemon
