#include "pump_store/wal_format.h"

#include <fmt/format.h>

namespace fieldmesh {

sqlite3_file* get_main_file(sqlite3* connection) {
  sqlite3_file* file = nullptr;
  sqlite3_file_control(connection, "main", SQLITE_FCNTL_FILE_POINTER, static_cast<void*>(&file));
  return file;
}

volatile LogIndex* find_log_index(sqlite3* connection) {
  constexpr int kRegionBytes = 32768;
  sqlite3_file* file = get_main_file(connection);
  volatile void* region = nullptr;
  file->pMethods->xShmMap(file, 0, kRegionBytes, 0, &region);
  return static_cast<volatile LogIndex*>(region);
}

volatile LogIndex& map_log_index(sqlite3* connection) {
  volatile LogIndex* index = find_log_index(connection);
  if (index == nullptr) {
    throw DatabaseError(fmt::format("cannot map {}-shm", sqlite3_db_filename(connection, "main")));
  }
  return *index;
}

std::filesystem::path get_log_path(sqlite3* connection) {
  return sqlite3_filename_wal(sqlite3_db_filename(connection, "main"));
}

}  // namespace fieldmesh
