#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <filesystem>

namespace fieldmesh {

/// Differs after each write or replacement of a file. The default is that of a missing file.
struct FileVersion {
  std::uint64_t inode = 0;
  std::int64_t size_bytes = 0;
  std::int64_t change_time_s = 0;
  std::int64_t change_time_ns = 0;

  bool operator==(const FileVersion&) const = default;

  /// A valve command must not wait for the parsing of such a file. 1 MiB takes about 25 ms.
  bool is_large() const { return size_bytes > (std::int64_t{1} << 20); }
};

inline FileVersion read_file_version(const std::filesystem::path& path) {
  struct stat file {};
  if (::stat(path.c_str(), &file) != 0) return {};
  return {file.st_ino, file.st_size, file.st_ctim.tv_sec, file.st_ctim.tv_nsec};
}

}  // namespace fieldmesh
