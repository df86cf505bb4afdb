#include "station/service/site_index.h"

#include <sys/stat.h>

#include <utility>

#include "host/site_list.h"
#include "host/text.h"

namespace fieldmesh::station {

SiteIndex::SiteIndex(std::vector<Site> sites) : sites_(std::move(sites)) {
  for (std::size_t index = 0; index < sites_.size(); ++index) {
    site_indexes_[sites_[index].id] = index;
    for (const NodeId id : sites_[index].replaced_ids) site_indexes_.emplace(id, index);
  }
}

const Site* SiteIndex::find_site(NodeId device) const {
  const auto entry = site_indexes_.find(device);
  return entry == site_indexes_.end() ? nullptr : &sites_[entry->second];
}

std::string_view SiteIndex::get_site_name(NodeId device) const {
  const Site* site = find_site(device);
  return site ? site->name : std::string_view();
}

std::string_view SiteIndex::get_site_name(NodeId device, WallTime time) const {
  const Site* site = find_site(device);
  if (!site) return {};
  for (const FormerSite& former : site->former_sites) {
    if (former.device == device && time < former.moved_at) return former.name;
  }
  return site->name;
}

Result<SiteSelection> SiteIndex::select_site(std::string_view text) const {
  SiteSelection selection;
  const Result<NodeId> id = resolve_device(text, sites_);
  if (id) {
    const Site* site = find_site(*id);
    if (!site) return SiteSelection{.devices = {*id}};
    selection = {site->name, {site->replaced_ids.begin(), site->replaced_ids.end()}};
    selection.devices.insert(site->id);
  }
  const std::wstring key = fold_name(id ? selection.name : text);
  for (const Site& site : sites_) {
    for (const FormerSite& former : site.former_sites) {
      if (fold_name(former.name) != key) continue;
      if (!id) selection.name = former.name;
      selection.devices.insert(former.device);
    }
  }
  if (selection.devices.empty()) return tl::unexpected(id.error());
  return selection;
}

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
  FIELDMESH_TRY_ASSIGN(std::vector<Site> sites, load_site_list(path_));
  FIELDMESH_TRY_ASSIGN(const NodeId pump_id, directory_.read_pump_id());
  auto index = std::make_shared<const SiteIndex>(std::move(sites));
  const Site* site = index->find_site(pump_id);
  if (site != nullptr && site->role == Role::kPump) return index;
  return make_input_error("{} does not contain pump {}", path_.native(), pump_id);
}

}  // namespace fieldmesh::station
