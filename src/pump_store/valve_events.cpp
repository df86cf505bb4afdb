#include "pump_store/valve_events.h"

#include "pump_store/clock_runs.h"

namespace fieldmesh {

HostClocks read_host_clocks(WallTime now) {
  const HostBoot boot = read_host_boot(now);
  return {now, boot.id, now - boot.started_at};
}

void write_valve_event(Database& database, const ValveEvent& event) {
  database.execute_statement(
      "INSERT INTO valve_events VALUES (?1, ?2, ?3, ?4, ?5, row_checksum(?1, ?2, ?5, ?3, ?4)) "
      "ON CONFLICT DO UPDATE "
      "SET boot_id = ?3, uptime_ms = ?4, time_ms = ?5, checksum = excluded.checksum "
      "WHERE boot_id != ?3 OR uptime_ms < ?4 "
      "OR checksum != row_checksum(controller, kind, time_ms, boot_id, uptime_ms)",
      event.controller, event.kind, event.time.boot_id, event.time.uptime.count(),
      event.time.wall_time);
}

std::vector<ValveEvent> load_valve_events(const Database& database) {
  std::vector<ValveEvent> events;
  for (Query row = database.start_query(
           "SELECT controller, kind, time_ms, boot_id, uptime_ms, checksum FROM valve_events");
       row.fetch_row();) {
    row.verify_checksum(5, "valve_events");
    events.push_back({row.get_integer<NodeId>(0),
                      row.get_integer<ValveEventKind>(1),
                      {row.get_time(2), row.get_integer<std::uint64_t>(3),
                       std::chrono::milliseconds(row.get_integer<std::int64_t>(4))}});
  }
  return events;
}

}  // namespace fieldmesh
