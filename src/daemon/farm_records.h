#pragma once

#include <filesystem>
#include <future>

#include "host/file_version.h"
#include "pump/quarantine.h"

namespace fieldmesh::daemon {

/// Reads the site list at `path`. The records are empty if it is missing, unusable or another
/// network's, because a pump must start without one.
FarmRecords load_farm_records(const std::filesystem::path& path, const RootPublicKey& root_key);

/// Detects the changes of a site list file, from its construction on.
class SiteListWatcher {
 public:
  SiteListWatcher(std::filesystem::path path, const RootPublicKey& root_key)
      : path_(std::move(path)), root_key_(root_key) {}

  /// Returns empty records unless the file has changed since the last call, and is usable. A large
  /// file is loaded on another thread, and a later call returns its records.
  FarmRecords load_changed_records();
  /// Returns the first bytes of the hash of the file as it was last loaded, if it was readable.
  std::optional<Bytes<4>> get_revision() const { return revision_; }

 private:
  struct Contents {
    std::optional<Bytes<4>> revision;
    FarmRecords records;
  };

  static std::optional<Bytes<4>> compute_revision(const std::filesystem::path& path);

  std::filesystem::path path_;
  RootPublicKey root_key_;
  FileVersion version_ = read_file_version(path_);
  std::optional<Bytes<4>> revision_ = compute_revision(path_);
  std::future<Contents> pending_contents_;
};

}  // namespace fieldmesh::daemon
