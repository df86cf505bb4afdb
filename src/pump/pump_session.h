#pragma once

#include <memory>
#include <vector>

#include "core/transport/session_handshake.h"
#include "core/transport/state_confirmation.h"
#include "pump/command_sender.h"
#include "pump/reading_receiver.h"
#include "pump/reply_queue.h"
#include "pump/settings_sender.h"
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

  void restore_record(const ControllerRecord& record);
  /// Empty until a handshake has completed on this disk.
  const std::optional<ControllerRecord>& get_record() const { return record_; }
  /// When this boot last authenticated the controller.
  std::optional<Instant> get_contact_time() const { return contact_at_; }
  /// True if get_record() has keys under which the controller takes commands.
  bool has_session() const { return has_keys() && !record_->is_secondary; }
  /// True if the controller takes closes and queries from this pump, as its standby.
  bool is_on_standby() const;
  /// True if this pump can still deliver the queued commands as a standby. A close outlasts the
  /// failover, for as long as an opening that preceded it can run.
  bool keeps_commands_as_standby() const;
  /// True if the next valve request is a close, which a secondary session can carry. If the
  /// controller has ended that session, the close makes it start another.
  bool can_send_standby_close() const {
    return has_keys() && record_->has_standby_role && valve_.get_sender().has_queued_close();
  }
  /// Requires keys. Returns false if either end is revoked, or the network has no capacity.
  [[nodiscard]] bool send_ping() const;
  /// Starts a new DiskGeneration, and ends the stored session so that the controller learns of it.
  void handle_restore();
  /// As ReadingReceiver::handle_state_change(). After a failed read, the next page or boot does it.
  void update_ranges(bool is_owner);
  /// As in ReadingReceiver.
  void discard_messages(std::span<const MessageId> ids) { receiver_->discard_messages(ids); }
  bool has_awaited_range() const { return receiver_ && receiver_->has_awaited_range(); }
  NodeId get_controller_id() const { return controller_; }
  /// The controller is revoked or moved away. Gives each of its commands a final state.
  void handle_departure();
  /// Another pump may command the valve, or may have done so since the last contact.
  void record_valve_doubt() { valve_.record_doubt(); }
  /// The pump has started, perhaps from an image that lacks later commands.
  void record_boot_doubt() { valve_.record_boot_doubt(); }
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
  /// Returns what the controller has last said about its settings, once. It says nothing to a
  /// pump other than its owner.
  SettingsNews take_settings_news() { return std::exchange(settings_news_, {}); }
  /// True if the session holds nothing that was authenticated or accepted from a client.
  bool is_unused() const { return !record_ && !handshake_ && get_queued_count() == 0; }
  /// True if several devices have run the identity within kCloneHoldTime, by either clock.
  bool is_cloned() const;

  /// Returns the time until the next SegmentType::kSolicitation.
  Duration take_solicitation_interval() {
    return compute_backoff(kMinSolicitationInterval, solicitation_count_++, kKeepaliveInterval);
  }

  /// Returns 0 without a stored session.
  Duration estimate_round_trip() const {
    return has_keys() ? context_.estimate_busy_round_trip(record_->report) : Duration{};
  }

  void handle_hello(const SessionHello& hello, SessionResponder& responder);
  /// Returns false if `segment` should be rejected, as it is if it cannot be opened under `state`.
  [[nodiscard]] bool handle_segment(const UpHeader& header, ByteView segment,
                                    const RevocationState& state);
  /// Returns the controller's tag for the pump's present state, or nullopt without keys.
  std::optional<ConfirmationTag> compute_confirmation_tag() const;
  /// Counts a check of that tag, and records the state as confirmed if `is_tag_valid`.
  void handle_state_confirmation(bool is_tag_valid);
  bool has_pending_handshake() const { return handshake_ != nullptr; }
  /// Succeeds if `segment` answers the pending handshake under `state`, which no replay can.
  std::optional<Payload> open_handshake_answer(ByteView segment,
                                               const RevocationState& state) const;
  /// Queues the answers to what was handled. They state the position, so the caller first commits.
  void queue_replies(ReplyQueue& replies);
  /// Queues only the answer to a hello, which acknowledges nothing and so needs no commit.
  void queue_hello_reply(ReplyQueue& replies);

 private:
  /// A handshake that the controller has not confirmed. It leaves the stored session usable.
  struct Handshake {
    SessionResponse response;
    Instant started_at{};
    Instant replied_at{};
    bool is_reply_due = true;
  };

  /// A message that could not be opened or was not requested, perhaps because it has overtaken its
  /// page.
  struct EarlyMessage {
    UpHeader header;
    Segment segment;
    RevocationState state;
  };

  enum class SegmentResult : std::uint8_t { kHandled, kUnopened, kRejected };

  bool has_keys() const { return record_ && record_->has_session; }
  /// As handle_segment(), but without holding or retrying early messages.
  SegmentResult process_segment(const UpHeader& header, ByteView segment,
                                const RevocationState& state);
  /// Returns the id that the sender of a segment with `header` must have bound it to.
  MessageId get_expected_id(const UpHeader& header) const;
  std::optional<Payload> open_segment(const UpBinding& binding, ByteView segment);
  void record_state(const RevocationState& state);
  void record_contact(const UpHeader& header, const RevocationState& state);
  void handle_control(const UpHeader& header, ByteView payload, const RevocationState& state);
  void handle_valve_status(const UpHeader& header, ByteView payload, const RevocationState& state);
  /// Takes InventoryPage::is_standby from `control`, whose page is new.
  void record_standby_role(const UpControl& control);
  /// The controller has addressed this pump as its owner.
  void record_owner_role();
  void handle_page(const InventoryPage& page, const ClockSample& clock);
  void handle_ping_reply(const UpHeader& header, ByteView payload);
  void record_settings_news(SettingsNews news, std::uint16_t counter);
  void record_report(const DeviceReport& report, std::uint16_t counter);

  const PumpContext& context_;
  GroupCommit& writes_;
  NodeId controller_;
  std::optional<ControllerRecord> record_;
  std::unique_ptr<Handshake> handshake_;
  SessionHello last_hello_;
  std::vector<EarlyMessage> early_messages_;
  /// Set with `record_`.
  std::optional<ReadingReceiver> receiver_;
  CommandSender sender_;
  ValveSession valve_{context_, writes_, controller_, record_};
  std::optional<Instant> contact_at_;
  Instant cloned_until_{};
  std::unique_ptr<PingResult> ping_result_;
  SettingsNews settings_news_;
  /// UpHeader::counter of the latest SettingsNews.
  std::uint16_t settings_counter_ = 0;
  /// UpHeader::counter of the latest report.
  std::uint16_t report_counter_ = 0;
  /// The epoch that a ConfirmationTag has confirmed in this session.
  Epoch confirmed_epoch_{};
  /// The tags that were checked in `tag_epoch_`.
  Epoch tag_epoch_{};
  unsigned tag_count_ = 0;
  unsigned solicitation_count_ = 0;
  bool is_receipt_due_ = false;
  bool is_request_due_ = false;
  bool is_origin_due_ = false;
  bool is_report_unconfirmed_ = false;
  bool is_receipt_loss_suspected_ = false;
};

}  // namespace fieldmesh
