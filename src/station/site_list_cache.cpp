#include <utility>

#include "host/site_list.h"
#include "host/text.h"
#include "station/site_index.h"

namespace fieldmesh::station {

SiteListCache::Snapshot SiteListCache::get_snapshot() {
  const std::scoped_lock load_lock(load_mutex_);
  const FileVersion version = read_file_version(path_);
  const auto start_time = std::chrono::steady_clock::now();
  const bool is_retry_due = snapshot_.error && start_time >= retry_time_;
  if (version_ == version && !is_retry_due) return snapshot_;
  Snapshot snapshot = snapshot_;
  if (auto index = load_index()) {
    snapshot = {*std::move(index)};
  } else {
    snapshot.error = index.error().message;
    // A large invalid list takes at most a tenth of the time. A failed open() is retried at once.
    retry_time_ = start_time + 10 * (std::chrono::steady_clock::now() - start_time);
  }
  // The previous index is freed after the unlock.
  const std::scoped_lock lock(mutex_);
  version_ = version;
  std::swap(snapshot_, snapshot);
  return snapshot_;
}

std::optional<SiteListCache::Snapshot> SiteListCache::try_get_snapshot() {
  const FileVersion version = read_file_version(path_);
  if (!version.is_large()) return get_snapshot();
  const std::scoped_lock lock(mutex_);
  if (version_ == version) return snapshot_;
  if (!background_load_.valid() || background_load_.wait_for(0s) == std::future_status::ready)
    background_load_ = std::async(std::launch::async, [this] { get_snapshot(); });
  return std::nullopt;
}

std::shared_ptr<const SiteIndex> SiteListCache::get_loaded_index() {
  if (const auto snapshot = try_get_snapshot()) return snapshot->index;
  const std::scoped_lock lock(mutex_);
  return snapshot_.index;
}

Result<std::shared_ptr<const SiteIndex>> SiteListCache::load_index() const {
  FIELDMESH_TRY_ASSIGN(const RootPublicKey root_key, directory_.read_root_key());
  FIELDMESH_TRY_ASSIGN(std::vector<Site> sites, load_site_list(path_, root_key));
  FIELDMESH_TRY_ASSIGN(const NodeId pump_id, directory_.read_pump_id());
  auto index = std::make_shared<const SiteIndex>(std::move(sites));
  const Site* site = index->find_site(pump_id);
  if (site != nullptr && site->role == Role::kPump) return index;
  return make_input_error("{} does not contain pump {}", path_.native(), pump_id);
}

}  // namespace fieldmesh::station
