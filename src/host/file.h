// Whole-file reads, atomic durable writes and lock files.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <utility>

#include "host/result.h"

namespace fieldmesh {

/// Owns a POSIX file descriptor.
class FileDescriptor {
 public:
  explicit FileDescriptor(int descriptor = -1) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor();

  int get() const { return descriptor_; }
  bool is_open() const { return descriptor_ >= 0; }

 private:
  int descriptor_;
};

inline constexpr mode_t kPublicFileMode = 0644;
inline constexpr mode_t kSecretFileMode = 0600;
inline constexpr mode_t kSecretDirectoryMode = 0700;
inline constexpr std::size_t kDefaultMaxFileBytes = std::size_t{256} << 20U;

struct WriteOptions {
  mode_t mode = kPublicFileMode;
  /// If false, an existing file is an error and stays unchanged.
  bool overwrite = true;
  /// If false, the file is durable only after sync_file_system().
  bool sync = true;
};

/// Also reads pipes. A missing file, or one larger than `max_size`, is bad input.
[[nodiscard]] Result<std::string> read_file(const std::filesystem::path& path,
                                            std::size_t max_size = kDefaultMaxFileBytes);

/// After a crash, `path` has either its previous contents or all of `contents`.
[[nodiscard]] Result<> write_file_atomically(const std::filesystem::path& path,
                                             std::string_view contents, WriteOptions options = {});

/// Durably replaces the contents of the existing file `path` in its allocated blocks, so a full
/// disk does not prevent it. After a crash, each sector has its previous or its new contents.
[[nodiscard]] Result<> overwrite_file(const std::filesystem::path& path, std::string_view contents);

/// As write_file_atomically(), but it keeps the file `path`.spare with `max_size` bytes allocated,
/// and exchanges the two if the disk is full.
[[nodiscard]] Result<> write_file_with_spare(const std::filesystem::path& path,
                                             std::string_view contents, std::size_t max_size);

/// Durably creates `path` and its missing parents. `mode` applies to `path` alone, if it is new.
[[nodiscard]] Result<> ensure_directory(const std::filesystem::path& path, mode_t mode = 0755);

/// Makes the contents of the existing file `path` durable.
[[nodiscard]] Result<> sync_file(const std::filesystem::path& path);

/// Makes the creation, renaming and removal of the entries of `directory` durable.
[[nodiscard]] Result<> sync_directory(const std::filesystem::path& directory);

/// Removes what killed callers of write_file_atomically() have left below `directory`, if possible.
void remove_temporary_files(const std::filesystem::path& directory);

/// Makes the files and directories below `directory` durable, and returns the last failure. It
/// releases the POSIX locks that this process holds on them.
[[nodiscard]] Result<> sync_files(const std::filesystem::path& directory);

/// Makes every write to the file system that holds `directory` durable.
[[nodiscard]] Result<> sync_file_system(const std::filesystem::path& directory);

/// Locks the existing file or directory `path` exclusively until the result is destroyed. Fails
/// without waiting if another process holds the lock.
[[nodiscard]] Result<FileDescriptor> lock_path(const std::filesystem::path& path);

std::filesystem::path get_executable_path();

}  // namespace fieldmesh
