#pragma once

#include <memory>
#include <vector>

#include "core/transport/session_handshake.h"
#include "pump/command_sender.h"
#include "pump/reading_receiver.h"
#include "pump/reply_queue.h"
#include "pump/valve_session.h"

namespace fieldmesh {

struct PingResult {
  /// To a millisecond.
  Instant sent_at{};
  Duration round_trip{};
  PingReply reply;
};

/// A pump's side of the exchange with one controller.
class PumpSession {
 public:
  PumpSession(const PumpContext& context, GroupCommit& writes, NodeId controller);

  void restore_record(const ControllerRecord& record) {
    record_ = stated_record_ = record;
    last_seen_before_boot_ = record.last_seen_at;
  }
  WallTime get_last_seen_before_boot() const { return last_seen_before_boot_; }
  /// Empty until a handshake has completed on this disk.
  const std::optional<ControllerRecord>& get_record() const { return record_; }
  /// True if get_record() has keys under which the controller takes commands.
  bool has_session() const { return has_keys() && !record_->is_backfill_only; }
  /// Starts a new DiskGeneration, and ends the stored session so that the controller learns of it.
  void handle_restore();
  /// As in ReadingReceiver.
  DiskLoss take_disk_loss() { return receiver_.take_disk_loss(); }
  void record_unknown_pump() {
    if (record_) receiver_.record_unknown_pump(*record_);
  }
  void handle_rollback(PumpTime earliest) {
    if (record_) receiver_.handle_rollback(earliest, *record_);
  }
  /// Sets LossAccount::lost_loan_ids. The session must have a record.
  void store_lost_loans(const std::set<NodeId>& ids);
  void verify_contact_before(PumpTime time) {
    if (record_) receiver_.verify_contact_before(time, *record_);
  }
  void include_restored_contact() {
    if (record_) receiver_.include_restored_contact(*record_);
  }
  void check_uncounted_losses(DiskLossScope scope) {
    if (record_) receiver_.check_uncounted_losses(scope, *record_);
  }
  NodeId get_controller_id() const { return controller_; }
  /// The controller is revoked or moved away. Gives each of its commands a final state.
  void handle_departure();
  /// Another pump may command the valve, or may have done so since the last contact. It may also
  /// get a revoked pump's messages.
  void record_valve_doubt();
  /// The pump has started, perhaps from an image that lacks later commands.
  void record_boot_doubt();
  /// True if the controller would answer a ValveRequest under the keys of get_record().
  bool accepts_valve_query() const;
  ValveSession& get_valve() { return valve_; }
  const ValveSession& get_valve() const { return valve_; }
  /// Counts the messages and the valve commands.
  std::size_t get_queued_count() const {
    return sender_.get_queued_count() + valve_.get_sender().get_queued_count();
  }
  CommandSender& get_sender() { return sender_; }
  const CommandSender& get_sender() const { return sender_; }
  /// The latest one, or nullptr.
  const PingResult* get_ping_result() const { return ping_result_.get(); }
  /// True if the session holds nothing that was authenticated or accepted from a client.
  bool is_unused() const { return !record_ && !handshake_ && get_queued_count() == 0; }
  /// True if several devices have run the identity within kCloneHoldTime, by either clock.
  bool is_cloned() const;

  /// Returns the time until the next SegmentType::kSolicitation.
  Duration take_solicitation_interval() {
    return compute_backoff(kMinSolicitationInterval, solicitation_count_++, kKeepaliveInterval);
  }

  void handle_hello(const SessionHello& hello);
  /// Returns false if `segment` cannot be opened under `state` and should be rejected.
  [[nodiscard]] bool handle_segment(const UpHeader& header, ByteView segment,
                                    const RevocationState& state);
  bool has_pending_handshake() const { return handshake_ != nullptr; }
  /// Succeeds if `segment` answers the pending handshake under `state`, which no replay can.
  std::optional<Payload> open_handshake_answer(ByteView segment,
                                               const RevocationState& state) const;
  /// Queues the answers to what was handled. They state the position, so the caller first commits.
  void queue_replies(ReplyQueue& replies);
  /// Queues only the answer to a hello, with a position that is durable even if the commit fails.
  void queue_hello_reply(ReplyQueue& replies);

 private:
  /// A handshake that the controller has not confirmed. It leaves the stored session usable.
  struct Handshake {
    SessionResponse response;
    Instant replied_at{};
    bool is_reply_due = true;
    bool is_offer_durable = false;
  };

  /// A message that could not be opened, perhaps because it has overtaken the request for its
  /// stream.
  struct EarlyMessage {
    UpHeader header;
    Segment segment;
    RevocationState state;
  };

  /// With `is_durable`, the offer has the position of `stated_record_`.
  void start_handshake(const SessionHello& hello, bool is_durable);
  bool has_keys() const { return record_ && record_->has_session; }
  /// As handle_segment(), but without holding or retrying early messages.
  bool process_segment(const UpHeader& header, ByteView segment, const RevocationState& state);
  bool process_backfill_message(const UpHeader& header, ByteView segment,
                                const RevocationState& state);
  /// Returns the id that the sender of a segment with `header` must have bound it to.
  MessageId get_expected_id(const UpHeader& header) const;
  std::optional<Payload> open_segment(const UpBinding& binding, ByteView segment);
  void record_contact(const UpHeader& header, const RevocationState& state);
  void handle_control(const UpHeader& header, ByteView payload, const RevocationState& state);
  void handle_valve_status(const UpHeader& header, ByteView payload, const RevocationState& state);
  void handle_stream_control(const StreamControl& control, std::uint16_t counter);
  std::optional<BackfillAnswer> take_backfill_answer();
  /// Adds the first range that the controller has yet to store in its OrphanLedger.
  void add_orphan_query(StreamControl& control);
  void handle_ping_reply(const UpHeader& header, ByteView payload);
  void record_report(const DeviceReport& report, std::uint16_t counter);

  const PumpContext& context_;
  GroupCommit& writes_;
  NodeId controller_;
  std::optional<ControllerRecord> record_;
  /// `record_` as of the last replies, which is durable and covers every acknowledgement.
  ControllerRecord stated_record_;
  WallTime last_seen_before_boot_{};
  std::unique_ptr<Handshake> handshake_;
  SessionHello last_hello_;
  std::vector<EarlyMessage> early_messages_;
  ReadingReceiver receiver_;
  CommandSender sender_;
  ValveSession valve_{context_, writes_, controller_, record_};
  Instant cloned_until_{};
  Instant next_orphan_query_at_{};
  std::unique_ptr<PingResult> ping_result_;
  /// UpHeader::counter of the latest report.
  std::uint16_t report_counter_ = 0;
  unsigned solicitation_count_ = 0;
  bool is_receipt_due_ = false;
  /// StreamControl::accepts_receipt of the latest request, which an earlier boot may have taken.
  bool request_accepts_receipt_ = true;
  bool is_status_due_ = false;
  bool is_origin_due_ = false;
  bool is_report_unconfirmed_ = false;
  bool is_receipt_loss_suspected_ = false;
  std::optional<ClosedStream> closed_stream_;
  /// A disk that is to be asked for a branch. See LossAccount::is_rolled_back().
  std::optional<DiskState> rolled_back_disk_;
  /// The id and the UpHeader::counter of a backfill query or message that is to be answered.
  std::optional<std::pair<MessageId, std::uint16_t>> unanswered_backfill_;
  /// UpHeader::counter of the latest request or backfill query.
  std::uint16_t request_counter_ = 0;
};

}  // namespace fieldmesh
