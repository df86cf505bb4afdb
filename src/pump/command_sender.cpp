#include "pump/command_sender.h"

#include <span>
#include <tuple>
#include <utility>

#include "pump/valve_status.h"

namespace fieldmesh {
namespace {

/// On a slow path, one transmission of an open is valid for 1.5 round trips instead.
constexpr Duration kMinOpenTransmissionLifetime = 2500ms;
/// It bounds how long a withdrawn open can still run. No open passes a slower path.
constexpr Duration kMaxOpenTransmissionLifetime = 30s;
/// If an open has waited this long for the pump, its controller may have joined the pump meanwhile.
constexpr Duration kMinHandoverTime = 1s;

/// The header of a control segment is longer than that of a message, so a whole Payload does not
/// fit.
constexpr std::size_t kControlOverheadBytes = kSegmentOverheadBytes + sizeof(DownHeader::salt);
/// Flags 2, request 24, anchor 8 and the count of closes 1.
constexpr std::size_t kMaxRequestBytes = 35;
constexpr std::size_t kQueuedCloseBytes = 20;
constexpr std::size_t kMaxNamedCloseCount = 7;
static_assert(kMaxNamedCloseCount <= QueuedCloses::capacity());
static_assert(kControlOverheadBytes + kMaxRequestBytes + kMaxNamedCloseCount * kQueuedCloseBytes <=
              kMaxSegmentBytes);

RequestTag get_request_tag(const Command& command) {
  return make_valve_status(command).command.request_tag;
}

bool is_restored_message(const Command& command) {
  return command.kind == MessageKind::kApplication &&
         command.valve_outcome == ValveOutcome::kUncertain;
}

bool has_message_tag(const Command& command) {
  return command.kind == MessageKind::kApplication && !command.request_id.empty();
}

}  // namespace

void CommandSender::restore_command(const Command& command, bool may_have_arrived) {
  QueuedCommand& queued = queue_.emplace_back(QueuedCommand{command});
  queued.may_have_arrived = may_have_arrived || command.valve_outcome != ValveOutcome::kNone;
  if (const auto valve = parse_valve_command(command.payload);
      valve && command.kind == MessageKind::kValve) {
    queued.action = valve->action;
  }
  if (queued.action == ValveAction::kClose) unconfirmed_close_ = command.id;
}

void CommandSender::enqueue_command(const Command& command, bool may_precede_handover) {
  window_.record_offer(has_unsent_segment());
  restore_command(command, /*may_have_arrived=*/false);
  if (command.id.stream == context_.stream) next_sequence_ = command.id.sequence + 1;
  QueuedCommand& queued = queue_.back();
  const Instant now = context_.clock.get_time();
  if (queued.action == ValveAction::kOpen) {
    queued.expires_at = command.accepted_at + make_valve_status(command).command.expiry;
    queued.may_precede_handover = may_precede_handover || command.wait_time >= kMinHandoverTime;
  } else if (queued.action == ValveAction::kClose) {
    withdraw_opens();
    if (window_.get_in_flight_count() > 0) probe_at_ = now;
  }
}

void CommandSender::handle_restore(bool has_record) {
  for (QueuedCommand& command : queue_) {
    command.may_have_arrived = true;
    // Without a record, neither the next boot nor handle_disk_change() would know of this doubt.
    // For a message, it also lets the next boot know of the restore.
    if (has_record && command.kind == MessageKind::kValve) continue;
    command.valve_outcome = advance_outcome(command.valve_outcome, ValveOutcome::kUncertain);
    writes_.stage_valve_outcome(controller_, command.id, ValveOutcome::kUncertain);
  }
}

void CommandSender::fail_restored_messages() { fail_commands_if(is_restored_message); }

bool CommandSender::has_restored_message() const {
  return std::ranges::any_of(queue_, is_restored_message);
}

void CommandSender::fail_commands_if(const std::function<bool(const QueuedCommand&)>& predicate) {
  const std::size_t failed_count = queue_.remove_if([&](const QueuedCommand& command) {
    if (!predicate(command)) return false;
    writes_.stage_command_state(controller_, command.id, MessageState::kFailed);
    return true;
  });
  if (failed_count > 0) window_.clear_in_flight();
}

void CommandSender::handle_disk_change(StreamId end) {
  for (QueuedCommand& command : queue_) {
    if (command.action != ValveAction::kOpen || command.id.stream >= end) continue;
    if (command.may_have_arrived || command.id.stream < context_.boot_stream)
      withdraw_uncertain_open(command);
  }
}

void CommandSender::handle_mount_change(Instant uptime) {
  handle_disk_change(context_.boot_stream);
  ClockBound clock;
  clock.add_sample(uptime, context_.clock.get_time());
  for (QueuedCommand& command : queue_) {
    if (command.action == ValveAction::kOpen && command.first_sent_at != kNever &&
        clock.get_lower_bound(command.first_sent_at) <= Instant{})
      withdraw_uncertain_open(command);
  }
}

void CommandSender::withdraw_uncertain_open(QueuedCommand& command) {
  command.may_have_arrived = true;
  command.expires_at = Instant{};
  writes_.stage_valve_outcome(controller_, command.id, ValveOutcome::kUncertain);
}

CommandSender::CancelPlan CommandSender::plan_cancel() const {
  CancelPlan plan;
  const bool keeps_closes = has_transmitted_open();
  for (const QueuedCommand& command : queue_) {
    if (!command.action) continue;
    const bool is_open = command.action == ValveAction::kOpen;
    if (command.may_have_arrived || (!is_open && keeps_closes)) {
      // A close with a request id may prove to be a duplicate.
      plan.needs_close = is_open || (plan.needs_close && get_request_tag(command) != RequestTag{});
      continue;
    }
    Command& cancelled = plan.cancelled_commands.emplace_back(static_cast<const Command&>(command));
    cancelled.state = MessageState::kFailed;
    cancelled.valve_outcome = advance_outcome(
        command.valve_outcome, get_unsent_outcome(command, ValveOutcome::kCancelled));
    cancelled.updated_at = context_.wall_clock.get_wall_time();
  }
  return plan;
}

void CommandSender::cancel_valve_commands() {
  if (withdraw_opens()) return;
  cancel_unsent_commands(ValveAction::kClose);
  unconfirmed_close_.reset();
  for (const QueuedCommand& command : queue_) {
    if (command.action == ValveAction::kClose) unconfirmed_close_ = command.id;
  }
}

bool CommandSender::has_valve_command() const {
  return std::ranges::any_of(
      queue_, [](const QueuedCommand& command) { return command.action.has_value(); });
}

bool CommandSender::has_queued_open() const {
  return std::ranges::find(queue_, ValveAction::kOpen, &QueuedCommand::action) != queue_.end();
}

bool CommandSender::has_transmitted_open() const {
  return std::ranges::any_of(queue_, [](const QueuedCommand& command) {
    return command.action == ValveAction::kOpen && command.may_have_arrived;
  });
}

ValveOutcome CommandSender::get_unsent_outcome(const Command& command, ValveOutcome outcome) const {
  return command.id.stream < context_.boot_stream ? ValveOutcome::kUnreported : outcome;
}

bool CommandSender::ends_with_close() const {
  const auto last = std::find_if(queue_.rbegin(), queue_.rend(),
                                 [](const QueuedCommand& command) { return command.action; });
  return last != queue_.rend() && last->action == ValveAction::kClose;
}

void CommandSender::fail_queued_commands() {
  while (!queue_.empty()) settle_head(MessageState::kFailed);
  window_.clear_in_flight();
}

StreamRequest CommandSender::make_request(const ControllerRecord& record) const {
  StreamRequest request{get_head(), position_.value_or(record.command_position)};
  // An untransmitted command of this boot can neither be a duplicate nor follow a later one.
  if (request.first.stream < context_.boot_stream ||
      (request.first.stream != context_.stream && queue_.front().may_have_arrived)) {
    request.anchor = record.command_position.stream;
  }
  return request;
}

void CommandSender::start_session(Duration handshake_round_trip) {
  position_.reset();
  announced_id_.reset();
  status_counter_ = 0;
  controller_clock_ = {};
  for (QueuedCommand& command : queue_) command.times.reset();
  is_disk_confirmed_ = false;
  // An idle controller may have confirmed the session only with its next keepalive.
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
  controller_clock_.add_sample(status.time, context_.clock.get_time());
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
  std::size_t settled_count = 0;
  for (; !queue_.empty(); ++settled_count) {
    const MessageState state = status.get_message_state(get_head());
    const bool is_closed = status.closed_end && status.closed_end->stream == get_head().stream;
    if (state == MessageState::kQueued && !is_closed) break;
    // handle_disk_change() must find it queued, because another disk may have run it.
    if (queue_.front().action == ValveAction::kOpen && !is_disk_confirmed_) break;
    if (status.position.stream == get_head().stream) record.command_position = status.position;
    const bool is_acknowledged = state == MessageState::kAcknowledged;
    if (const QueuedCommand& head = queue_.front(); head.action && is_acknowledged) {
      is_close_owed_ = false;
    } else if (head.action) {
      is_close_owed_ |= unconfirmed_close_ == head.id;
      writes_.record_valve_conflict(controller_);
    }
    settle_head(is_acknowledged ? MessageState::kAcknowledged : MessageState::kFailed);
  }
  if (is_close_owed_ && has_valve_command()) is_close_owed_ = false;
  if (status.position == get_head()) record.command_position = status.position;
  if (settled_count > 0) window_.record_progress(settled_count);
  // The answer to a probe shows that the commands sent well before it are lost.
  const bool is_probe_answered = status.echo != 0 && status.echo == probe_timestamp_;
  const bool has_early_commands =
      window_.get_in_flight_count() > 1 && !queue_.empty() && is_sendable(queue_.front());
  if ((was_requesting && !has_early_commands) || is_probe_answered) window_.clear_in_flight();
}

void CommandSender::confirm_close(MessageId id) {
  const auto close = std::ranges::find(queue_, id, &Command::id);
  if (!unconfirmed_close_ || close == queue_.end() || close->action != ValveAction::kClose) return;
  if (unconfirmed_close_ == id) unconfirmed_close_.reset();
  writes_.stage_valve_outcome(controller_, id, ValveOutcome::kApplied);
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
  return std::min(window_.get_deadline(), queue_.empty() ? kNever : probe_at_);
}

void CommandSender::send_next_segment(const ControllerRecord& record) {
  last_sent_at_ = context_.clock.get_time();
  probe_timestamp_ = 0;
  const bool is_probe_due = std::exchange(probe_at_, kNever) <= last_sent_at_;
  if (is_probe_due && !has_unsent_segment()) {
    const Segment probe = seal_request(record);
    probe_timestamp_ = parse_down_header(probe).value_or(DownHeader{}).timestamp;
    return send_segment(probe);
  }
  if (!has_unsent_segment()) {
    // A controller holds commands that arrive out of order only briefly, so all are sent again.
    window_.record_timeout();
    window_.shrink_to(1);
    window_.clear_in_flight();
    // A request is shorter than a command, and corrects a position taken from a replayed status.
    if (++unanswered_count_ > kMaxCommandRepeatCount) position_.reset();
  }
  const std::size_t index = window_.get_in_flight_count();
  QueuedCommand& command = *std::next(queue_.begin(), static_cast<std::ptrdiff_t>(index));
  const bool needs_request = index == 0 && !is_sendable(command);
  const bool is_announced = std::exchange(announced_id_, std::nullopt) == command.id;
  const bool is_request_due = !is_announced && index == 0 && (needs_request || has_blocked_close());
  if (is_request_due || (is_probe_due && has_blocked_close())) send_segment(seal_request(record));
  // A controller that has answered will probably open the stream. Without waiting for that, each
  // queued stream of a pump that restarted several times takes one round trip instead of two.
  if (!needs_request || (position_ && can_seal(command))) {
    // The message follows in a call of its own, because a full queue has room for one segment only.
    if (has_message_tag(command) && !is_announced) {
      announced_id_ = command.id;
      return send_segment(seal_message_tag(record.keys, command));
    }
    command.may_have_arrived = true;
    command.first_sent_at = std::min(command.first_sent_at, last_sent_at_);
    send_segment(seal_command(record, command));
  }
  window_.record_send();
}

QueuedCloses CommandSender::select_closes() {
  QueuedCloses closes;
  if (!unconfirmed_close_) return closes;
  std::vector<QueuedCommand*> candidates;
  for (QueuedCommand& command : queue_) {
    if (command.action != ValveAction::kClose) continue;
    // A close without a tag is never a duplicate, so it stands for the earlier ones.
    if (get_request_tag(command) == RequestTag{}) candidates.clear();
    candidates.push_back(&command);
  }
  std::ranges::reverse(candidates);
  const auto add_close = [&closes](QueuedCommand& command) {
    command.may_have_arrived = true;
    closes.push_back({command.id, get_request_tag(command)});
  };
  add_close(*candidates.front());
  const auto earlier_closes = std::span(candidates).subspan(1);
  if (close_offset_ >= earlier_closes.size()) close_offset_ = 0;
  while (closes.size() < kMaxNamedCloseCount && close_offset_ < earlier_closes.size())
    add_close(*earlier_closes[close_offset_++]);
  return closes;
}

Segment CommandSender::seal_request(const ControllerRecord& record) {
  const QueuedCloses closes = select_closes();
  return context_.seal_control(
      record.keys, {.request = make_request(record),
                    .accepts_receipt = !is_disk_confirmed_ && get_command(0).action.has_value(),
                    .queued_closes = closes});
}

void CommandSender::send_segment(const Segment& segment) const {
  // A refusal is handled like a loss, by the retransmission timer.
  std::ignore = context_.network.send_segment(controller_, segment, SegmentPriority::kExpedited);
}

const CommandSender::QueuedCommand& CommandSender::get_command(std::size_t index) const {
  return *std::next(queue_.begin(), static_cast<std::ptrdiff_t>(index));
}

void CommandSender::cancel_unsent_commands(ValveAction action, StreamId end) {
  const auto is_cancelled = [&](const QueuedCommand& command) {
    return command.action == action && !command.may_have_arrived && command.id.stream < end;
  };
  for (const QueuedCommand& command : queue_) {
    if (is_cancelled(command))
      writes_.stage_valve_outcome(controller_, command.id,
                                  get_unsent_outcome(command, ValveOutcome::kCancelled));
  }
  fail_commands_if(is_cancelled);
}

bool CommandSender::withdraw_opens(StreamId end) {
  cancel_unsent_commands(ValveAction::kOpen, end);
  for (QueuedCommand& command : queue_) {
    if (command.id.stream < end) command.expires_at = Instant{};
  }
  return has_transmitted_open();
}

bool CommandSender::is_sendable(const QueuedCommand& command) const {
  return position_ == get_head() && command.id.stream == get_head().stream && can_seal(command);
}

bool CommandSender::can_seal(const QueuedCommand& command) const {
  if (command.action && !is_disk_confirmed_) return false;
  return command.action != ValveAction::kOpen ||
         controller_clock_.is_fresh(context_.clock.get_time());
}

bool CommandSender::has_unsent_segment() const {
  const std::size_t in_flight_count = window_.get_in_flight_count();
  if (in_flight_count >= queue_.size()) return false;
  if (in_flight_count == 0) return true;
  const QueuedCommand& next = get_command(in_flight_count);
  // After a cancelled command, the controller needs a request.
  return window_.has_room() && position_ && can_seal(queue_.front()) && can_seal(next) &&
         next.id == MessageId{get_head().stream, get_head().sequence + in_flight_count};
}

void CommandSender::settle_head(MessageState state) {
  const QueuedCommand& head = queue_.front();
  writes_.stage_command_state(controller_, head.id, state);
  if (state == MessageState::kFailed && !head.may_have_arrived) {
    writes_.stage_valve_outcome(controller_, head.id,
                                get_unsent_outcome(head, ValveOutcome::kRefused));
  }
  if (unconfirmed_close_ == head.id) unconfirmed_close_.reset();
  queue_.pop_front();
}

bool CommandSender::may_have_had_other_pump(const ControllerRecord& record) const {
  const NodeId own_id = context_.identity.get_id();
  const AssignmentTableId table = context_.revocations.get_state().assignments.get_table_in_force();
  return record.report.provisioned_pump_id != own_id ||
         !context_.move_history.excludes_move(table.version, controller_, own_id);
}

Segment CommandSender::seal_command(const ControllerRecord& record, QueuedCommand& command) const {
  const SessionKeys& keys = record.keys;
  DownHeader header{SegmentType::kDownApplication, truncate_sequence(command.id.sequence),
                    context_.get_timestamp()};
  if (has_message_tag(command)) header.type = SegmentType::kDownTaggedApplication;
  if (command.kind == MessageKind::kValve) {
    header.type = SegmentType::kDownValve;
    header.deadline = compute_valve_deadline(command);
  }
  if (!command.action)
    return seal_down_segment(context_.crypto, keys, header, command.id, command.payload);
  ValveCommand valve = make_valve_status(command).command;
  // The nonce holds the deadline in whole milliseconds, and must determine the payload.
  if (header.deadline >= Instant{1ms}) {
    valve.times = command.times = command.times.value_or(OpenTimes{
        std::max(Instant{},
                 controller_clock_.get_lower_bound(command.accepted_at - command.wait_time)),
        controller_clock_.get_lower_bound(command.expires_at),
        command.may_precede_handover && may_have_had_other_pump(record)});
  }
  return seal_down_segment(context_.crypto, keys, header, command.id, encode_valve_command(valve));
}

Segment CommandSender::seal_message_tag(const SessionKeys& keys, const Command& command) const {
  // An id that another pump has used, or that is reused for another payload, drops no message.
  const Digest hash = context_.crypto.compute_hash(
      {to_bytes("fieldmesh/1/message-tag"), encode_node_id(context_.identity.get_id()),
       encode_integer<1>(command.payload.size()), command.payload, to_bytes(command.request_id)});
  const DownHeader header{SegmentType::kDownMessageTag, truncate_sequence(command.id.sequence),
                          context_.get_timestamp()};
  return seal_down_segment(context_.crypto, keys, header, command.id,
                           ByteView(hash).first(kMessageTagBytes));
}

Instant CommandSender::compute_valve_deadline(const QueuedCommand& command) const {
  if (command.expires_at <= context_.clock.get_time()) return Instant{};
  // The boot clock stops while the host is suspended, so the wall clock may end an open early.
  if (make_valve_status(command).expires_at <= context_.wall_clock.get_wall_time())
    return Instant{};
  // A relay can hold the segment, and the pump cannot withdraw it there.
  const Instant valid_until =
      context_.clock.get_time() +
      std::min(window_.scale_interval(kMinOpenTransmissionLifetime), kMaxOpenTransmissionLifetime);
  return controller_clock_.get_lower_bound(std::min(command.expires_at, valid_until));
}

}  // namespace fieldmesh
