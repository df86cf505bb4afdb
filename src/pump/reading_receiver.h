#pragma once

#include <map>
#include <utility>

#include "pump/group_commit.h"
#include "pump/origin_estimator.h"
#include "pump/pump_context.h"

namespace fieldmesh {

/// What a controller has shown about the pump's disk.
enum class DiskLoss : std::uint8_t {
  kNone,
  /// The disk has a record of the controller, but lacks messages that the pump has acknowledged.
  kRollback,
  /// The disk had no record of a controller that the pump has had a session with.
  kMissingRecord,
};

/// Which controllers may have sent messages from their earlier disks to a lost disk of the pump.
struct DiskLossScope {
  /// One that this disk has first heard with OrphanCoverage::kUnknown.
  bool includes_new_record = false;
  /// One whose pump in a missed table is unknown, because some pump is revoked.
  bool includes_unknown_pump = false;
};

/// Stages one controller's messages for the pump's inbox, once each. Those of the open stream are
/// in order.
class ReadingReceiver {
 public:
  ReadingReceiver(const PumpContext& context, GroupCommit& writes, NodeId controller)
      : context_(context), writes_(writes), controller_(controller) {}

  /// Takes an authenticated message of the open stream.
  void handle_message(const UpHeader& header, SequenceNumber sequence, const Payload& payload,
                      ControllerRecord& record);
  /// Takes StreamControl::disk, before the request or query for `next` that it came with.
  void handle_disk(const DiskState& disk, OrphanCoverage coverage, MessageId next,
                   ControllerRecord& record);
  /// `record` is from a backup, so it may lack messages that the pump has acknowledged.
  void handle_restore(ControllerRecord& record);
  /// Another controller, or this one, has proven a rollback that is not before `earliest`.
  void handle_rollback(PumpTime earliest, ControllerRecord& record);
  /// The pump has missed a table that may have moved the controller.
  void record_unknown_pump(ControllerRecord& record);
  /// Returns what the controller has shown since the last call.
  DiskLoss take_disk_loss() { return std::exchange(disk_loss_, DiskLoss::kNone); }
  /// The pump's lost disk has no part in a first contact before `time`.
  void verify_contact_before(PumpTime time, ControllerRecord& record);
  /// The pump may have lost a disk before its backup too. See LossAccount::is_contact_restored.
  void include_restored_contact(ControllerRecord& record);
  /// Reports a loss without a count if a pump may have lost messages of the controller's earlier
  /// disks: this one within `scope`, or another one by its revocation.
  void check_uncounted_losses(DiskLossScope scope, ControllerRecord& record);
  /// Counts what the revoked controller had yet to send again as lost.
  void handle_revocation(ControllerRecord& record);
  /// Returns the requested stream if it is closed and ends after `request.first`.
  std::optional<ClosedStream> handle_request(const StreamRequest& request, const StreamClock& clock,
                                             ControllerRecord& record);
  /// Takes the clock of a request for the open stream. That request may have waited, so its sample
  /// becomes the origin only if the same session continues. See OutboxSender::handle_status().
  void handle_request_clock(const StreamClock& clock, ControllerRecord& record);
  /// Drops the clock samples that have not become the origin.
  void start_session(const ControllerRecord& record);
  /// Takes the clock of the open stream. Returns true if the controller needs a better origin.
  bool handle_clock(const StreamClock& clock, ControllerRecord& record);

  /// Records the lost messages, and prepares for the offered ones. See BackfillSender.
  void handle_query(const BackfillQuery& query, const StreamClock& clock, ControllerRecord& record);
  /// Returns the id of the next backfilled message, if the segment with `header` may be that one.
  std::optional<MessageId> find_backfill_id(const UpHeader& header) const;
  /// Takes a message that is authenticated with the id from find_backfill_id().
  void handle_backfill_message(const UpHeader& header, const Payload& payload,
                               ControllerRecord& record);
  /// Returns the consecutive messages from `first` on that are stored or staged.
  MessageRange find_stored_range(MessageId first, const ControllerRecord& record) const;

