#pragma once

#include <list>

#include "core/transport/send_window.h"
#include "pump/clock_bound.h"
#include "pump/group_commit.h"
#include "pump/pump_context.h"

namespace fieldmesh {

/// Delivers a pump's queued commands to one controller, one stream at a time.
class CommandSender {
 public:
  CommandSender(const PumpContext& context, GroupCommit& writes, NodeId controller)
      : context_(context), writes_(writes), controller_(controller), window_(context) {}

  MessageId get_next_id() const { return {context_.stream, next_sequence_}; }
  /// Takes a command that is already durable.
  void enqueue_command(const Command& command);
  std::size_t get_queued_count() const { return queue_.size(); }
  void fail_queued_commands();

  /// Returns the request that moves the controller to the oldest queued command.
  StreamRequest make_request(const ControllerRecord& record) const;
  void start_session(Duration handshake_round_trip);
  /// `counter` is that of the segment that carried `status`.
  void handle_status(const StreamStatus& status, std::uint16_t counter, ControllerRecord& record);
  void reset_backoff();

  /// When send_next_segment() is due.
  Instant get_deadline() const;
  void send_next_segment(const ControllerRecord& record);

 private:
  MessageId get_head() const { return queue_.empty() ? get_next_id() : queue_.front().id; }
  const Command& get_command(std::size_t index) const;
  /// True if `command` can be sent without a request and its answer first.
  bool is_sendable(const Command& command) const;
  /// False for a valve command whose deadline needs a new sample of the controller's clock.
  bool can_seal(const Command& command) const;
  bool has_unsent_segment() const;
  void settle_head(MessageState state);
  Segment seal_request(const ControllerRecord& record) const;
  void send_segment(const Segment& segment) const;
  Segment seal_command(const SessionKeys& keys, const Command& command) const;
  Instant compute_valve_deadline(const Command& command) const;

  const PumpContext& context_;
  GroupCommit& writes_;
  NodeId controller_;
  std::list<Command> queue_;  // Unlike a deque, it allocates nothing while empty.
  SequenceNumber next_sequence_{};
  SendWindow window_;
  Instant last_sent_at_{};
  /// That of the last segment, if it was a probe; otherwise 0.
  std::uint32_t probe_timestamp_ = 0;
  Instant probe_at_ = kNever;
  /// The controller's position, as reported in this session and this boot of the pump.
  std::optional<MessageId> position_;
  std::uint16_t status_counter_ = 0;
  unsigned unanswered_count_ = 0;  // Timeouts since the last status.
  ClockBound controller_clock_;
};

}  // namespace fieldmesh
