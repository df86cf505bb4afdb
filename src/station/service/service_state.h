#pragma once

#include "station/service/pump_directory.h"
#include "station/service/service_error.h"

namespace fieldmesh::station {

/// The broker has acknowledged every message up to `cursor`, as numbered during `boot`.
struct PublishPosition {
  client::BootId boot{};
  InboxCursor cursor{};
};

/// A connection to service.db, the only database that the station writes. Each change is durable
/// when its method returns.
class ServiceState {
 public:
  /// Creates the file if it does not exist.
  explicit ServiceState(const PumpDirectory& directory);

  std::optional<PublishPosition> load_publish_position() const;
  void save_publish_position(const PublishPosition& position);

 private:
  Database database_;
};

}  // namespace fieldmesh::station
