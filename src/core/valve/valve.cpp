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
    // The pump has been told that the unstored close is applied.
    const bool is_duplicate = unstored_close_ != id && is_duplicate_close(id, command->request_tag);
    if (!is_duplicate) apply_close(id);
    report.outcome = is_duplicate ? ValveOutcome::kDuplicate : ValveOutcome::kApplied;
    report.request_tag = command->request_tag;
  } else if (command) {
    report = {id, ValveAction::kOpen, judge_open(id, *command, deadline), command->request_tag};
  }
  const bool opens = report.is_applied_open();
  if (!save_ledger()) return false;
  if (opens &&
      !(ledger_.reserve_correction(progress_.cursor) && save_unqueued_end(ValveOutcome::kNone)))
    return false;
  const Instant now = context_.clock.get_time();
  if (!store_.append_inbox(context_.pump_id, id, MessageKind::kValve,
                           encode_valve_report(report))) {
    return false;
  }
  report_deadline_ = now;
  if (unstored_close_ == id) unstored_close_.reset();
  ledger_.remove_unstored_tag(report.request_tag);
  if (!command || !opens) return true;
  const Instant expires_at = command->times.value_or(OpenTimes{}).expires_at;
  if (context_.clock.get_time() >= std::clamp(expires_at, deadline, deadline + kMaxWriteOverrun)) {
    ledger_.correct_outcome(store_.get_last_inbox_cursor(), ValveOutcome::kExpired);
  } else {
    ledger_.confirm_open_order(context_.pump_id);
    opened_by_ = id;
    opening_cursor_ = store_.get_last_inbox_cursor();
    first_queued_at_open_ = store_.get_outbox_range().first_queued;
    opening_end_ = ValveOutcome::kNone;
    set_close_time(now + command->duration);
  }
  save_ledger();
  return true;
}

bool Valve::is_duplicate_request(RequestTag tag) const {
  const auto parse_tag = [](ByteView payload) {
    const auto report = parse_valve_report(payload);
    return report ? report->request_tag : RequestTag{};
  };
  return tag != RequestTag{} && store_.has_request_tag(tag, parse_tag);
}

bool Valve::is_duplicate_close(MessageId id, RequestTag tag) const {
  return ledger_.is_unstored_duplicate(id, tag) || is_duplicate_request(tag);
}

bool Valve::apply_queued_close(const QueuedClose& close) {
  if (is_duplicate_close(close.id, close.tag)) return false;
  ledger_.add_unstored_tag(close.id, close.tag);
  apply_close(close.id);
  return true;
}

void Valve::apply_close(MessageId id) {
  set_close_time(std::nullopt);
  if (unstored_close_ <= id) {
    unstored_close_ = id;
    ledger_.record_close(context_.pump_id, context_.clock.get_time());
  }
  save_ledger();
}

void Valve::confirm_open_order() {
  ledger_.confirm_open_order(context_.pump_id);
  save_ledger();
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
  if (now >= ledger_deadline_) save_ledger();
  if (now < get_deadline()) return;
  if (close_at_ && now >= *close_at_) end_opening(ValveOutcome::kElapsed);
  report_deadline_ = queue_reports() ? kNever : now + kValveReportRetryInterval;
  if (opening_cursor_ > progress_.cursor) ledger_.confirm_open(opening_cursor_);
  save_ledger();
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
  return may_have_later_close(command.times.value_or(OpenTimes{})) ? ValveOutcome::kCancelled
                                                                   : ValveOutcome::kApplied;
}

bool Valve::may_have_later_close(const OpenTimes& times) const {
  if (ledger_.has_foreign_close_since(context_.pump_id, times.accepted_at)) return true;
  if (times.accepted_at > booted_at_) return false;
  // No clock spans the restart, so any close of an earlier boot may be the later command.
  if (ledger_.has_unordered_close(context_.pump_id)) return true;
  // The ledger lacks a close that the flash has refused, or that was lost with a disk.
  const Identity& identity = context_.identity;
  return times.may_precede_handover &&
         (context_.pump_id != identity.pump_id ||
          context_.revocations.may_have_missed_move({}, identity.get_id(), identity.pump_id));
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
  while (const auto message = read_inbox(progress_.cursor)) {
    ReportProgress progress{message->cursor, progress_.open_command, progress_.unqueued_end};
    const auto report = parse_valve_report(message->payload);
    if (message->kind != MessageKind::kValve || !report) {
      progress_ = progress;
      continue;
    }
    if (report->outcome == ValveOutcome::kApplied) {
      progress.open_command.reset();
      if (report->action == ValveAction::kOpen) progress.open_command = report->command_id;
    }
    if (!queue_report(*report, progress)) return false;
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

bool Valve::save_ledger() {
  const bool is_saved = ledger_.save_changes();
  ledger_deadline_ = is_saved ? kNever : context_.clock.get_time() + kValveReportRetryInterval;
  return is_saved;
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
