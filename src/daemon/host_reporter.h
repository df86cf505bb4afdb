// Gives a pump's summary what only its host knows: the alarms of its station, its
// site list, and the ContactSnapshot of an earlier boot.
#pragma once

#include <filesystem>

#include "daemon/node_role.h"
#include "pump/pump_node.h"

namespace fieldmesh::daemon {

class HostReporter {
 public:
  HostReporter(PumpNode& node, const std::filesystem::path& data_directory,
               const FarmRecords& records);
  HostReporter(const HostReporter&) = delete;
  HostReporter& operator=(const HostReporter&) = delete;
  ~HostReporter();

  /// The method `report_alarms`. Throws RequestFailure if `request` is invalid.
  Json report_alarms(Request& request);
  void set_site_list(const FarmRecords& records);
  void update_status(std::optional<Bytes<4>> site_list_revision);
  /// Why contacts.json is outdated.
  const std::optional<std::string>& get_storage_error() const { return save_error_; }

 private:
  /// Does nothing if the file is current. After a failure it stays due.
  void save_snapshot();

  PumpNode& node_;
  std::filesystem::path snapshot_path_;
  std::uint64_t saved_revision_ = 0;
  Instant save_at_{};
  std::optional<std::string> save_error_;
  HostStatus status_;
  Instant alarms_expire_at_{};
};

}  // namespace fieldmesh::daemon
