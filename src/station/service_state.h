#pragma once

#include "station/pump_directory.h"
#include "station/service_error.h"

namespace fieldmesh::station {

/// Random for each connection to the broker.
enum class ConnectionId : std::uint64_t {};

/// The cursors are as numbered during `boot`. Every earlier position is also true.
struct PublishPosition {
  client::BootId boot{};
  /// The broker has had time to write every message up to this one to its disk.
  InboxCursor cursor{};
  /// During `connection`, the broker held every message up to this one.
  InboxCursor acknowledged_cursor = cursor;
  ConnectionId connection{};
  /// During `connection`, the broker also held every valve change up to this serial.
  std::uint64_t acknowledged_change_serial = 0;
  /// It replaces `cursor` once the broker has run for a further `pending_delay`.
  InboxCursor pending_cursor{};
  std::chrono::seconds pending_delay{};

  bool operator==(const PublishPosition&) const = default;
};

/// A connection to service.db, the only database that the station writes. The file exists if the
/// pump has ever had an MQTT bridge.
class ServiceState {
 public:
  /// Creates the file if it does not exist. Needs no free disk space.
  explicit ServiceState(const PumpDirectory& directory);

  /// Returns the start of the inbox if no position has been saved.
  PublishPosition load_publish_position() const;
  /// The position is durable when this returns.
  void save_publish_position(const PublishPosition& position);
  /// Copies the database, in its schema version, to the empty file `path`.
  void copy_to(const std::filesystem::path& path) const;

 private:
  void write_publish_position(const PublishPosition& position);

  Database database_;
};

/// Returns the start of the inbox if service.db is damaged.
PublishPosition read_publish_position(const PumpDirectory& directory);
/// Saves `position`, even if service.db is damaged.
void replace_publish_position(const PumpDirectory& directory, const PublishPosition& position);
/// Keeps the schema version, so that the release of `source` can use `target`. The copy of an
/// unreadable file has no position, which only repeats readings.
void copy_service_state(const PumpDirectory& source, const PumpDirectory& target);

}  // namespace fieldmesh::station
