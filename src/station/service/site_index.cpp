#include "station/service/site_index.h"

#include <sys/stat.h>

#include <utility>

#include "host/site_list.h"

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

std::vector<NodeId> SiteIndex::list_site_devices(NodeId device) const {
  const Site* site = find_site(device);
  if (!site) return {device};
  std::vector<NodeId> devices = site->replaced_ids;
  devices.push_back(site->id);
  return devices;
}

SiteListCache::Snapshot SiteListCache::get_snapshot() {
  const std::scoped_lock lock(mutex_);
  FileVersion version{};
  if (struct stat file{}; ::stat(path_.c_str(), &file) == 0) {
    version = {static_cast<std::int64_t>(file.st_ino), file.st_size, file.st_ctim.tv_sec,
               file.st_ctim.tv_nsec};
  }
  if (std::exchange(version_, version) == version) return snapshot_;
  if (auto sites = load_site_list(path_)) {
    snapshot_ = {std::make_shared<SiteIndex>(*std::move(sites))};
  } else {
    snapshot_.error = sites.error().message;
  }
  return snapshot_;
}

}  // namespace fieldmesh::station
