#include "core/valve/valve.h"

#include "core/transport/field_codec.h"

namespace fieldmesh {
namespace {

constexpr std::uint8_t kRecordVersion = 1;

}  // namespace

Valve::Valve(const TransportContext& context, MessageStore& store, Outbox& outbox)
    : context_(context),
      store_(store),
      outbox_(outbox),
      progress_(parse_progress(store.get_valve_record())) {}

bool Valve::store_command(MessageId id, ByteView payload, Instant deadline) {
  const Instant now = context_.clock.get_time();
  const auto command = parse_valve_command(payload);
  ValveReport report{.command_id = id, .outcome = ValveOutcome::kRefused};
  if (command) {
    report.action = command->action;
    report.outcome = now < deadline ? ValveOutcome::kApplied : ValveOutcome::kExpired;
  }
  if (!store_.append_inbox(context_.identity.pump_id, id, MessageKind::kValve,
                           encode_valve_report(report))) {
    return false;
  }
  report_deadline_ = now;
  if (report.outcome != ValveOutcome::kApplied) return true;
  if (command->action == ValveAction::kOpen) {
    opened_by_ = id;
    set_close_time(now + command->duration);
  } else {
    set_close_time(std::nullopt);
  }
  return true;
}

void Valve::disable_valve() {
  set_close_time(std::nullopt);
  report_deadline_ = kNever;
}

void Valve::run_timers() {
  const Instant now = context_.clock.get_time();
  if (now < get_deadline()) return;
  if (close_at_ && now >= *close_at_) set_close_time(std::nullopt);
  report_deadline_ = queue_reports() ? kNever : now + kValveReportRetryInterval;
}

Valve::ReportProgress Valve::parse_progress(ByteView record) {
  Reader reader(record);
  if (reader.read_u8() != kRecordVersion) return {};
  ReportProgress progress{InboxCursor{reader.read_u64()}};
  if (reader.get_remaining_size() > 0) progress.open_command = read_message_id(reader);
  return progress;
}

void Valve::set_close_time(std::optional<Instant> close_at) {
  const bool was_open = close_at_.has_value();
  close_at_ = close_at;
  if (close_at_.has_value() != was_open) context_.observer.on_valve_changed(!was_open);
}

bool Valve::queue_reports() {
  while (const auto message = store_.read_inbox(progress_.cursor)) {
    ReportProgress progress{message->cursor, progress_.open_command};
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
  const ValveOutcome outcome =
      progress_.open_command == opened_by_ ? ValveOutcome::kElapsed : ValveOutcome::kInterrupted;
  return queue_report({*progress_.open_command, ValveAction::kOpen, outcome}, {progress_.cursor});
}

bool Valve::queue_report(const ValveReport& report, const ReportProgress& progress) {
  if (!outbox_.append_message(MessageKind::kValve, encode_valve_report(report))) return false;
  progress_ = progress;
  ValveRecord record;
  Writer writer(record);
  writer.write_u8(kRecordVersion).write_u64(to_underlying(progress.cursor));
  if (progress.open_command) writer.write_bytes(encode_message_id(*progress.open_command));
  return store_.save_valve_record(record);
}

}  // namespace fieldmesh
