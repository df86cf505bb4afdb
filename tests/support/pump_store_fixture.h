#pragma once

#include "pump_store/schema.h"
#include "pump_store/sqlite_pump_store.h"
#include "support/temporary_directory.h"

namespace fieldmesh {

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

/// The messages of source 7 from `first` to just before `end`, sent at kStartTime plus their
/// sequence numbers in seconds. Pump 1 is their holder.
inline ReadingRange make_reading_range(RangeState state, std::uint32_t first, std::uint32_t end,
                                       StreamId stream = kStream) {
  const auto get_send_time = [stream](std::uint32_t sequence) {
    if (stream == kUnknownStream) return PumpTime{};
    return to_pump_time(kStartTime.time_since_epoch() + std::chrono::seconds{sequence});
  };
  return {.source = NodeId{7},
          .first = {stream, SequenceNumber{first}},
          .end = SequenceNumber{end},
          .state = state,
          .holder = NodeId{1},
          .first_sent_at = get_send_time(first),
          .last_sent_at = get_send_time(end - 1),
          .detected_at = to_pump_time(kStartTime.time_since_epoch())};
}

/// Counts the instructions that SQLite executes on one connection, which no load changes.
class InstructionCounter {
 public:
  explicit InstructionCounter(const Database& database) {
    sqlite3_progress_handler(
        database.get_handle(), 1,
        [](void* count) {
          ++*static_cast<std::size_t*>(count);
          return 0;
        },
        &count_);
  }

  std::size_t take_count() { return std::exchange(count_, 0); }

 private:
  std::size_t count_ = 0;
};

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

  /// Makes the last clock span `duration` longer, as if the pump had run on.
  void add_uptime(WallTime::duration duration) const {
    Database(path, Database::Access::kReadWrite)
        .execute_statement(
            "UPDATE clock_spans SET last_ms = last_ms + ? "
            "WHERE position = (SELECT max(position) FROM clock_spans)",
            duration.count());
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "station.db";
  ManualWallClock clock;
  std::optional<SqlitePumpStore> store;
};

}  // namespace fieldmesh
