// Finds out whether a pump starts from a restored directory or a replaced database, and carries out
// what follows from that (docs/station-database.md). A restore that it misses is still covered by
// the Quarantine of every start, and by the new range of cursors.
#pragma once

#include "daemon/command_methods.h"
#include "daemon/database_origin.h"
#include "daemon/farm_records.h"

namespace fieldmesh::daemon {

class RestoreHandler {
 public:
  /// `is_replaced` is the result of detect_database_replacement(). Call it before the node's first
  /// timer. Throws std::runtime_error if a restore cannot be recorded.
  RestoreHandler(DataDirectory& directory, SqlitePumpStore& store, PumpNode& node,
                 CommandMethods& commands, bool is_replaced, FarmRecords records);

  /// True if this run has started from a restored directory or a replaced database.
  bool has_detected_restore() const { return has_detected_restore_; }
  /// Follows every non-const call of the node.
  void run_timers();
  /// Call it before a client learns that its command is stored.
  void save_command_mark();
  /// The local socket's `confirm_restore`.
  Json confirm_restore(const Request& request);

 private:
  /// Completes DataDirectory::is_restored() with what only the loaded stores show.
  Result<> detect_outdated_stores();
  bool lacks_marked_command() const;
  bool is_replacement_committed() const;
  /// It exists from a start with an empty store until the first confirmation of the state.
  std::filesystem::path get_unconfirmed_marker_path() const;
  bool has_unserved_marker() const;
  void update_unconfirmed_marker();

  DataDirectory& directory_;
  SqlitePumpStore& store_;
  PumpNode& node_;
  CommandMethods& commands_;
  CommandMarkFile command_mark_;
  /// The database is replaced, and what follows from that is not committed yet.
  bool is_replacement_pending_ = false;
  bool has_detected_restore_ = false;
  bool is_marker_due_ = false;
  bool may_have_marker_ = true;
};

}  // namespace fieldmesh::daemon
