#include "pump_store/clock_runs.h"

#include <ctime>

#include "host/host_boot.h"

namespace fieldmesh {
namespace {

ClockRun read_clock_run(const Query& row) {
  return {row.get_integer<InboxCursor>(0),
          row.get_time(1),
          {row.get_integer<std::uint64_t>(2), row.get_time(3)}};
}

}  // namespace

HostBoot read_host_boot(WallTime now) {
  const std::uint64_t id = get_host_boot_id();
  timespec uptime{};
  ::clock_gettime(CLOCK_BOOTTIME, &uptime);
  return {id, now - std::chrono::seconds(uptime.tv_sec) -
                  std::chrono::floor<WallTime::duration>(std::chrono::nanoseconds(uptime.tv_nsec))};
}

void record_clock_run(Database& database, InboxCursor cursor, WallTime now) {
  const HostBoot boot = read_host_boot(now);
  const std::vector<ClockRun> last = load_clock_runs(database, 1);
  if (!last.empty() && last[0].boot.has_same_clock(boot)) return;
  database.execute_statement("REPLACE INTO clock_runs VALUES (?, ?, ?, ?)", cursor, now, boot.id,
                             boot.started_at);
}

std::optional<HostBoot> find_receiving_boot(const Database& database, InboxCursor cursor) {
  Query row = database.start_query(
      "SELECT * FROM clock_runs WHERE first_cursor <= ? ORDER BY first_cursor DESC LIMIT 1",
      cursor);
  if (!row.fetch_row()) return std::nullopt;
  return read_clock_run(row).boot;
}

std::vector<ClockRun> load_clock_runs(const Database& database, std::size_t max_count) {
  std::vector<ClockRun> runs;
  for (Query row = database.start_query(
           "SELECT * FROM clock_runs ORDER BY first_cursor DESC LIMIT ?", max_count);
       row.fetch_row();) {
    runs.push_back(read_clock_run(row));
  }
  return runs;
}

}  // namespace fieldmesh
