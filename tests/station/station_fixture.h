#pragma once

#include "station/schema.h"
#include "station/sqlite_pump_store.h"
#include "support/temporary_directory.h"

namespace fieldmesh::station {

/// The top bit is set, so that the id is negative in SQLite.
inline constexpr StreamId kStream{0xF000'0000'0000'0001};
inline constexpr WallTime kStartTime{std::chrono::days{20'000}};

inline InboxMessage make_message(std::uint32_t cursor, std::uint32_t source = 7,
                                 std::string_view payload = "reading") {
  return {InboxCursor{cursor},
          NodeId{source},
          {kStream, SequenceNumber{cursor}},
          MessageKind::kApplication,
          Payload(to_bytes(payload))};
}

struct ManualWallClock final : WallClock {
  WallTime get_wall_time() override { return time; }

  WallTime time = kStartTime;
};

/// A SqlitePumpStore in a temporary directory.
struct SqliteFixture {
  SqliteFixture() { reopen_store(); }

  void reopen_store(std::uintmax_t reserved_bytes = 0) {
    store.reset();
    store.emplace(open_station_database(path).value(), clock, reserved_bytes);
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "station.db";
  ManualWallClock clock;
  std::optional<SqlitePumpStore> store;
};

}  // namespace fieldmesh::station
