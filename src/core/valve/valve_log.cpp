#include "core/valve/valve_log.h"

#include <algorithm>
#include <tuple>

#include "core/transport/field_codec.h"
#include "core/valve/valve_segment.h"

namespace fieldmesh {
namespace {

constexpr std::uint8_t kProgressVersion = 2;
/// Stored records may have this version, which has no movement count.
constexpr std::uint8_t kUncountedProgressVersion = 1;

RequestTag parse_report_tag(ByteView payload) {
  const auto report = parse_valve_report(payload);
  return report ? report->request_tag : RequestTag{};
}

}  // namespace

ValveLog::ValveLog(const TransportContext& context, MessageStore& store, Outbox& outbox)
    : context_(context), store_(store), outbox_(outbox), report_end_(store.get_outbox_range().end) {
  load_progress();
}

bool ValveLog::has_request_tag(RequestTag tag) const {
  const auto has_tag = [tag](const UnstoredCommand& command) {
    return command.report.request_tag == tag;
  };
  return tag != RequestTag{} && (std::ranges::any_of(unstored_commands_, has_tag) ||
                                 store_.has_request_tag(tag, parse_report_tag));
}

void ValveLog::record_command(NodeId pump_id, const ValveReport& report) {
  run_timers();  // The end of the previous opening precedes this command.
  unstored_commands_.push_back_evicting({pump_id, report});
  count_movement(1);
  if (report.action == ValveAction::kOpen) {
    opened_by_ = report.command_id;
    opening_end_ = ValveOutcome::kNone;
  }
  std::ignore = store_commands();  // run_timers() repeats a failed write.
  deadline_ = Instant{};
}

void ValveLog::record_end(ValveOutcome outcome) {
  opening_end_ = outcome;
  if (outcome == ValveOutcome::kAbandoned) count_movement(kFailsafeMovementCount);
  deadline_ = Instant{};
}

void ValveLog::count_movement(std::uint16_t count) {
  movement_count_ = static_cast<std::uint16_t>(movement_count_ + count);
  is_count_saved_ = false;
  moved_at_ = context_.clock.get_time();
}

void ValveLog::run_timers() {
  const Instant now = context_.clock.get_time();
  if (now < deadline_) return;
  const bool is_stored = store_commands();
  deadline_ = is_stored && queue_reports() ? kNever : now + kValveReportRetryInterval;
  // The next boot would report a restart instead. A failed write is repeated with the report.
  if (is_stored && deadline_ != kNever && opening_end_ != ValveOutcome::kNone)
    std::ignore = save_unqueued_end(opening_end_);
  if (!is_count_saved_ && !save_progress(progress_)) deadline_ = now + kValveReportRetryInterval;
}

void ValveLog::load_progress() {
  Reader reader(store_.get_valve_record());
  const std::uint8_t version = reader.read_u8();
  if (version == kProgressVersion || version == kUncountedProgressVersion) {
    progress_.cursor = InboxCursor{reader.read_u64()};
    if (version == kProgressVersion) movement_count_ = reader.read_u16();
    if (reader.get_remaining_size() > 1) progress_.open_command = read_message_id(reader);
    if (reader.get_remaining_size() > 0) progress_.unqueued_end = ValveOutcome{reader.read_u8()};
  }
  // The previous boot may have ended between the record of a command and that of its count.
  InboxCursor cursor = progress_.cursor;
  while (const auto message = store_.read_inbox(cursor)) {
    cursor = message->cursor;
    if (message->kind != MessageKind::kValve) continue;
    ++movement_count_;
    is_count_saved_ = false;
    return;
  }
}

bool ValveLog::store_commands() {
  while (!unstored_commands_.empty()) {
    const auto& [pump_id, report] = unstored_commands_[0];
    if (report.action == ValveAction::kOpen && !save_unqueued_end(ValveOutcome::kNone))
      return false;
    if (!store_.append_inbox(pump_id, report.command_id, MessageKind::kValve,
                             encode_valve_report(report))) {
      return false;
    }
    unstored_commands_.erase(unstored_commands_.begin());
    context_.observer.on_inbox_changed();
  }
  return true;
}

bool ValveLog::queue_reports() {
  while (const auto message = store_.read_inbox(progress_.cursor)) {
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
  if (!progress_.open_command) return true;
  const ValveOutcome earlier_end = progress_.unqueued_end == ValveOutcome::kNone
                                       ? ValveOutcome::kInterrupted
                                       : progress_.unqueued_end;
  const ValveOutcome outcome = progress_.open_command == opened_by_ ? opening_end_ : earlier_end;
  if (outcome == ValveOutcome::kNone) return true;
  return queue_report({*progress_.open_command, ValveAction::kOpen, outcome}, {progress_.cursor});
}

bool ValveLog::queue_report(const ValveReport& report, const ReportProgress& progress) {
  if (!outbox_.append_message(MessageKind::kValve, encode_valve_report(report))) return false;
  report_end_ = store_.get_outbox_range().end;
  progress_ = progress;
  return save_progress(progress);
}

bool ValveLog::save_unqueued_end(ValveOutcome outcome) {
  if (progress_.unqueued_end == outcome) return true;
  if (!save_progress({progress_.cursor, progress_.open_command, outcome})) return false;
  progress_.unqueued_end = outcome;
  return true;
}

bool ValveLog::save_progress(const ReportProgress& progress) {
  ValveRecord record;
  Writer writer(record);
  writer.write_u8(kProgressVersion)
      .write_u64(to_underlying(progress.cursor))
      .write_u16(movement_count_);
  if (progress.open_command) writer.write_bytes(encode_message_id(*progress.open_command));
  if (progress.unqueued_end != ValveOutcome::kNone)
    writer.write_u8(to_underlying(progress.unqueued_end));
  if (!store_.save_valve_record(record)) return false;
  is_count_saved_ = true;
  return true;
}

}  // namespace fieldmesh
