#pragma once

#include "core/identity/identity.h"
#include "daemon/boot_history.h"
#include "host/file.h"

namespace fieldmesh::daemon {

/// The contents of node.json.
struct Manifest {
  int version = 0;  // Of the file when it was loaded.
  NodeId node{};
  PublicKey public_key{};
  RootPublicKey root_key{};
  BootHistory boots;
  /// The status change time of the file `anchor`, which no copy of the directory preserves.
  std::optional<std::int64_t> anchor_time_ns;
};

/// A node's data directory, locked for the lifetime of the object.
class DataDirectory {
 public:
  /// Creates `path` if necessary. Fails if it is in use or belongs to another identity.
  [[nodiscard]] static Result<DataDirectory> open_directory(const std::filesystem::path& path,
                                                            const Identity& identity);

  std::filesystem::path get_flash_path() const { return path_ / "flash.bin"; }
  std::filesystem::path get_database_path() const { return path_ / "station.db"; }

  /// True if the directory is a backup or another copy, until mark_current() succeeds.
  bool is_restored() const { return is_restored_; }
  /// Records that the stored revocation state is not older than the mesh's.
  [[nodiscard]] Result<> mark_current();

  const BootHistory& get_boots() const { return manifest_.boots; }
  /// get_boots() includes `boot` even if saving it fails.
  [[nodiscard]] Result<> record_boot(const BootRecord& boot);

 private:
  DataDirectory(std::filesystem::path path, FileDescriptor lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}

  std::filesystem::path get_manifest_path() const { return path_ / "node.json"; }
  std::filesystem::path get_anchor_path() const { return path_ / "anchor"; }
  Result<> upgrade_manifest();
  Result<> detect_restore();
  std::vector<std::filesystem::path> list_store_files() const;
  Result<> create_manifest(const Identity& identity);
  Result<> load_manifest(const Identity& identity);
  Result<> save_manifest() const;

  std::filesystem::path path_;
  FileDescriptor lock_;
  Manifest manifest_;
  bool is_restored_ = false;
};

}  // namespace fieldmesh::daemon
