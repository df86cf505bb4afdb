// A pump's side of range reconciliation. See docs/transport.md#reconciliation.
#pragma once

#include <map>

#include "pump/range_classifier.h"
#include "pump/send_time_tracker.h"

namespace fieldmesh {

/// Requests the ranges that the pump lacks of one controller's log, and stages their messages once
/// each. A method that needs the ranges throws StoreError, with nothing changed, if the store
/// cannot read them.
class ReadingReceiver {
 public:
  /// `record` must outlive the receiver.
  ReadingReceiver(const PumpContext& context, GroupCommit& writes, NodeId controller,
                  ControllerRecord& record)
      : context_(context), writes_(writes), controller_(controller), record_(record) {}
  ReadingReceiver(const ReadingReceiver&) = delete;
  ReadingReceiver& operator=(const ReadingReceiver&) = delete;

  ResumePoint find_resume_point();
  /// The session's first page must begin at 0 or at the ResumePoint.
  void start_session();
  /// Takes each copy of a page. Requires that the record has the report that came with it.
  void handle_page(const InventoryPage& page, const ClockSample& clock);
  /// Takes an authenticated message in the stream of the request.
  void handle_message(const UpHeader& header, SequenceNumber sequence, const Payload& payload);
  // As in SendTimeTracker.
  void check_message(const UpHeader& header) { times_.check_message(header); }
  bool needs_handshake() const { return times_.needs_handshake(); }
  /// See SendTimeTracker::handle_report_clock().
  bool handle_report_clock(const ClockSample& clock) { return times_.handle_report_clock(clock); }
  /// `ids` were staged, and will not be committed because the controller is revoked.
  void discard_messages(std::span<const MessageId> ids);
  /// `is_owner` is true if the controller is assigned to this pump.
  void handle_state_change(bool is_owner);
  /// False until the ranges have been read.
  bool has_awaited_range() const { return table_ && table_->has_awaited_range(); }

 private:
  struct BufferedMessage {
    UpHeader header;
    Payload payload;
  };

  RangeTable& load_table();
  /// Requests or acknowledges the first part of `entry` that needs either. Returns false if there
  /// is none, or if it is deferred. See InventoryPage::has_backlog.
  bool request_entry(const ListedRange& entry, const InventoryPage& page);
  /// Takes an entry without a stream or a holder. Returns true if it has acknowledged it.
  bool claim_entry(const ListedRange& entry);
  /// True if `entry` was certainly sent after every ordered message on this disk.
  bool is_ordered(const ListedRange& entry) const;
  /// Replaces the request, except for its page number and RangeRequest::rescan_begin.
  void set_request(SequenceNumber begin, MessageId position, SequenceNumber end, bool is_ordered);
  /// Stages the message at the position, and advances the position.
  void store_message(const BufferedMessage& message);
  void record_standby_copy(const ReadingRange& copy);

  const PumpContext& context_;
  GroupCommit& writes_;
  NodeId controller_;
  ControllerRecord& record_;
  ReadingState& state_ = record_.readings;
  SendTimeTracker times_{context_, state_};
  std::optional<RangeTable> table_;
  /// The RangeState::kStandby ranges that this boot has fetched again. Their first copies remain if
  /// the second ones are discarded.
  std::vector<ReadingRange> standby_copies_;
  std::map<SequenceNumber, BufferedMessage> reorder_buffer_;
  /// The request is for messages of the running boot, as far as this boot of the pump knows.
  bool is_running_boot_requested_ = false;
};

}  // namespace fieldmesh
