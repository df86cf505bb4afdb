#include "daemon/database_origin.h"

#include <fstream>

namespace fieldmesh::daemon {

bool is_database_replaced(const DataDirectory& directory) {
  if (directory.is_restored()) return true;
  if (directory.get_boots().empty()) return false;
  // The daemon sets WAL mode in the file's header when it first opens a database, and a backup is
  // written without it.
  constexpr int kWriteVersionOffset = 18;
  constexpr int kWalWriteVersion = 2;
  std::ifstream file(directory.get_database_path(), std::ios::binary);
  return file.seekg(kWriteVersionOffset).get() != kWalWriteVersion;
}

}  // namespace fieldmesh::daemon
