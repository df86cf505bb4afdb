#pragma once

#include <functional>
#include <set>

#include "pump/group_commit.h"

namespace fieldmesh {

/// Detects the end of a loan for controllers that have never had a session with this pump, which
/// therefore does not know the pump in their identities.
class LoanTracker {
 public:
  LoanTracker(const TransportContext& context, const PumpStore& store, GroupCommit& writes)
      : context_(context), writes_(writes), borrowed_ids_(store.load_borrowed_ids()) {}

  /// Compares the assignment table with that of the previous call, in any boot. A table does not
  /// show the role of an id, so one for which `is_controller` returns false counts as a pump.
  void update_loans(const std::function<bool(NodeId)>& is_controller);
  /// True if the last update has ended a loan that may have included `controller`.
  bool may_have_left(NodeId controller) const {
    return returned_ids_.contains(controller) ||
           (has_pump_returned_ && !borrowed_ids_.contains(controller));
  }

 private:
  std::set<NodeId> read_borrowed_ids() const;

  const TransportContext& context_;
  GroupCommit& writes_;
  /// The controllers and pumps that the table assigns to this pump.
  std::set<NodeId> borrowed_ids_;
  std::set<NodeId> returned_ids_;
  bool has_pump_returned_ = false;
};

}  // namespace fieldmesh
