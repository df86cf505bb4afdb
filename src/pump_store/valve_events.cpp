#include "pump_store/valve_events.h"

#include <map>
#include <utility>

#include "pump/store_error.h"
#include "pump_store/clock_runs.h"

namespace fieldmesh {

HostClocks read_host_clocks(WallTime now) {
  const HostBoot boot = read_host_boot(now);
  return {now, boot.id, now - boot.started_at};
}

void write_valve_event(Database& database, const ValveEvent& event) {
  database.execute_statement(
      "INSERT INTO valve_events VALUES (?1, ?2, ?3, ?4, ?5) ON CONFLICT DO UPDATE "
      "SET boot_id = ?3, uptime_ms = ?4, time_ms = ?5 WHERE boot_id != ?3 OR uptime_ms < ?4",
      event.controller, event.kind, event.time.boot_id, event.time.uptime.count(),
      event.time.wall_time);
}

std::vector<ValveEvent> load_valve_events(const Database& database) {
  std::vector<ValveEvent> events;
  for (Query row = database.start_query(
           "SELECT controller, kind, time_ms, boot_id, uptime_ms FROM valve_events");
       row.fetch_row();) {
    events.push_back({row.get_integer<NodeId>(0),
                      row.get_integer<ValveEventKind>(1),
                      {row.get_time(2), row.get_integer<std::uint64_t>(3),
                       std::chrono::milliseconds(row.get_integer<std::int64_t>(4))}});
  }
  return events;
}

std::vector<ValveEvent> load_rebased_valve_events(const Database& database, std::uint64_t boot_id) {
  // How long before the running boot each earlier one began, at least.
  std::map<std::uint64_t, std::chrono::milliseconds> offsets;
  try_store_access([&] {
    std::chrono::milliseconds sum{};
    for (Query row = database.start_query(
             "SELECT host_boot_id, max(last_ms - booted_at_ms) FROM clock_spans "
             "WHERE host_boot_id != ? GROUP BY host_boot_id ORDER BY max(position) DESC",
             boot_id);
         row.fetch_row();) {
      sum += std::chrono::milliseconds(row.get_integer<std::int64_t>(1));
      offsets[row.get_integer<std::uint64_t>(0)] = sum;
    }
  });
  std::vector<ValveEvent> events = load_valve_events(database);
  for (ValveEvent& event : events) {
    const std::uint64_t event_boot_id = std::exchange(event.time.boot_id, boot_id);
    if (event_boot_id != boot_id)
      event.time.uptime = std::min(event.time.uptime - offsets[event_boot_id], 0ms);
  }
  return events;
}

}  // namespace fieldmesh
