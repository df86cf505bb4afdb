#pragma once

#include <list>
#include <utility>

#include "core/transport/send_window.h"
#include "pump/group_commit.h"
#include "pump/pump_context.h"

namespace fieldmesh {

/// Delivers a pump's queued application messages to one controller, one stream at a time.
class CommandSender {
 public:
  CommandSender(const PumpContext& context, GroupCommit& writes, NodeId controller)
      : context_(context), writes_(writes), controller_(controller), window_(context) {}

  MessageId get_next_id() const { return {context_.stream, next_sequence_}; }
  /// Takes a message from an earlier boot.
  void restore_command(const Command& command);
  /// Takes a new message that is durable.
  void enqueue_command(const Command& command);
  /// The disk is a backup, so each queued message may have been failed since it was made.
  void handle_restore();
  /// Fails the messages that were queued at a restore.
  void fail_restored_messages();
  bool has_restored_message() const;
  std::size_t get_queued_count() const { return queue_.size(); }
  void fail_queued_commands();

  /// Returns the request that moves the controller to the oldest queued command.
  StreamRequest make_request(const ControllerRecord& record) const;
  void start_session(Duration handshake_round_trip);
  /// `counter` is that of the segment that carried `status`.
  void handle_status(const StreamStatus& status, std::uint16_t counter, ControllerRecord& record);
  /// True, once, if the controller has closed the stream that new commands are appended to.
  [[nodiscard]] bool take_stream_closure() { return std::exchange(is_stream_closed_, false); }
  void reset_backoff();
  /// A node that the new state revokes may have caused the backoff.
  void handle_state_change() { window_.handle_path_change(kRotationRecoveryTime); }

  /// When send_next_segment() is due.
  Instant get_deadline() const;
  void send_next_segment(const ControllerRecord& record);

 private:
  struct QueuedCommand : Command {
    bool may_have_arrived = true;
  };

  MessageId get_head() const { return queue_.empty() ? get_next_id() : queue_.front().id; }
  const QueuedCommand& get_command(std::size_t index) const;
  /// True if `command` can be sent without a request and its answer first.
  bool is_sendable(const QueuedCommand& command) const;
  bool has_unsent_segment() const;
  void complete_head(MessageState state);
  Segment seal_request(const ControllerRecord& record) const;
  void send_segment(const Segment& segment) const;
  Segment seal_command(const SessionKeys& keys, const Command& command) const;
  Segment seal_message_tag(const SessionKeys& keys, const Command& command) const;

  const PumpContext& context_;
  GroupCommit& writes_;
  NodeId controller_;
  std::list<QueuedCommand> queue_;  // Unlike a deque, it allocates nothing while empty.
  /// The message whose tag was the last segment.
  std::optional<MessageId> announced_id_;
  SequenceNumber next_sequence_{};
  SendWindow window_;
  Instant last_sent_at_{};
  /// The timestamp of the last segment, if it was a probe; otherwise 0.
  std::uint32_t probe_timestamp_ = 0;
  /// The timestamp from which the last round trip was measured.
  std::optional<std::uint32_t> last_echo_;
  Instant probe_at_ = kNever;
  /// In congestion, the last segment or its answer is probably in transit until then.
  Instant earliest_retry_{};
  /// The controller's position, as reported in this session and this boot of the pump.
  std::optional<MessageId> position_;
  std::uint16_t status_counter_ = 0;
  unsigned unanswered_count_ = 0;  // Timeouts since the last status.
  bool is_stream_closed_ = false;
};

}  // namespace fieldmesh
