// The outcomes of valve commands that no message in the inbox has brought, such as a cancellation.
#pragma once

#include "pump/pump_store.h"
#include "pump_store/database.h"

namespace fieldmesh {

struct ValveChange {
  /// Increases with each change.
  std::uint64_t serial;
  /// The last message in the inbox at the time.
  InboxCursor after_cursor;
  NodeId controller;
  MessageId command_id;
};

/// Call it before the commands of `batch` are written. `last_cursor` excludes its messages.
void record_valve_changes(Database& database, const PumpBatch& batch, InboxCursor last_cursor);

/// True if a change shows what `report` says about `command`: an earlier one, or the one that ends
/// a command which still waits for the controller's status.
bool is_report_redundant(const Database& database, const ValveReport& report,
                         const Command& command);

/// Returns the first `max_count` changes after `after_serial` whose `after_cursor` is from `first`
/// to `last`, in order.
std::vector<ValveChange> query_valve_changes(const Database& database, std::uint64_t after_serial,
                                             InboxCursor first, InboxCursor last,
                                             std::size_t max_count);

}  // namespace fieldmesh
