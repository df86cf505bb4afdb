#include "pump_store/disk_loss_log.h"

#include "pump_store/clock_spans.h"
#include "pump_store/range_table.h"

namespace fieldmesh {
namespace {

/// Further evidence within this time belongs to the same loss, also after a restart.
constexpr auto kMinLossInterval = 1h;

void insert_refill(Database& database, NodeId source) {
  database.execute_statement("INSERT OR IGNORE INTO refills (source) VALUES (?)", source);
}

void mark_valve_closed(Database& database, NodeId source) {
  insert_refill(database, source);
  database.execute_statement("UPDATE refills SET is_valve_closed = 1 WHERE source = ?", source);
}

/// A refill also repeats the reports of earlier losses.
bool reports_abandoned_opening(const InboxMessage& message, const DiskLoss& loss, WallTime now) {
  if (message.kind != MessageKind::kValve) return false;
  const std::optional<ValveReport> report = parse_valve_report(message.payload);
  const WallTime sent_at = to_wall_time(message.sent_at).value_or(now);
  return report && report->outcome == ValveOutcome::kAbandoned && sent_at >= loss.started_at - 1s &&
         sent_at <= loss.started_at + kMaxValveDuration;
}

/// Returns false unless `message` is one that the loss had removed.
bool count_recovered_message(Database& database, const InboxMessage& message) {
  static_assert(to_underlying(RangeState::kPending) == 2, "see the index pending_ranges");
  const bool is_recovered = database.query_integer<bool>(
      "SELECT 1 FROM ranges INDEXED BY pending_ranges JOIN refills USING (source) "
      "WHERE state = 2 AND source = ?1 AND stream >> ?4 = ?2 >> ?4 AND first_sequence <= ?3 "
      "AND end_sequence > ?3 AND has_lost_messages",
      message.source, message.id.stream, message.id.sequence, kStreamIndexBitCount);
  if (!is_recovered) return false;
  database.execute_statement(
      "UPDATE refills SET recovered_count = recovered_count + 1,"
      "  first_sent_ms = iif(recovered_count = 0, ?2, min(first_sent_ms, ?2)),"
      "  last_sent_ms = max(last_sent_ms, ?2) WHERE source = ?1",
      message.source, to_column_time(message.sent_at));
  return true;
}

}  // namespace

std::optional<DiskLoss> load_disk_loss(const Database& database) {
  // Schema version 6 lacks the last column.
  Query row = database.start_query("SELECT * FROM disk_loss");
  if (!row.fetch_row()) return std::nullopt;
  DiskLoss loss{.started_at = row.get_time(0),
                .updated_at = row.get_time(1),
                .last_kept_cursor = row.get_integer<InboxCursor>(2),
                .is_empty = row.get_integer<bool>(4)};
  if (row.get_time(3) != WallTime{}) loss.last_kept_at = row.get_time(3);
  if (!row.is_null(5)) loss.first_started_at = row.get_time(5);
  return loss;
}

bool is_recent_loss(const Database& database, const DiskLoss& loss, WallTime now) {
  return RecentTimes(database, now, kLossAlarmDuration).contains_time(loss.updated_at);
}

void DiskLossLog::read_clock_spans(const Database& database, const PumpBatch& batch, WallTime now) {
  is_loss_expired_ = false;
  if (!batch.refilling_ids.empty()) first_started_at_ = find_first_start_time(database);
  if (batch.messages.empty() || is_replaced_) return;
  const std::optional<DiskLoss> loss = load_disk_loss(database);
  is_loss_expired_ = loss && !is_recent_loss(database, *loss, now);
}

void DiskLossLog::write_batch(Database& database, const PumpBatch& batch, WallTime now) const {
  if (!is_replaced_ && batch.messages.empty() && batch.refilling_ids.empty() &&
      closed_valve_ids_.empty()) {
    return;
  }
  std::optional<DiskLoss> loss = load_disk_loss(database);
  if (is_replaced_ || std::ranges::any_of(batch.refilling_ids, [&](NodeId source) {
        return is_new_loss(database, loss, source, now);
      })) {
    insert_loss(database, now);
    loss = load_disk_loss(database);
  }
  if (!loss) return;
  for (const NodeId source : closed_valve_ids_) mark_valve_closed(database, source);
  for (const NodeId source : batch.refilling_ids) {
    insert_refill(database, source);
    database.execute_statement("UPDATE refills SET has_lost_messages = 1 WHERE source = ?", source);
  }
  bool has_progress = !batch.refilling_ids.empty();
  if (!has_progress && is_loss_expired_) return;
  for (const InboxMessage& message : batch.messages) {
    has_progress |= count_recovered_message(database, message);
    if (reports_abandoned_opening(message, *loss, now)) mark_valve_closed(database, message.source);
  }
  if (has_progress) database.execute_statement("UPDATE disk_loss SET updated_at_ms = ?", now);
}

void DiskLossLog::handle_commit() {
  is_replaced_ = false;
  closed_valve_ids_.clear();
}

/// The last loss explains what `source` lacks, unless an earlier run has caught up with it since.
bool DiskLossLog::is_new_loss(const Database& database, const std::optional<DiskLoss>& last,
                              NodeId source, WallTime now) const {
  if (!last) return true;
  return last->last_kept_cursor < initial_cursor_ &&
         std::chrono::abs(now - last->updated_at) > kMinLossInterval &&
         database.query_integer<bool>(
             "SELECT (EXISTS (SELECT 1 FROM inbox WHERE source = ?1 AND cursor > ?2"
             "                AND cursor <= ?3)"
             "        OR EXISTS (SELECT 1 FROM pruned_sources WHERE source = ?1"
             "                   AND last_cursor > ?2)) "
             "AND NOT EXISTS (SELECT 1 FROM ranges WHERE source = ?1 AND state = ?4)",
             source, last->last_kept_cursor, initial_cursor_, RangeState::kPending);
}

void DiskLossLog::insert_loss(Database& database, WallTime now) const {
  database.execute_statement("DELETE FROM refills");
  // A counter that fell to an earlier value would look like a reset and further losses.
  database.execute_statement("UPDATE loss_totals SET lost_count = 0, recovered_count = 0");
  // A new database that has learned of no message is as empty as at its first start, whatever
  // commands it has accepted since.
  const bool is_unused = !is_replaced_ && initial_cursor_ == InboxCursor{} &&
                         !database.query_integer<bool>(
                             "SELECT 1 FROM ranges WHERE detected_at_ms < ? - 1000", started_at_);
  const WallTime first_started_at =
      is_unused ? first_started_at_.value_or(started_at_) : started_at_;
  database.execute_statement(
      "REPLACE INTO disk_loss (rowid, started_at_ms, updated_at_ms, last_kept_cursor,"
      "                        last_kept_at_ms, is_empty, first_started_at_ms) "
      "VALUES (1, ?1, ?2, ?3, (SELECT received_at_ms FROM inbox WHERE cursor = ?3),"
      "        ?3 = 0 AND NOT EXISTS (SELECT 1 FROM commands WHERE created_at_ms < ?4), ?4)",
      started_at_, now, initial_cursor_, first_started_at);
}

}  // namespace fieldmesh
