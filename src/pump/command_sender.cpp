#include "pump/command_sender.h"

#include <tuple>
#include <utility>

#include "pump/request_id.h"

namespace fieldmesh {
namespace {

bool is_restored_message(const Command& command) {
  return command.valve_outcome == ValveOutcome::kUncertain;
}

bool has_message_tag(const Command& command) { return !command.request_id.empty(); }

}  // namespace

void CommandSender::restore_command(const Command& command) { queue_.push_back({command}); }

void CommandSender::enqueue_command(const Command& command) {
  window_.record_offer(has_unsent_segment());
  queue_.push_back({command, /*may_have_arrived=*/false});
  if (command.id.stream == context_.stream) next_sequence_ = command.id.sequence + 1;
}

void CommandSender::handle_restore() {
  // The mark lets the next boot know of the restore.
  for (QueuedCommand& command : queue_) {
    command.valve_outcome = ValveOutcome::kUncertain;
    writes_.stage_valve_outcome(controller_, command.id, ValveOutcome::kUncertain);
  }
}

void CommandSender::fail_restored_messages() {
  const std::size_t failed_count = queue_.remove_if([this](const QueuedCommand& command) {
    if (!is_restored_message(command)) return false;
    writes_.stage_command_state(controller_, command.id, MessageState::kFailed);
    return true;
  });
  if (failed_count > 0) window_.clear_in_flight();
}

bool CommandSender::has_restored_message() const {
  return std::ranges::any_of(queue_, is_restored_message);
}

void CommandSender::fail_queued_commands() {
  while (!queue_.empty()) complete_head(MessageState::kFailed);
  window_.clear_in_flight();
}

StreamRequest CommandSender::make_request(const ControllerRecord& record) const {
  StreamRequest request{get_head(), position_.value_or(record.command_position)};
  // A controller remembers few streams, and each failed write starts one. So none is opened without
  // a message until the acknowledgements of the earlier ones are durable.
  if (queue_.empty() && writes_.has_failed()) request.first = request.expected_position;
  // An untransmitted command of this boot can neither be a duplicate nor follow a later one.
  if (request.first.stream < context_.boot_stream ||
      (request.first.stream != context_.stream &&
       (queue_.empty() || queue_.front().may_have_arrived))) {
    request.anchor = record.command_position.stream;
  }
  return request;
}

void CommandSender::start_session(Duration handshake_round_trip) {
  position_.reset();
  announced_id_.reset();
  status_counter_ = 0;
  // The controller's first page may have been lost, or have waited for a failover.
  window_.record_round_trip(std::min(handshake_round_trip, kMinHelloTimeout));
  window_.clear_in_flight();
}

void CommandSender::handle_status(const StreamStatus& status, std::uint16_t counter,
                                  ControllerRecord& record) {
  if (counter <= status_counter_) return;
  status_counter_ = counter;
  unanswered_count_ = 0;
  const bool was_requesting = !queue_.empty() && !is_sendable(queue_.front());
  position_ = status.position;
  // An echo from an earlier boot gives an arbitrary value, which is almost always above the limit.
  const std::chrono::milliseconds round_trip{context_.get_timestamp() - status.echo};
  // One that is no newer than the last may answer a replayed command.
  const bool is_new = !last_echo_ || round_trip.count() < context_.get_timestamp() - *last_echo_;
  if (status.echo != 0 && status.echo != last_echo_ && is_new &&
      round_trip < kMaxCongestedTimeout) {
    last_echo_ = status.echo;
    window_.record_round_trip(round_trip);
  }

  if (status.closed_end && status.closed_end->stream == context_.stream) is_stream_closed_ = true;
  std::size_t completed_count = 0;
  for (; !queue_.empty(); ++completed_count) {
    const MessageState state = status.get_message_state(get_head());
    const bool is_closed = status.closed_end && status.closed_end->stream == get_head().stream;
    if (state == MessageState::kQueued && !is_closed) break;
    if (status.position.stream == get_head().stream) record.command_position = status.position;
    const bool is_acknowledged = state == MessageState::kAcknowledged;
    complete_head(is_acknowledged ? MessageState::kAcknowledged : MessageState::kFailed);
  }
  if (status.position == get_head()) record.command_position = status.position;
  if (completed_count > 0) window_.record_progress(completed_count);
  // The answer to a probe shows that the commands sent well before it are lost.
  const bool is_probe_answered = status.echo != 0 && status.echo == probe_timestamp_;
  const bool has_early_commands =
      window_.get_in_flight_count() > 1 && !queue_.empty() && is_sendable(queue_.front());
  if ((was_requesting && !has_early_commands) || is_probe_answered) window_.clear_in_flight();
}

void CommandSender::reset_backoff() {
  window_.reset_backoff();
  // The round trips of an outage leave a timeout of minutes, until an answer measures a new one.
  probe_at_ = window_.get_in_flight_count() > 0
                  ? std::min(probe_at_, last_sent_at_ + 2 * kMaxRetransmitTimeout)
                  : kNever;
}

Instant CommandSender::get_deadline() const {
  if (has_unsent_segment()) return Instant{};
  return std::max(earliest_retry_,
                  std::min(window_.get_deadline(), queue_.empty() ? kNever : probe_at_));
}

void CommandSender::send_next_segment(const ControllerRecord& record) {
  last_sent_at_ = context_.clock.get_time();
  earliest_retry_ = last_sent_at_ + std::min(context_.handshakes.get_congested_round_trip(),
                                             context_.estimate_busy_round_trip(record.report));
  probe_timestamp_ = 0;
  const bool is_probe_due = std::exchange(probe_at_, kNever) <= last_sent_at_;
  if (is_probe_due && !has_unsent_segment()) {
    const Segment probe = seal_request(record);
    probe_timestamp_ = parse_down_header(probe).value_or(DownHeader{}).timestamp;
    return send_segment(probe);
  }
  if (!has_unsent_segment()) {
    // A controller holds commands that arrive out of order only briefly, so all are sent again.
    window_.record_timeout(controller_);
    window_.shrink_to(1);
    window_.clear_in_flight();
    // A request is shorter than a command, and corrects a position taken from a replayed status.
    if (++unanswered_count_ > kMaxCommandRepeatCount) position_.reset();
  }
  const std::size_t index = window_.get_in_flight_count();
  QueuedCommand& command = *std::next(queue_.begin(), static_cast<std::ptrdiff_t>(index));
  const bool needs_request = index == 0 && !is_sendable(command);
  const bool is_announced = std::exchange(announced_id_, std::nullopt) == command.id;
  if (needs_request && !is_announced) send_segment(seal_request(record));
  // A controller that has answered will probably open the stream. Without waiting for that, each
  // queued stream of a pump that restarted several times takes one round trip instead of two.
  if (!needs_request || position_) {
    // The message follows in a call of its own, because a full queue has room for one segment only.
    if (has_message_tag(command) && !is_announced) {
      announced_id_ = command.id;
      return send_segment(seal_message_tag(record.keys, command));
    }
    command.may_have_arrived = true;
    send_segment(seal_command(record.keys, command));
  }
  window_.record_send();
}

Segment CommandSender::seal_request(const ControllerRecord& record) const {
  return context_.seal_control(record.keys, {.stream_request = make_request(record)});
}

void CommandSender::send_segment(const Segment& segment) const {
  // A refusal is handled like a loss, by the retransmission timer.
  std::ignore = context_.network.send_segment(controller_, segment, SegmentPriority::kExpedited);
}

const CommandSender::QueuedCommand& CommandSender::get_command(std::size_t index) const {
  return *std::next(queue_.begin(), static_cast<std::ptrdiff_t>(index));
}

bool CommandSender::is_sendable(const QueuedCommand& command) const {
  return position_ == get_head() && command.id.stream == get_head().stream;
}

bool CommandSender::has_unsent_segment() const {
  const std::size_t in_flight_count = window_.get_in_flight_count();
  if (in_flight_count >= queue_.size()) return false;
  if (in_flight_count == 0) return true;
  const QueuedCommand& next = get_command(in_flight_count);
  // After a gap in the ids, the controller needs a request.
  return window_.has_room() && position_ &&
         next.id == MessageId{get_head().stream, get_head().sequence + in_flight_count};
}

void CommandSender::complete_head(MessageState state) {
  const QueuedCommand& head = queue_.front();
  writes_.stage_command_state(controller_, head.id, state);
  if (state == MessageState::kFailed && !head.may_have_arrived)
    writes_.stage_valve_outcome(controller_, head.id, ValveOutcome::kRefused);
  queue_.pop_front();
}

Segment CommandSender::seal_command(const SessionKeys& keys, const Command& command) const {
  const DownHeader header{has_message_tag(command) ? SegmentType::kDownTaggedApplication
                                                   : SegmentType::kDownApplication,
                          truncate_sequence(command.id.sequence), context_.get_timestamp()};
  return seal_down_segment(context_.crypto, keys, header, command.id, command.payload);
}

Segment CommandSender::seal_message_tag(const SessionKeys& keys, const Command& command) const {
  // An id that is reused for another payload drops no message.
  const Digest hash = context_.crypto.compute_hash(
      {to_bytes("fieldmesh/1/message-tag"),
       encode_node_id(get_request_scope(command.request_id, context_.identity.get_id())),
       encode_integer<1>(command.payload.size()), command.payload, to_bytes(command.request_id)});
  const DownHeader header{SegmentType::kDownMessageTag, truncate_sequence(command.id.sequence),
                          context_.get_timestamp()};
  return seal_down_segment(context_.crypto, keys, header, command.id,
                           ByteView(hash).first(kMessageTagBytes));
}

}  // namespace fieldmesh
