#include "pump_store/row_verification.h"

#include "pump_store/inbox_query.h"
#include "pump_store/migrations.h"
#include "pump_store/range_table.h"
#include "pump_store/sqlite_pump_store.h"
#include "pump_store/system_wall_clock.h"

namespace fieldmesh {

void verify_row_checksums(Database database) {
  if (database.query_integer<int>("PRAGMA user_version") < kFirstChecksumVersion) return;
  for (InboxFilter filter;;) {
    const std::vector<StoredMessage> messages = query_inbox(database, filter);
    if (messages.empty()) break;
    filter.advance_past(messages.back().message.cursor);
  }
  load_cursor_ranges(database);
  for (const NodeId source : list_range_sources(database, kNoNode, SIZE_MAX))
    load_ranges(database, source);

  SystemWallClock clock;
  const SqlitePumpStore store(std::move(database), clock);
  store.verify_commands();
  store.verify_settings();
  store.load_controllers();
  store.load_heard_devices();
  store.load_assigned_ids();
  store.load_table_version();
  store.load_valve_events();
  if (const auto damage = store.find_damage()) throw CorruptDatabaseError(*damage);
}

}  // namespace fieldmesh
