#pragma once

#include <map>
#include <set>

#include "pump/group_commit.h"
#include "pump/summary_exchange.h"

namespace fieldmesh {

/// Detects the end of a temporary assignment for controllers that have never had a session with
/// this pump, which therefore does not know the pump in their identities.
class AssignmentTracker {
 public:
  AssignmentTracker(const PumpContext& context, const PumpStore& store, GroupCommit& writes);

  /// Reads the assignment table.
  void update_assignments();
  /// A table that this pump never held may have temporarily assigned it controllers, from any other
  /// pump.
  void record_possible_assignment();
  /// True if the table has assigned `controller` to this pump and now assigns it nothing, or if
  /// `controller` has confirmed the present state to a pump that an ended temporary assignment may
  /// have left it at.
  bool has_returned(NodeId controller, const SummaryExchange& summaries) const;
  /// If an earlier temporary assignment of `controller` or `home_pump` has ended, returns the
  /// command stream from which on `controller` has been assigned to this pump without interruption.
  std::optional<StreamId> find_reassignment_stream(NodeId controller, NodeId home_pump) const;
  /// Called with each new table and message, so that a backup shows under which table a message was
  /// still queued, and a start which moves the stored doubts cover.
  void store_table_version();
  /// True unless the table's history rules out a move of `controller` after the version that the
  /// store had at the start, or else after the first. `provisioned_pump` is kNoNode if it is
  /// unknown.
  bool has_moved_since_stored_table(NodeId controller, NodeId provisioned_pump) const;

 private:
  /// Returns the entries of the table that lead to this pump.
  std::map<NodeId, NodeId> read_assignments() const;
  /// An entry whose removal has undone no move was for one of this pump's own controllers.
  void forget_own_controllers(const std::map<NodeId, NodeId>& assignments);

  const PumpContext& context_;
  GroupCommit& writes_;
  /// The controllers and pumps that any table has assigned directly to this pump, and kNoNode after
  /// a chain of moves or record_possible_assignment().
  std::set<NodeId> assigned_ids_;
  /// Those of `assigned_ids_` that the table in force does not assign to it.
  std::set<NodeId> returned_ids_;
  /// The pumps to which the table leads from `returned_ids_`.
  std::set<NodeId> return_pump_ids_;
  /// `returned_ids_`, and each id whose temporary assignment has ended in this boot.
  std::set<NodeId> ever_returned_ids_;
  /// For each id that the table assigns to this pump, the command stream at the start of that
  /// temporary assignment.
  std::map<NodeId, StreamId> assignment_streams_;
  /// The version of the table from which `assignment_streams_` comes.
  std::uint16_t table_version_ = 0;
  /// The version that store_table_version() has stored, now and at the start.
  std::optional<std::uint16_t> stored_version_;
  std::optional<std::uint16_t> initial_version_ = stored_version_;
  /// For a store without a version, the last state that it has recorded.
  std::optional<StateDigest> initial_digest_;
};

}  // namespace fieldmesh
