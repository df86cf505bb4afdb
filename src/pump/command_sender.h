#pragma once

#include <functional>
#include <list>
#include <utility>

#include "core/transport/send_window.h"
#include "pump/clock_bound.h"
#include "pump/group_commit.h"
#include "pump/pump_context.h"

namespace fieldmesh {

/// Delivers a pump's queued commands to one controller, one stream at a time.
///
/// An open is valid only in the boot that accepted it. A later boot cannot tell how long it was
/// off, whether the client was told of a failure, or whether a restored backup lacks a later close.
/// A close does not wait for its turn: every request names it until the controller confirms it.
class CommandSender {
 public:
  static constexpr StreamId kEndOfStreams{UINT64_MAX};

  CommandSender(const PumpContext& context, GroupCommit& writes, NodeId controller)
      : context_(context), writes_(writes), controller_(controller), window_(context) {}

  MessageId get_next_id() const { return {context_.stream, next_sequence_}; }
  /// Takes a command from an earlier boot.
  void restore_command(const Command& command, bool may_have_arrived);
  /// Takes a new command that is durable, or is a close. See OpenTimes::may_precede_handover.
  void enqueue_command(const Command& command, bool may_precede_handover);
  /// The disk is a backup, so each queued command may have been transmitted since it was made.
  void handle_restore(bool has_record);
  /// Fails the messages that were queued at a restore.
  void fail_restored_messages();
  /// The controller's disk was replaced or restored, so it cannot tell what it did with the opens
  /// that may have arrived. They are withdrawn, so that none runs twice. It covers the streams
  /// before `end`.
  void handle_disk_change(StreamId end = kEndOfStreams);
  /// The controller has booted at least `uptime` ago, perhaps from an image of its disk. As
  /// handle_disk_change(), for the opens that may have reached an earlier boot.
  void handle_mount_change(Instant uptime);
  /// Called after a DeviceReport with a DiskState, and after handle_disk_change() if that is due.
  void confirm_disk() { is_disk_confirmed_ = true; }

  struct CancelPlan {
    /// The valve commands that were never transmitted, in their final state.
    std::vector<Command> cancelled_commands;
    /// An open may have arrived, and no close without a request id follows it.
    bool needs_close = false;
  };
  /// Changes nothing. The result is valid until the next non-const call.
  CancelPlan plan_cancel() const;
  /// Removes CancelPlan::cancelled_commands, and revokes the deadline of the other opens.
  void cancel_valve_commands();
  bool has_valve_command() const;
  bool has_queued_open() const;
  bool has_restored_message() const;
  /// True if the last queued valve command is a close.
  bool ends_with_close() const;
  std::size_t get_queued_count() const { return queue_.size(); }
  void fail_queued_commands();

  /// Returns the request that moves the controller to the oldest queued command.
  StreamRequest make_request(const ControllerRecord& record) const;
  void start_session(Duration handshake_round_trip);
  /// `counter` is that of the segment that carried `status`.
  void handle_status(const StreamStatus& status, std::uint16_t counter, ControllerRecord& record);
  /// True, once, if the controller has closed the stream that new commands are appended to.
  [[nodiscard]] bool take_stream_closure() { return std::exchange(is_stream_closed_, false); }
  /// True, once, if a close has failed unconfirmed, and no later valve command replaces it.
  [[nodiscard]] bool take_owed_close() { return std::exchange(is_close_owed_, false); }
  /// Takes StreamControl::close_id.
  void confirm_close(MessageId id);
  void reset_backoff();
  /// A node that the new state revokes may have caused the backoff.
  void handle_state_change() { window_.handle_path_change(kRotationRecoveryTime); }

  /// When send_next_segment() is due.
  Instant get_deadline() const;
  void send_next_segment(const ControllerRecord& record);
  /// Withdraws those of the streams before `end`. Returns true if an open that may have arrived
  /// remains queued.
  bool withdraw_opens(StreamId end = kEndOfStreams);

