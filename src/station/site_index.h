#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <set>
#include <unordered_map>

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

  Snapshot get_snapshot();

 private:
  /// The inode number, the size and the status change time.
  using FileVersion = std::array<std::int64_t, 4>;

  Result<std::shared_ptr<const SiteIndex>> load_index() const;

  std::filesystem::path path_;
  PumpDirectory directory_;
  std::mutex mutex_;
  std::optional<FileVersion> version_;
  Snapshot snapshot_;
  std::chrono::steady_clock::time_point retry_time_;
};

}  // namespace fieldmesh::station
