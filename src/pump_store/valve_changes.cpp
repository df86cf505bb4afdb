#include "pump_store/valve_changes.h"

#include "pump/valve_status.h"

namespace fieldmesh {

void record_valve_changes(Database& database, const PumpBatch& batch, InboxCursor last_cursor) {
  std::set<std::pair<NodeId, MessageId>> reported;
  for (const InboxMessage& message : batch.messages) {
    last_cursor = message.cursor;
    if (message.kind != MessageKind::kValve) continue;
    if (const auto report = parse_valve_report(message.payload))
      reported.emplace(message.source, report->command_id);
  }
  for (const Command& command : batch.commands) {
    if (command.kind != MessageKind::kValve || is_outcome_pending(command.valve_outcome) ||
        reported.contains({command.destination, command.id})) {
      continue;
    }
    database.execute_statement(
        "INSERT INTO valve_changes SELECT NULL, ?1, ?2, ?3, ?4 WHERE ?5 IS NOT "
        "(SELECT valve_outcome FROM commands WHERE destination = ?2 AND stream = ?3 AND sequence = "
        "?4)",
        last_cursor, command.destination, command.id.stream, command.id.sequence,
        command.valve_outcome);
  }
}

bool is_report_redundant(const Database& database, const ValveReport& report,
                         const Command& command) {
  if (is_outcome_pending(command.valve_outcome)) return true;
  return report.outcome == ValveOutcome::kApplied &&
         make_valve_status(command).state == ValveCommandState::kApplied &&
         database.query_integer<bool>(
             "SELECT EXISTS (SELECT 1 FROM valve_changes WHERE destination = ? AND stream = ? AND "
             "sequence = ?)",
             command.destination, command.id.stream, command.id.sequence);
}

std::vector<ValveChange> query_valve_changes(const Database& database, std::uint64_t after_serial,
                                             InboxCursor first, InboxCursor last,
                                             std::size_t max_count) {
  std::vector<ValveChange> changes;
  for (Query row = database.start_query(
           "SELECT * FROM valve_changes WHERE after_cursor BETWEEN ? AND ? AND serial > ? "
           "ORDER BY after_cursor, serial LIMIT ?",
           first, last, after_serial, max_count);
       row.fetch_row();) {
    changes.push_back({row.get_integer<std::uint64_t>(0),
                       row.get_integer<InboxCursor>(1),
                       row.get_integer<NodeId>(2),
                       {row.get_integer<StreamId>(3), row.get_integer<SequenceNumber>(4)}});
  }
  return changes;
}

}  // namespace fieldmesh
