#pragma once

#include <filesystem>
#include <future>
#include <memory>
#include <mutex>
#include <set>
#include <unordered_map>

#include "host/file_version.h"
#include "host/site_history.h"
#include "station/pump_directory.h"

namespace fieldmesh::station {

struct SiteSelection {
  /// Empty for a device that the list lacks.
  std::optional<SiteKey> key;
  /// Every device that is or was installed there.
  std::set<NodeId> devices;
};

/// The time that one device spent at one site.
struct Installation {
  std::optional<SiteKey> key;
  std::string_view site_name;
  WallTime begin = WallTime::min();
  WallTime end = WallTime::max();
};

/// Finds a site by the id of any device that is or was installed there.
class SiteIndex {
 public:
  explicit SiteIndex(std::vector<Site> sites = {});

  const std::vector<Site>& get_sites() const { return sites_; }
  const Site* find_site(NodeId device) const;
  /// Empty if `device` has no site.
  std::string_view get_site_name(NodeId device) const;
  /// The site at which `device` was installed at `time`.
  std::string_view get_site_name(NodeId device, WallTime time) const;
  Installation find_installation(NodeId device, WallTime time) const;
  /// `text` is a device id, or the name of one present or former site.
  [[nodiscard]] Result<SiteSelection> select_site(std::string_view text) const;

 private:
  /// Built at the first search for a name, because folding them all takes as long as loading them.
  struct NameIndex {
    std::once_flag is_built;
    /// By folded name: the site and its present device, or kNoNode for a former name.
    std::unordered_multimap<std::wstring, std::pair<SiteKey, NodeId>> entries;
  };

  void build_name_index() const;
  /// Oldest first, and never empty.
  std::vector<Installation> list_installations(NodeId device) const;
  Result<SiteKey> find_named_site(std::string_view name) const;

  std::vector<Site> sites_;
  FormerSiteKeys former_site_keys_;
  std::unordered_map<NodeId, std::size_t> site_indexes_;
  std::shared_ptr<NameIndex> name_index_ = std::make_shared<NameIndex>();
};

/// A site list file, which is loaded again whenever it changes, and after a failure. A list that
/// lacks the pump of `directory`, or is another network's, is unusable. Thread-safe.
class SiteListCache {
 public:
  struct Snapshot {
    /// The last valid contents; empty if there have been none.
    std::shared_ptr<const SiteIndex> index = std::make_shared<SiteIndex>();
    /// Why the current file is unusable.
    std::optional<std::string> error;
  };

  SiteListCache(std::filesystem::path path, PumpDirectory directory)
      : path_(std::move(path)), directory_(std::move(directory)) {}

  const std::filesystem::path& get_path() const { return path_; }
  /// Waits until the current file is loaded.
  Snapshot get_snapshot();
  /// As get_snapshot(), but returns nullopt while another thread loads a large file.
  std::optional<Snapshot> try_get_snapshot();
  /// As try_get_snapshot(), but falls back to the previous contents.
  std::shared_ptr<const SiteIndex> get_loaded_index();

 private:
  Result<std::shared_ptr<const SiteIndex>> load_index() const;

  std::filesystem::path path_;
  PumpDirectory directory_;
  /// Held during a load, and locked before `mutex_`. A writer of `version_` or `snapshot_` has
  /// both.
  std::mutex load_mutex_;
  std::mutex mutex_;
  std::optional<FileVersion> version_;
  Snapshot snapshot_;
  std::chrono::steady_clock::time_point retry_time_;
  /// Last, because its destructor waits for a thread that uses the other members.
  std::future<void> background_load_;
};

}  // namespace fieldmesh::station
