#include "core/valve/valve_ledger.h"

#include <algorithm>
#include <utility>

#include "core/transport/field_codec.h"

namespace fieldmesh {
namespace {

constexpr std::uint8_t kRecordVersion = 3;
/// Up to this version, a record has no unstored closes.
constexpr std::uint8_t kUntaggedRecordVersion = 2;
/// In a record of this version, an unused time follows the pump id of each close.
constexpr std::uint8_t kTimedRecordVersion = 1;

}  // namespace

ValveLedger::ValveLedger(MessageStore& store, InboxCursor reported_cursor) : store_(store) {
  if (const auto record = store.read_ledger_record(LedgerKind::kValve)) parse_record(*record);
  correct_unconfirmed_open(reported_cursor);
}

void ValveLedger::record_close(NodeId pump_id, Instant now) {
  Close& last = closes_[0];
  has_changes_ |= last.pump_id != pump_id;
  if (last.pump_id != pump_id) closes_[1] = last;
  last = {pump_id, now};
  if (ordered_pump_id_ != pump_id)
    has_changes_ |= std::exchange(ordered_pump_id_, kNoNode) != kNoNode;
}

void ValveLedger::confirm_open_order(NodeId pump_id) {
  if (std::ranges::any_of(closes_, [&](const Close& close) { return close.is_foreign(pump_id); }))
    has_changes_ |= std::exchange(ordered_pump_id_, pump_id) != pump_id;
}

bool ValveLedger::has_foreign_close_since(NodeId pump_id, Instant time) const {
  return std::ranges::any_of(closes_, [&](const Close& close) {
    return close.is_foreign(pump_id) && close.applied_at >= time;
  });
}

bool ValveLedger::has_unordered_close(NodeId pump_id) const {
  return ordered_pump_id_ != pump_id && std::ranges::any_of(closes_, [&](const Close& close) {
           return close.is_foreign(pump_id) && !close.applied_at;
         });
}

void ValveLedger::add_unstored_tag(MessageId id, RequestTag tag) {
  if (tag == RequestTag{} ||
      std::ranges::find(unstored_closes_, tag, &QueuedClose::tag) != unstored_closes_.end())
    return;
  unstored_closes_.push_back_evicting({id, tag});
  has_changes_ = true;
}

void ValveLedger::remove_unstored_tag(RequestTag tag) {
  QueuedClose* close = std::ranges::find(unstored_closes_, tag, &QueuedClose::tag);
  // An outdated entry in the record is harmless, so this waits for the next write.
  if (close != unstored_closes_.end()) unstored_closes_.erase(close);
}

bool ValveLedger::is_unstored_duplicate(MessageId id, RequestTag tag) const {
  const QueuedClose* close = std::ranges::find(unstored_closes_, tag, &QueuedClose::tag);
  return close != unstored_closes_.end() && close->id != id;
}

bool ValveLedger::reserve_correction(InboxCursor reported_cursor) {
  while (!corrections_.empty()) {
    const InboxCursor cursor = corrections_[0].cursor;
    const auto message = store_.read_inbox(InboxCursor{to_underlying(cursor) - 1});
    const bool is_evicted = !message || message->cursor != cursor;
    if (!is_evicted && !(corrections_.full() && cursor <= reported_cursor)) break;
    corrections_.erase(corrections_.begin());
  }
  return !corrections_.full();
}

void ValveLedger::correct_outcome(InboxCursor cursor, ValveOutcome outcome) {
  corrections_.push_back_evicting({cursor, outcome});
  has_changes_ = true;
}

void ValveLedger::confirm_open(InboxCursor cursor) {
  has_changes_ |= std::exchange(confirmed_cursor_, cursor) != cursor;
}

std::optional<InboxMessage> ValveLedger::read_inbox(InboxCursor cursor) const {
  std::optional<InboxMessage> message = store_.read_inbox(cursor);
  if (!message || message->kind != MessageKind::kValve) return message;
  const auto* correction = std::ranges::find(corrections_, message->cursor, &Correction::cursor);
  if (auto report = parse_valve_report(message->payload);
      report && correction != corrections_.end()) {
    report->outcome = correction->outcome;
    message->payload = encode_valve_report(*report);
  }
  return message;
}

bool ValveLedger::save_changes() {
  if (!has_changes_) return true;
  LedgerRecord record;
  Writer writer(record);
  writer.write_u8(kRecordVersion);
  for (const Close& close : closes_) writer.write_node_id(close.pump_id);
  writer.write_node_id(ordered_pump_id_).write_u64(to_underlying(confirmed_cursor_));
  writer.write_u8(static_cast<std::uint8_t>(unstored_closes_.size()));
  for (const auto& [id, tag] : unstored_closes_)
    writer.write_bytes(encode_message_id(id)).write_bytes(encode_request_tag(tag));
  for (const auto& [cursor, outcome] : corrections_)
    writer.write_u64(to_underlying(cursor)).write_u8(to_underlying(outcome));
  has_changes_ = !store_.save_ledger_record(LedgerKind::kValve, record);
  return !has_changes_;
}

void ValveLedger::parse_record(ByteView record) {
  Reader reader(record);
  const std::uint8_t version = reader.read_u8();
  if (version < kTimedRecordVersion || version > kRecordVersion) return;
  for (Close& close : closes_) {
    close.pump_id = reader.read_node_id();
    if (version == kTimedRecordVersion) read_instant(reader);
  }
  ordered_pump_id_ = reader.read_node_id();
  confirmed_cursor_ = InboxCursor{reader.read_u64()};
  for (int count = version > kUntaggedRecordVersion ? reader.read_u8() : 0; count > 0; --count)
    unstored_closes_.push_back_evicting({read_message_id(reader), RequestTag{reader.read_u64()}});
  while (reader.get_remaining_size() > sizeof(InboxCursor))
    corrections_.push_back_evicting(
        {InboxCursor{reader.read_u64()}, ValveOutcome{reader.read_u8()}});
}

void ValveLedger::correct_unconfirmed_open(InboxCursor reported_cursor) {
  std::optional<InboxCursor> unconfirmed_cursor;
  for (auto message = read_inbox(std::max(reported_cursor, confirmed_cursor_)); message;
       message = read_inbox(message->cursor)) {
    if (message->kind != MessageKind::kValve) continue;
    const auto report = parse_valve_report(message->payload);
    unconfirmed_cursor.reset();
    if (report && report->is_applied_open()) unconfirmed_cursor = message->cursor;
  }
  if (unconfirmed_cursor) correct_outcome(*unconfirmed_cursor, ValveOutcome::kUnreportedClosed);
}

}  // namespace fieldmesh
