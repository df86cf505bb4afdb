// What is true of only this copy of a controller's disk, and ends with a restore.
#pragma once

#include "core/transport/message_store.h"
#include "core/transport/stream_control.h"
#include "core/transport/transport_context.h"

namespace fieldmesh {

/// A change takes effect at once. After a failed write, the next call tries again.
class CopyHistory {
 public:
  /// `copy_id` is the one that the host gave the previous boot.
  CopyHistory(MessageStore& store, std::uint32_t copy_id, const TransportContext& context);

  /// Takes the host's id for this boot.
  void record_copy(std::uint32_t copy_id);
  /// True if the next id is no sign of a restore, because the disk has just been upgraded.
  bool is_first_id_pending() const { return is_first_id_pending_; }
  /// Makes `boot` the first one of a new copy, after a rollback that the host has not noticed.
  void start_branch(const DiskState& boot);
  /// Replaces the host's copy in `disk` with the branch, if there is one.
  DiskState apply_branch(DiskState disk) const;

  /// `pump_id` has sent this copy all its orphan ranges.
  void record_pump(NodeId pump_id);
  bool contains_pump(NodeId pump_id) const { return std::ranges::count(pump_ids_, pump_id) != 0; }
  bool has_pump() const { return !pump_ids_.empty(); }

  /// The outbox has had the messages before `end`. The record is in another page than they are.
  void record_outbox_end(SequenceNumber end);
  SequenceNumber get_outbox_end() const { return outbox_end_; }

 private:
  void save_record();

  MessageStore& store_;
  std::uint32_t copy_id_;
  /// 0 without a branch.
  std::uint32_t branch_id_ = 0;
  SequenceNumber branch_begin_{};
  SequenceNumber outbox_end_{};
  StaticVector<NodeId, kMaxPumpCount> pump_ids_;
  /// The disk is from a version without copy ids, so its first id is no sign of a restore.
  bool is_first_id_pending_ = false;
  bool is_saved_ = true;
};

/// Returns DiskState::copy_id of the branch that the boot `boot_id` starts.
constexpr std::uint32_t make_branch_id(std::uint32_t boot_id) { return boot_id | 1U << 31U; }

}  // namespace fieldmesh
