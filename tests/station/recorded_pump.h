// Turns the commits of a simulated pump into a data directory that the station can read.
#pragma once

#include "pump/valve_event.h"
#include "pump_store/clock_runs.h"
#include "station/pump_directory.h"
#include "support/pump_store_fixture.h"

namespace fieldmesh::test {

struct RecordedCommit {
  PumpBatch batch;
  HostClocks clocks;
};

/// Replaces the records of this host's clock with those of the simulated one.
inline void write_clock_records(Database& database, const std::vector<RecordedCommit>& commits) {
  database.execute_script("DELETE FROM clock_runs; DELETE FROM clock_spans");
  std::optional<HostBoot> previous;
  int span_position = 0;
  for (const auto& [batch, clocks] : commits) {
    const HostBoot boot{clocks.boot_id, clocks.wall_time - clocks.uptime};
    if (!previous || !previous->has_same_clock(boot)) ++span_position;
    previous = boot;
    database.execute_statement(
        "INSERT INTO clock_spans VALUES (?1, ?2, ?3, ?4, ?4) ON CONFLICT DO UPDATE SET last_ms = "
        "?4",
        span_position, boot.id, boot.started_at, clocks.wall_time);
    if (batch.messages.empty()) continue;
    database.execute_statement("INSERT INTO clock_runs VALUES (?, ?, ?, ?)",
                               batch.messages.front().cursor, clocks.wall_time, boot.id,
                               boot.started_at);
  }
}

inline station::PumpDirectory write_pump_directory(const std::filesystem::path& path,
                                                   const std::vector<RecordedCommit>& commits) {
  std::filesystem::create_directory(path);
  station::PumpDirectory directory(path);
  Database database = open_station_database(directory.get_database_path()).value();
  database.execute_script("PRAGMA synchronous = OFF");
  ManualWallClock clock;
  SqlitePumpStore store(std::move(database), clock, /*reserved_bytes=*/0);
  for (const auto& [batch, clocks] : commits) {
    clock.time = clocks.wall_time;
    EXPECT_TRUE(store.commit_batch(batch));
  }
  Database writer(directory.get_database_path(), Database::Access::kReadWrite);
  writer.execute_script("PRAGMA synchronous = OFF; BEGIN");
  write_clock_records(writer, commits);
  writer.execute_script("COMMIT");
  return directory;
}

}  // namespace fieldmesh::test