 private:
  struct QueuedCommand : Command {
    /// Empty for an application message or a malformed command.
    std::optional<ValveAction> action;
    /// An open's deadline on the pump's boot clock.
    Instant expires_at{};
    bool may_have_arrived = true;
    bool may_precede_handover = true;
    /// The first transmission in this boot.
    Instant first_sent_at = kNever;
    /// Constant within a session, because equal keys and nonces must imply equal payloads.
    std::optional<OpenTimes> times;
  };

  MessageId get_head() const { return queue_.empty() ? get_next_id() : queue_.front().id; }
  const QueuedCommand& get_command(std::size_t index) const;
  bool has_transmitted_open() const;
  /// Returns `outcome`, or kUnreported if `command` is from an earlier boot: the disk may be an
  /// image from before its transmission.
  ValveOutcome get_unsent_outcome(const Command& command, ValveOutcome outcome) const;
  /// Removes the commands with `action` that cannot have arrived. A request skips their ids.
  void cancel_unsent_commands(ValveAction action, StreamId end = kEndOfStreams);
  /// The open `command` may have run, although the controller's disk does not show it.
  void withdraw_uncertain_open(QueuedCommand& command);
  /// Removes the commands that satisfy `predicate`, with an unknown delivery.
  void fail_commands_if(const std::function<bool(const QueuedCommand&)>& predicate);
  /// True if a close waits behind other commands.
  bool has_blocked_close() const { return unconfirmed_close_ && unconfirmed_close_ != get_head(); }
  /// True if `command` can be sent without a request and its answer first.
  bool is_sendable(const QueuedCommand& command) const;
  /// False for a valve command before confirm_disk(), and for an open that needs a new sample of
  /// the controller's clock. A request applies a close meanwhile.
  bool can_seal(const QueuedCommand& command) const;
  bool has_unsent_segment() const;
  void settle_head(MessageState state);
  /// Returns the closes for the next request, which count as transmitted: the last one, and in turn
  /// the earlier ones that may be new although all later ones are duplicates.
  QueuedCloses select_closes();
  Segment seal_request(const ControllerRecord& record);
  void send_segment(const Segment& segment) const;
  /// Requires confirm_disk(). False if no table has given the controller another pump.
  bool may_have_had_other_pump(const ControllerRecord& record) const;
  Segment seal_command(const ControllerRecord& record, QueuedCommand& command) const;
  Segment seal_message_tag(const SessionKeys& keys, const Command& command) const;
  Instant compute_valve_deadline(const QueuedCommand& command) const;

  const PumpContext& context_;
  GroupCommit& writes_;
  NodeId controller_;
  std::list<QueuedCommand> queue_;  // Unlike a deque, it allocates nothing while empty.
  /// The last queued close, unless the controller has applied it.
  std::optional<MessageId> unconfirmed_close_;
  /// How many of the closes before `unconfirmed_close_` the next request omits.
  std::size_t close_offset_ = 0;
  /// The message whose tag was the last segment.
  std::optional<MessageId> announced_id_;
  SequenceNumber next_sequence_{};
  SendWindow window_;
  Instant last_sent_at_{};
  /// That of the last segment, if it was a probe; otherwise 0.
  std::uint32_t probe_timestamp_ = 0;
  /// The timestamp from which the last round trip was measured.
  std::optional<std::uint32_t> last_echo_;
  Instant probe_at_ = kNever;
  /// The controller's position, as reported in this session and this boot of the pump.
  std::optional<MessageId> position_;
  std::uint16_t status_counter_ = 0;
  unsigned unanswered_count_ = 0;  // Timeouts since the last status.
  ClockBound controller_clock_;
  /// False until the controller has stated its disk and its identity's pump in this session.
  bool is_disk_confirmed_ = false;
  bool is_stream_closed_ = false;
  bool is_close_owed_ = false;
};

}  // namespace fieldmesh
