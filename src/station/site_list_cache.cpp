#include <sys/stat.h>

#include <utility>

#include "host/site_list.h"
#include "host/text.h"
#include "station/site_index.h"

namespace fieldmesh::station {

SiteListCache::Snapshot SiteListCache::get_snapshot() {
  const std::scoped_lock lock(mutex_);
  FileVersion version{};
  if (struct stat file{}; ::stat(path_.c_str(), &file) == 0) {
    version = {static_cast<std::int64_t>(file.st_ino), file.st_size, file.st_ctim.tv_sec,
               file.st_ctim.tv_nsec};
  }
  const auto start_time = std::chrono::steady_clock::now();
  const bool is_retry_due = snapshot_.error && start_time >= retry_time_;
  if (std::exchange(version_, version) == version && !is_retry_due) return snapshot_;
  if (auto index = load_index()) {
    snapshot_ = {*std::move(index)};
  } else {
    snapshot_.error = index.error().message;
    // A large invalid list takes at most a tenth of the time. A failed open() is retried at once.
    retry_time_ = start_time + 10 * (std::chrono::steady_clock::now() - start_time);
  }
  return snapshot_;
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
