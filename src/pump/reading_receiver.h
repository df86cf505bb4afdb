#pragma once

#include <map>

#include "pump/group_commit.h"
#include "pump/origin_estimator.h"
#include "pump/pump_context.h"

namespace fieldmesh {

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
  /// Reports a loss without a count if a pump may have lost messages of the controller's earlier
  /// disks: this one around `disk_lost_at`, or another one by its revocation.
  void check_uncounted_losses(PumpTime disk_lost_at, ControllerRecord& record);
  /// Counts what the revoked controller had yet to send again as lost.
  void handle_revocation(ControllerRecord& record);
  /// Returns the requested stream if it is closed and ends after `request.first`.
  std::optional<ClosedStream> handle_request(const StreamRequest& request, const StreamClock& clock,
                                             ControllerRecord& record);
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

  struct BufferedMessage {
    UpHeader header;
    Payload payload;
  };

  void stage_gap(MessageId next, std::size_t message_count);
  /// Updates LossAccount::other_pump_ids.
  void track_other_pumps(ControllerRecord& record);
  /// The pump may lack messages that no node remembers.
  void stage_uncounted_gap(ControllerRecord& record);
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
  /// This boot has set LossAccount::is_revoked, which it does before handle_restore().
  bool is_revocation_new_ = false;
};

}  // namespace fieldmesh
