#pragma once

#include <map>
#include <set>

#include "pump/pump_session.h"
#include "pump/quarantine.h"

namespace fieldmesh {

/// Reports the losses that no node can count, because a pump and a controller have each lost their
/// disk or are revoked. One controller can prove the pump's part, which concerns the others too.
class DiskLossTracker {
 public:
  /// `listed_pumps` is FarmRecords::provisioned_pumps.
  DiskLossTracker(const PumpContext& context, GroupCommit& writes, const Quarantine& quarantine,
                  std::map<NodeId, PumpSession>& sessions,
                  const std::map<NodeId, NodeId>& listed_pumps)
      : context_(context),
        writes_(writes),
        quarantine_(quarantine),
        sessions_(sessions),
        listed_pumps_(listed_pumps) {}

  void handle_restore();
  /// Call after each authenticated segment.
  void handle_contact(PumpSession& session);
  /// Call at the start, and after a change of the revocation state or of `listed_pumps`.
  void check_controllers();

 private:
  /// Returns true if `record` shows a loss that the tracker did not know of.
  bool read_evidence(const ControllerRecord& record);
  /// Takes the assignment table in force.
  void read_table();
  void check_session(PumpSession& session);
  /// Adds the pumps that the table lends to this one to `lender_ids_`.
  void record_lenders();
  /// Returns a lower bound for the version of the last table that the records have seen.
  std::uint16_t find_recorded_version() const;
  /// Records what the tables after `intact_version_` may have lent to the disk that was just lost,
  /// and checks the revoked controllers.
  void check_lost_loans();
  void store_lost_loans(PumpSession& session);
  /// Checks the revoked controllers of `listed_pumps_` that have no record. `lost_order` has the
  /// table at the time of a loss.
  void check_revoked_controllers(const std::optional<StoredOrder>& lost_order = std::nullopt);

  const PumpContext& context_;
  GroupCommit& writes_;
  const Quarantine& quarantine_;
  std::map<NodeId, PumpSession>& sessions_;
  const std::map<NodeId, NodeId>& listed_pumps_;
  /// The latest LossAccount::disk_lost_at.
  PumpTime disk_lost_at_{};
  PumpTime started_at_ = context_.get_pump_time();
  /// A controller has shown DiskLoss::kRollback in this boot.
  bool is_rolled_back_ = false;
  AssignmentTableId table_ = context_.revocations.get_state().assignments.get_table_in_force();
  /// The table moves a revoked id, as it does for each revoked pump that has had a controller.
  bool has_revoked_entry_ = false;
  /// The pumps whose controllers the lost disk may have served.
  std::set<NodeId> lender_ids_;
  /// The disk of this boot lacks nothing that was lent to it up to this table version.
  std::optional<std::uint16_t> intact_version_;
  /// The union of LossAccount::lost_loan_ids.
  std::set<NodeId> lost_loan_ids_;
  bool has_unstored_loans_ = false;
  /// A controller's provisioned pump is revoked.
  bool has_revoked_predecessor_ = false;
  /// The revoked controllers without a record for which this boot has staged a gap.
  std::set<NodeId> reported_ids_;
};

}  // namespace fieldmesh
