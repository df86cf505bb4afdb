// The table `controllers`. From schema 7 on, each `state` ends with a trailer: the controller's id
// (3 bytes), the cursor of its last message (8), and the CRC-32 of all earlier bytes (4).
#pragma once

#include "pump/pump_store.h"
#include "pump_store/database.h"

namespace fieldmesh {

/// Omits the damaged rows, and reports them through Database::find_damage(). Throws
/// CorruptDatabaseError if a damaged page leaves no row.
std::vector<ControllerRow> load_controller_rows(const Database& database);
/// Throws CorruptDatabaseError if the row is damaged.
std::optional<ControllerRow> find_controller_row(const Database& database, NodeId id);
/// Returns 0 if the cursor is unknown. Throws as above.
InboxCursor find_last_source_cursor(const Database& database, NodeId source);

/// The last cursor of each source, while a transaction appends messages and replaces rows.
class ControllerRowWriter {
 public:
  /// Throws CorruptDatabaseError if a stored row that `batch` replaces is damaged or has vanished.
  /// Its successor would lack the position up to which the controller's messages are stored.
  ControllerRowWriter(Database& database, const PumpBatch& batch);

  /// Returns the cursor of the previous message of the same source, or 0 if it is unknown.
  InboxCursor record_message(const InboxMessage& message);
  void write_row(const ControllerRow& row);

 private:
  Database& database_;
  std::map<NodeId, InboxCursor> last_cursors_;
};

/// Returns the statement that adds the trailers. Only `database` can execute it.
std::string make_trailer_migration(Database& database);

}  // namespace fieldmesh
