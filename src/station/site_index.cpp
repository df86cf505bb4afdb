#include "station/site_index.h"

#include <algorithm>
#include <map>
#include <utility>

#include "host/site_list.h"
#include "host/text.h"

namespace fieldmesh::station {

SiteIndex::SiteIndex(std::vector<Site> sites)
    : sites_(std::move(sites)), former_site_keys_(find_former_site_keys(sites_)) {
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
  return find_installation(device, time).site_name;
}

Installation SiteIndex::find_installation(NodeId device, WallTime time) const {
  const std::vector<Installation> installations = list_installations(device);
  return *std::find_if(installations.begin(), installations.end() - 1,
                       [&](const Installation& installation) { return time < installation.end; });
}

std::vector<Installation> SiteIndex::list_installations(NodeId device) const {
  const auto entry = site_indexes_.find(device);
  if (entry == site_indexes_.end()) return {Installation{}};
  const Site& site = sites_[entry->second];
  const std::vector<FormerSite>& former_sites = site.former_sites;
  std::vector<Installation> installations;
  WallTime begin = WallTime::min();
  for (std::size_t index = 0; index < former_sites.size(); ++index) {
    const FormerSite& former = former_sites[index];
    if (former.device != device) continue;
    Installation& installation = installations.emplace_back(
        Installation{former_site_keys_[entry->second][index], former.name, begin});
    // A replaced device did not follow its successor to the next site.
    if (index + 1 < former_sites.size() && former_sites[index + 1].device != device &&
        device != site.id && is_same_departure(former, former_sites[index + 1])) {
      return installations;
    }
    begin = installation.end = former.moved_at;
  }
  installations.push_back({entry->second, site.name, begin});
  return installations;
}

void SiteIndex::build_name_index() const {
  const auto add_name = [this](const std::string& name, SiteKey key, NodeId id) {
    if (!name.empty()) name_index_->entries.emplace(fold_lookup_name(name), std::pair(key, id));
  };
  name_index_->entries.reserve(sites_.size());
  for (std::size_t index = 0; index < sites_.size(); ++index) {
    const Site& site = sites_[index];
    add_name(site.name, index, site.id);
    for (std::size_t former_index = 0; former_index < site.former_sites.size(); ++former_index)
      add_name(site.former_sites[former_index].name, former_site_keys_[index][former_index],
               kNoNode);
  }
}

Result<SiteKey> SiteIndex::find_named_site(std::string_view name) const {
  std::call_once(name_index_->is_built, [this] { build_name_index(); });
  std::map<SiteKey, NodeId> matches;
  for (auto [entry, end] = name_index_->entries.equal_range(fold_lookup_name(name)); entry != end;
       ++entry) {
    const auto [key, id] = entry->second;
    matches[key] = std::max(matches[key], id);
  }
  if (matches.size() == 1) return matches.begin()->first;
  if (matches.empty()) return make_input_error("{:?} is not a node id or a site name", name);
  std::vector<NodeId> ids;
  for (const auto& [key, id] : matches) {
    if (id != kNoNode) ids.push_back(id);
  }
  return make_input_error(
      "site name {:?} is ambiguous: {} sites have it; give one of the ids [{}], or omit the site "
      "for the readings of one that has no device now",
      name, matches.size(), fmt::join(ids, ", "));
}

Result<SiteSelection> SiteIndex::select_site(std::string_view text) const {
  SiteSelection selection;
  if (is_site_name(text)) {
    FIELDMESH_TRY_ASSIGN(selection.key, find_named_site(text));
  } else {
    FIELDMESH_TRY_ASSIGN(const NodeId id, resolve_device(text, sites_));
    selection = {list_installations(id).back().key, {id}};
  }
  for (std::size_t index = 0; index < sites_.size(); ++index) {
    const Site& site = sites_[index];
    if (selection.key == index) {
      selection.devices.insert(site.replaced_ids.begin(), site.replaced_ids.end());
      selection.devices.insert(site.id);
    }
    for (std::size_t former_index = 0; former_index < site.former_sites.size(); ++former_index) {
      if (selection.key != former_site_keys_[index][former_index]) continue;
      selection.devices.insert(site.former_sites[former_index].device);
    }
  }
  return selection;
}

}  // namespace fieldmesh::station
