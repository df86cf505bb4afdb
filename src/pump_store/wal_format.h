// The parts of https://www.sqlite.org/walformat.html that the store reads or repairs itself.
#pragma once

#include <sys/types.h>

#include "pump_store/database.h"

namespace fieldmesh {

inline constexpr std::size_t kLogHeaderBytes = 32;
inline constexpr int kLogSaltOffset = 16;
inline constexpr std::size_t kFrameHeaderBytes = 24;

/// The beginning of the `-shm` file.
struct LogIndex {
  std::uint32_t unused_header[4];
  std::uint32_t frame_count;  // mxFrame
  std::uint32_t unused_middle[3];
  std::uint64_t salt;
  std::uint32_t unused_rest[14];
  std::uint32_t checkpointed_count;  // nBackfill
};

constexpr off_t get_frame_offset(std::uint32_t frame_index) {
  return static_cast<off_t>(kLogHeaderBytes +
                            frame_index * (kFrameHeaderBytes + kDatabasePageBytes));
}

sqlite3_file* get_main_file(sqlite3* connection);
/// Requires a connection in WAL mode that has read the database. Returns null if SQLite has built
/// the index on its heap, as on a read-only file system.
volatile LogIndex* find_log_index(sqlite3* connection);
volatile LogIndex& map_log_index(sqlite3* connection);
std::filesystem::path get_log_path(sqlite3* connection);

}  // namespace fieldmesh
