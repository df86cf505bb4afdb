#pragma once

#include <map>
#include <set>

#include "pump/pump_session.h"

namespace fieldmesh {

/// Reports the losses that no node can count, because a pump and a controller have each lost their
/// disk or are revoked. One controller can prove the pump's part, which concerns the others too.
class DiskLossTracker {
 public:
  /// `listed_pumps` is FarmRecords::provisioned_pumps.
  DiskLossTracker(const PumpContext& context, GroupCommit& writes,
                  std::map<NodeId, PumpSession>& sessions,
                  const std::map<NodeId, NodeId>& listed_pumps)
      : context_(context), writes_(writes), sessions_(sessions), listed_pumps_(listed_pumps) {}

  void handle_restore();
  /// Call after each authenticated segment.
  void handle_contact(PumpSession& session);
  /// Call at the start, and after a change of the revocation state or of `listed_pumps`.
  void check_controllers();

 private:
  /// Returns true if `record` shows a loss that the tracker did not know of.
  bool read_evidence(const ControllerRecord& record);

  const PumpContext& context_;
  GroupCommit& writes_;
  std::map<NodeId, PumpSession>& sessions_;
  const std::map<NodeId, NodeId>& listed_pumps_;
  /// The latest LossAccount::disk_lost_at.
  PumpTime disk_lost_at_{};
  /// A controller's provisioned pump is revoked.
  bool has_revoked_predecessor_ = false;
  /// The revoked controllers without a record for which this boot has staged a gap.
  std::set<NodeId> reported_ids_;
};

}  // namespace fieldmesh
