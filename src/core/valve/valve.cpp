#include "core/valve/valve.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "core/transport/field_codec.h"

namespace fieldmesh {
namespace {

constexpr std::uint8_t kRecordVersion = 1;
/// The write of an open may end this long after its transmission's deadline, but not after its
/// expiry. Otherwise an open that arrives just before that deadline would expire early.
constexpr Duration kMaxWriteOverrun = 1s;

}  // namespace

Valve::Valve(const TransportContext& context, MessageStore& store, Outbox& outbox)
    : context_(context),
      store_(store),
      outbox_(outbox),
      progress_(parse_progress(store.get_valve_record())),
      report_end_(store.get_outbox_range().end) {}

std::optional<ValveStatement> Valve::make_statement() const {
  if (report_deadline_ != kNever || outbox_.get_head().sequence < report_end_) return std::nullopt;
  return ValveStatement{close_at_ ? opened_by_ : std::nullopt};
}

bool Valve::store_command(MessageId id, ByteView payload, Instant deadline) {
  const auto command = parse_valve_command(payload);
  ValveReport report{.command_id = id, .outcome = ValveOutcome::kRefused};
  if (command && command->action == ValveAction::kClose) {
    // A request may have applied it already, in place of an earlier close.
    const bool is_duplicate = unstored_close_ != id && is_duplicate_request(command->request_tag);
    if (!is_duplicate) apply_close(id);
    report.outcome = is_duplicate ? ValveOutcome::kDuplicate : ValveOutcome::kApplied;
    report.request_tag = command->request_tag;
  } else if (command) {
    report = {id, ValveAction::kOpen, judge_open(id, *command, deadline), command->request_tag};
  }
  const bool opens =
      report.action == ValveAction::kOpen && report.outcome == ValveOutcome::kApplied;
  if (opens && (stalled_open_ || !save_unqueued_end(ValveOutcome::kNone))) return false;
  const Instant now = context_.clock.get_time();
  if (!store_.append_inbox(context_.pump_id, id, MessageKind::kValve,
                           encode_valve_report(report))) {
    return false;
  }
  report_deadline_ = now;
  if (unstored_close_ == id) unstored_close_.reset();
  if (!command || !opens) return true;
  const Instant expires_at = command->times.value_or(OpenTimes{}).expires_at;
  if (context_.clock.get_time() >= std::clamp(expires_at, deadline, deadline + kMaxWriteOverrun)) {
    stalled_open_ = id;
  } else {
    opened_by_ = id;
    first_queued_at_open_ = store_.get_outbox_range().first_queued;
    opening_end_ = ValveOutcome::kNone;
    set_close_time(now + command->duration);
  }
  return true;
}

bool Valve::is_duplicate_request(RequestTag tag) const {
  return tag != RequestTag{} && store_.has_request_tag(tag);
}

void Valve::apply_close(MessageId id) {
  unstored_close_ = std::max(unstored_close_.value_or(id), id);
  if (std::exchange(last_close_pump_id_, context_.pump_id) != context_.pump_id)
    previous_pump_close_at_ = last_close_at_;
  last_close_at_ = context_.clock.get_time();
  set_close_time(std::nullopt);
}

void Valve::end_opening(ValveOutcome outcome) {
  if (!close_at_) return;
  opening_end_ = outcome;
  set_close_time(std::nullopt);
  report_deadline_ = context_.clock.get_time();
}

void Valve::disable_valve() {
  set_close_time(std::nullopt);
  report_deadline_ = kNever;
}

void Valve::run_timers() {
  if (close_at_ && has_pump_lost_disk()) abandon_opening();
  const Instant now = context_.clock.get_time();
  if (now < get_deadline()) return;
  if (close_at_ && now >= *close_at_) end_opening(ValveOutcome::kElapsed);
  report_deadline_ = queue_reports() ? kNever : now + kValveReportRetryInterval;
  // The next boot would report a restart instead. A failed write is repeated with the report.
  if (report_deadline_ != kNever && opening_end_ != ValveOutcome::kNone)
    std::ignore = save_unqueued_end(opening_end_);
}

Valve::ReportProgress Valve::parse_progress(ByteView record) {
  Reader reader(record);
  if (reader.read_u8() != kRecordVersion) return {};
  ReportProgress progress{InboxCursor{reader.read_u64()}};
  if (reader.get_remaining_size() > 1) progress.open_command = read_message_id(reader);
  if (reader.get_remaining_size() > 0) progress.unqueued_end = ValveOutcome{reader.read_u8()};
  return progress;
}

ValveOutcome Valve::judge_open(MessageId id, const ValveCommand& command, Instant deadline) const {
  if (is_duplicate_request(command.request_tag)) return ValveOutcome::kDuplicate;
  if (unstored_close_ && id < *unstored_close_) return ValveOutcome::kCancelled;
  if (context_.clock.get_time() >= deadline) return ValveOutcome::kExpired;
  return has_foreign_close_since(command.times.value_or(OpenTimes{}).accepted_at)
             ? ValveOutcome::kCancelled
             : ValveOutcome::kApplied;
}

bool Valve::has_foreign_close_since(Instant time) const {
  const std::optional<Instant> closed_at =
      last_close_pump_id_ == context_.pump_id ? previous_pump_close_at_ : last_close_at_;
  if (closed_at) return *closed_at >= time;
  if (time > booted_at_) return false;
  // The time of an earlier boot's close is unknown. It precedes each open that has run after it,
  // and thus the later opens of the same pump.
  bool has_close = false;
  for (auto message = store_.read_inbox({}); message;
       message = store_.read_inbox(message->cursor)) {
    const auto report = parse_valve_report(message->payload);
    if (message->kind != MessageKind::kValve || !report ||
        report->outcome != ValveOutcome::kApplied)
      continue;
    const bool is_foreign = message->source != context_.pump_id;
    if (is_foreign && report->action == ValveAction::kClose) has_close = true;
    if (!is_foreign && report->action == ValveAction::kOpen) has_close = false;
  }
  return has_close;
}

bool Valve::has_pump_lost_disk() const {
  return outbox_.get_backlog_count() > outbox_.get_queued_count() &&
         store_.get_outbox_range().first_queued > first_queued_at_open_;
}

void Valve::set_close_time(std::optional<Instant> close_at) {
  const bool was_open = close_at_.has_value();
  close_at_ = close_at;
  if (close_at_.has_value() != was_open) context_.observer.on_valve_changed(!was_open);
}

bool Valve::queue_reports() {
  while (const auto message = store_.read_inbox(progress_.cursor)) {
    ReportProgress progress{message->cursor, progress_.open_command, progress_.unqueued_end};
    auto report = parse_valve_report(message->payload);
    if (message->kind != MessageKind::kValve || !report) {
      progress_ = progress;
      continue;
    }
    const bool is_stalled = stalled_open_ == message->id;
    if (is_stalled) report->outcome = ValveOutcome::kExpired;
    if (report->outcome == ValveOutcome::kApplied) {
      progress.open_command.reset();
      if (report->action == ValveAction::kOpen) progress.open_command = report->command_id;
    }
    const bool is_saved = queue_report(*report, progress);
    // The report can be queued although its progress is not saved.
    if (is_stalled && progress_.cursor == message->cursor) stalled_open_.reset();
    if (!is_saved) return false;
  }
  if (close_at_ || !progress_.open_command) return true;
  const ValveOutcome earlier_end = progress_.unqueued_end == ValveOutcome::kNone
                                       ? ValveOutcome::kInterrupted
                                       : progress_.unqueued_end;
  const ValveOutcome outcome = progress_.open_command == opened_by_ ? opening_end_ : earlier_end;
  if (outcome == ValveOutcome::kNone) return true;
  return queue_report({*progress_.open_command, ValveAction::kOpen, outcome}, {progress_.cursor});
}

bool Valve::queue_report(const ValveReport& report, const ReportProgress& progress) {
  if (!outbox_.append_message(MessageKind::kValve, encode_valve_report(report))) return false;
  report_end_ = store_.get_outbox_range().end;
  progress_ = progress;
  return save_progress(progress);
}

bool Valve::save_unqueued_end(ValveOutcome outcome) {
  if (progress_.unqueued_end == outcome) return true;
  if (!save_progress({progress_.cursor, progress_.open_command, outcome})) return false;
  progress_.unqueued_end = outcome;
  return true;
}

bool Valve::save_progress(const ReportProgress& progress) {
  ValveRecord record;
  Writer writer(record);
  writer.write_u8(kRecordVersion).write_u64(to_underlying(progress.cursor));
  if (progress.open_command) writer.write_bytes(encode_message_id(*progress.open_command));
  if (progress.unqueued_end != ValveOutcome::kNone)
    writer.write_u8(to_underlying(progress.unqueued_end));
  return store_.save_valve_record(record);
}

}  // namespace fieldmesh