 private:
  struct Backfill {
    MessageId position;
    SequenceNumber end{};
    StreamClock clock;
    bool is_refill = false;
  };

  /// In the log that the boot `boot_id` runs on, `id` is in the stream of the last ordered message.
  struct OrderedMark {
    std::uint32_t boot_id = 0;
    MessageId id;
  };

  struct StateContact {
    StateDigest digest{};
    WallTime time{};
  };

  struct BufferedMessage {
    UpHeader header;
    Payload payload;
  };

  void stage_gap(MessageId next, std::size_t message_count);
  /// Sets LossAccount::unheard_change_at, unless this boot has heard the controller.
  void record_unheard_change(ControllerRecord& record);
  /// Sets `is_heard_`.
  void record_contact(ControllerRecord& record);
  /// Updates LossAccount::other_pump_ids.
  void track_other_pumps(DiskLossScope scope, ControllerRecord& record);
  /// `pump_id` is from LossAccount::other_pump_ids.
  bool may_be_revoked(NodeId pump_id, DiskLossScope scope) const;
  /// True if the table leads the controller to its pump from or through a revoked one.
  bool follows_revoked_pump(const ControllerRecord& record) const;
  /// True if this former pump is the controller's own again, and has had no audit of the messages
  /// of its revoked provisioned pump.
  bool returns_from_revoked_pump(const ControllerRecord& record) const;
  /// The pump may lack messages that no node remembers.
  void stage_uncounted_gap(ControllerRecord& record);
  /// As stage_uncounted_gap(), but nothing shows that such a message has existed.
  void stage_unverified_gap(ControllerRecord& record);
  /// Turns LossAccount::has_unstated_ranges into a gap. `has_loss_evidence` is from before the
  /// controller's disk was lost or revoked.
  void stage_unstated_gap(bool has_loss_evidence, ControllerRecord& record);
  /// For a disk that has appeared after its pump has lost its own or was revoked.
  void stage_first_contact_gap(ControllerRecord& record);
  /// `id` is a message that this pump has acknowledged.
  void check_acknowledged_message(MessageId id, ControllerRecord& record);
  void record_disk_loss(ControllerRecord& record);
  /// Takes the new message `id` out of the gaps, if it is in one.
  void stage_recovery(MessageId id, ControllerRecord& record);
  /// Moves the position to `first` if that is certainly later than the last ordered message.
  void open_refill(MessageId first, const StreamClock& clock, ControllerRecord& record);
  /// Stages the message at the position, and advances the position.
  void store_message(const BufferedMessage& message, ControllerRecord& record);
  PumpTime compute_send_time(const UpHeader& header, ControllerRecord& record);
  PumpTime convert_send_time(PumpTime origin, Uptime uptime) const;
  void update_origin(ControllerRecord& record) const;

  const PumpContext& context_;
  GroupCommit& writes_;
  NodeId controller_;
  std::map<SequenceNumber, BufferedMessage> reorder_buffer_;
  OriginEstimator origin_;
  Backfill backfill_;
  OrderedMark ordered_mark_;
  /// The epoch in which the controller has appeared with a new copy of its disk.
  std::optional<Epoch> copy_epoch_;
  /// The state of the last request or query in this boot.
  std::optional<StateDigest> disk_state_digest_;
  /// The first contact under ControllerRecord::state_digest that this boot knows of.
  StateContact first_contact_;
  /// This boot has set LossAccount::is_revoked, which it does before handle_restore().
  bool is_revocation_new_ = false;
  /// This boot has created the record.
  bool is_record_new_ = false;
  /// It has done so for a disk with OrphanCoverage::kUnlikely.
  bool is_first_contact_unlikely_ = false;
  /// This boot has had a message or a DiskState from the controller.
  bool is_heard_ = false;
  DiskLoss disk_loss_ = DiskLoss::kNone;
};

}  // namespace fieldmesh
