#include "authority/site_registry.h"

#include <algorithm>
#include <set>
#include <utility>

#include "core/limits.h"
#include "host/field_center.h"
#include "host/standby_map.h"
#include "host/text.h"

namespace fieldmesh {
namespace {

bool is_distant(const Site& site, const RosterEntry& entry) {
  return is_distant(FormerSite{.position = site.position, .geo_position = site.geo_position},
                    entry);
}

/// A new name alone is a renaming, and a new position alone is a correction. A position that was
/// only rounded or measured again is not new.
bool is_move(const Site& site, const RosterEntry& entry) {
  return !site.name.empty() && !entry.name.empty() && entry.name != site.name &&
         is_distant(site, entry);
}

void record_revoked_count(const NodeIdSet& revoked_ids, Site& site) {
  if (site.role == Role::kPump)
    site.revoked_count_at_issue = to_revoked_count_at_issue(revoked_ids.size());
}

}  // namespace

SiteRegistry::SiteRegistry(std::vector<Site> sites, NodeIdSet revoked_ids,
                           const RelocationTime& relocation_time)
    : sites_(std::move(sites)),
      revoked_ids_(std::move(revoked_ids)),
      relocation_time_(relocation_time) {
  rebuild_indices();
}

const Site* SiteRegistry::find_site(NodeId id) const {
  const auto entry = site_indices_.find(id);
  return entry == site_indices_.end() ? nullptr : &sites_[entry->second];
}

std::vector<NodeId> SiteRegistry::find_ids_by_name(std::string_view name) const {
  const auto entry = ids_by_name_.find(fold_name(name));
  return entry == ids_by_name_.end() ? std::vector<NodeId>{} : entry->second;
}

Result<RosterChanges> SiteRegistry::apply_roster(const Roster& roster) {
  FIELDMESH_TRY(check_replacements(roster));
  RosterChanges changes;
  FIELDMESH_TRY_ASSIGN(const Origins origins, continue_revoked_sites(roster));
  NodeIdSet new_ids;
  for (const auto& [id, origin] : origins) {
    changes.continued_ids.push_back(id);
    if (origin == Origin::kNew) new_ids.insert(id);
  }
  const std::vector<Site> previous_sites = sites_;
  const auto is_revoked_pump = [&](NodeId id) {
    const Site* const site = find_site(id);  // Resolves the id of a replaced pump.
    return revoked_ids_.contains(site != nullptr ? site->id : id);
  };
  std::vector<const Site*> pumps;
  for (const RosterEntry& entry : roster) {
    if (entry.role == Role::kPump && !entry.is_spare && !is_revoked_pump(entry.id))
      pumps.push_back(&entry);
  }
  for (RosterEntry entry : roster) {
    if (revoked_ids_.contains(entry.id)) {
      changes.skipped_ids.push_back(entry.id);
      continue;
    }
    if (!entry.has_explicit_pump && is_revoked_pump(entry.pump_id) && !pumps.empty())
      entry.pump_id = find_nearest_pump(entry, pumps).value_or(entry.pump_id);
    FIELDMESH_TRY(
        add_context(fmt::format("row {}", entry.row_number), merge_entry(entry, origins)));
    changes.active_ids.push_back(entry.id);
  }
  FIELDMESH_TRY(check_device_counts());
  // The roster may list only part of the field, and all sites must share one origin.
  std::vector<Site*> sites;
  sites.reserve(sites_.size());
  for (Site& site : sites_) sites.push_back(&site);
  const FieldCenter center(sites);
  for (const RosterEntry& entry : roster) {
    FIELDMESH_TRY(
        add_context(fmt::format("row {}", entry.row_number),
                    center.check_distance({.id = entry.id, .geo_position = entry.geo_position})));
  }
  if (std::ranges::any_of(roster, &RosterEntry::is_position_projected)) {
    project_geo_positions(std::move(sites));
  }
  rebuild_indices();

  // An installed identity cannot gain standbys, so only a new pump gets them here.
  StandbyMap standbys = choose_standbys(sites_, revoked_ids_);
  for (std::size_t index = 0; index < sites_.size(); ++index) {
    Site& site = sites_[index];
    if (site.role != Role::kPump) continue;
    const bool is_new = index >= previous_sites.size() ||
                        (previous_sites[index].is_spare && !site.is_spare &&
                         std::ranges::count(previous_sites, site.id, &Site::pump_id) == 0);
    if (is_new) site.standby_ids = standbys[site.id];
  }

  // In a run with a relocation, the stated time is that one's.
  if (relocated_ids_.empty()) changes.redated_moves = relocation_time_.correct_future_times(sites_);

  changes.added_count = sites_.size() - previous_sites.size() + new_ids.size();
  for (const NodeId id : changes.active_ids) {
    const std::size_t index = site_indices_.at(id);
    if (index >= previous_sites.size() || new_ids.contains(id) ||
        (sites_[index] == previous_sites[index] && !origins.contains(id)))
      continue;
    ++changes.updated_count;
    if (sites_[index].pump_id != previous_sites[index].pump_id)
      changes.reassigned_ids.push_back(id);
  }
  update_former_sites(previous_sites);
  changes.retired_ids = update_retired_sites(roster);
  return changes;
}

std::optional<SiteRegistry::Origin> SiteRegistry::find_origin(const RosterEntry& entry) const {
  if (entry.role != Role::kController || entry.is_spare || revoked_ids_.contains(entry.id))
    return std::nullopt;
  const Site* const site = find_site(entry.id);
  if (site == nullptr) return Origin::kNew;
  if (site->role != Role::kController) return std::nullopt;
  if (site->is_spare) {
    const bool is_installed = entry.has_spare_column || (entry.position && !site->position);
    return is_installed ? std::optional(Origin::kSpare) : std::nullopt;
  }
  // The record of a device that has replaced another also holds that one's history.
  const bool has_moved =
      site->replaced_ids.empty() && (site->name.empty() ? !site->position : is_move(*site, entry));
  return has_moved ? std::optional(Origin::kOtherSite) : std::nullopt;
}

Result<SiteRegistry::Origins> SiteRegistry::continue_revoked_sites(const Roster& roster) {
  NodeIdSet listed_ids;
  std::vector<std::pair<const RosterEntry*, Origin>> arrivals;
  std::map<std::wstring, std::size_t> arrival_counts;
  for (const RosterEntry& entry : roster) {
    if (const Site* const site = find_site(entry.id)) listed_ids.insert(site->id);
    const std::optional<Origin> origin = find_origin(entry);
    if (origin) arrivals.emplace_back(&entry, *origin);
    if (origin || find_site(entry.id) == nullptr) ++arrival_counts[fold_name(entry.name)];
  }
  Origins origins;
  for (const auto& [entry, origin] : arrivals) {
    std::vector<NodeId> named_ids = find_ids_by_name(entry->name);
    std::erase(named_ids, entry->id);
    const bool is_name_unique =
        named_ids.size() == 1 && arrival_counts[fold_name(entry->name)] == 1;
    for (const NodeId id : named_ids) {
      const Site& site = *find_site(id);
      const bool is_near = site.position && entry->position && !is_distant(site, *entry);
      if (site.role != Role::kController || site.is_spare || !revoked_ids_.contains(site.id) ||
          listed_ids.contains(site.id) || !(is_name_unique || is_near))
        continue;
      FIELDMESH_TRY(
          add_context(fmt::format("row {}", entry->row_number), continue_site(id, *entry)));
      origins.emplace(entry->id, origin);
      break;
    }
  }
  if (!origins.empty()) rebuild_indices();
  return origins;
}

Result<> SiteRegistry::continue_site(NodeId revoked_id, const RosterEntry& entry) {
  Site device{.public_key = entry.public_key};
  if (const auto index = site_indices_.find(entry.id); index != site_indices_.end()) {
    Site& own_site = sites_[index->second];
    // An earlier roster has named the spare's destination, which is no site that it leaves.
    if (own_site.is_spare && fold_name(own_site.name) == fold_name(entry.name))
      own_site.name.clear();
    device = own_site;
    FIELDMESH_TRY(release_spare({.old_id = revoked_id, .new_id = entry.id, .is_spare = true}));
  }
  Site& site = sites_[site_indices_.at(revoked_id)];
  site.replaced_ids.push_back(std::exchange(site.id, entry.id));
  site.name = entry.name;
  site.public_key = device.public_key;
  site.is_out_of_service = false;
  // A provisioned device has an identity that names its own pump.
  if (device.id != kNoNode) site.pump_id = device.pump_id;
  site.former_pump_ids = device.former_pump_ids;
  return {};
}

std::vector<NodeId> SiteRegistry::update_retired_sites(const Roster& roster) {
  std::set<const Site*> listed_sites;
  for (const RosterEntry& entry : roster) listed_sites.insert(find_site(entry.id));
  // A roster of part of the field says nothing about the blocks that it does not list in full.
  std::set<std::wstring> partial_blocks;
  for (const Site& site : sites_) {
    if (!listed_sites.contains(&site) && !revoked_ids_.contains(site.id) && !site.is_spare)
      partial_blocks.insert(fold_block_name(site.block));
  }
  std::vector<NodeId> ids;
  for (Site& site : sites_) {
    if (site.role == Role::kPump || listed_sites.contains(&site) ||
        !revoked_ids_.contains(site.id)) {
      site.is_retired = false;
    } else if (!site.is_retired && !partial_blocks.contains(fold_block_name(site.block))) {
      site.is_retired = true;
      ids.push_back(site.id);
    }
  }
  return ids;
}

Result<> SiteRegistry::merge_entry(const RosterEntry& entry, const Origins& origins) {
  const auto [index, is_new] = site_indices_.emplace(entry.id, sites_.size());
  if (is_new) {
    Site new_site{.id = entry.id, .role = entry.role, .public_key = entry.public_key};
    record_revoked_count(revoked_ids_, new_site);
    sites_.push_back(std::move(new_site));
  }
  Site& site = sites_[index->second];
  if (entry.role != site.role) {
    return make_input_error("id {} is already provisioned as a {}; a new role needs a new id",
                            entry.id, get_role_name(site.role));
  }
  if (entry.public_key && entry.public_key != site.public_key) {
    return make_input_error(
        "id {} is already provisioned with another key; a new key needs a new id", entry.id);
  }
  const bool was_spare = site.is_spare;
  const bool has_new_position = entry.position && entry.position != site.position;
  if (is_move(site, entry)) FIELDMESH_TRY(record_relocation(site));
  if (entry.position && !site.position) site.is_spare = false;
  if (!entry.name.empty()) site.name = entry.name;
  if (entry.position) site.position = entry.position;
  if (entry.geo_position) site.geo_position = entry.geo_position;
  if (entry.has_block_column) site.block = entry.block;
  if (entry.has_solar_column) site.is_solar = entry.is_solar;
  if (entry.has_service_column) site.is_out_of_service = entry.is_out_of_service;
  // A lockout does not wait for a spare, so the flag must not outlast an installation.
  if (entry.has_spare_column)
    site.is_spare = entry.is_spare && (was_spare || site.replaced_ids.empty());

  // Adding a nearer pump must not silently reassign a controller that is already installed.
  const auto has_origin = [&](Origin origin) {
    return origins.contains(entry.id) && origins.at(entry.id) == origin;
  };
  const bool is_new_device = is_new || has_origin(Origin::kNew);
  const bool is_installed_now =
      is_new_device || (has_origin(Origin::kSpare) && entry.position) ||
      (was_spare && entry.position && (has_new_position || !site.is_spare));
  if (site.role == Role::kPump || (!is_installed_now && !entry.has_explicit_pump)) return {};
  const Site* const pump = find_site(entry.pump_id);  // Resolves the id of a replaced pump.
  const NodeId pump_id = pump != nullptr ? pump->id : entry.pump_id;
  if ((is_new_device || pump_id != site.pump_id) && revoked_ids_.contains(pump_id)) {
    return make_input_error("pump {} of id {} is revoked", pump_id, entry.id);
  }
  if (!is_new_device) site.former_pump_ids.push_back(site.pump_id);
  std::erase(site.former_pump_ids, pump_id);
  site.pump_id = pump_id;
  return {};
}

/// A roster from before a spare was installed would overwrite the site with the spare's old row.
Result<> SiteRegistry::check_replacements(const Roster& roster) const {
  NodeIdSet listed_ids;
  for (const RosterEntry& entry : roster) listed_ids.insert(entry.id);
  for (const RosterEntry& entry : roster) {
    const Site* const site = find_site(entry.id);
    if (site == nullptr || site->id != entry.id || site->replaced_ids.empty()) continue;
    if (listed_ids.contains(site->replaced_ids.back())) {
      return make_input_error(
          "row {0}: id {1} replaced id {2} at site {3:?}, but both are listed; keep one row for "
          "that site, with id {1}",
          entry.row_number, entry.id, site->replaced_ids.back(), site->name);
    }
    const bool changes_site = (!entry.name.empty() && entry.name != site->name) ||
                              (entry.has_block_column && entry.block != site->block) ||
                              is_move(*site, entry);
    if (entry.is_spare && !site->is_spare && changes_site) {
      return make_input_error(
          "row {}: id {} is marked as a spare, but has replaced id {} at site {:?}; give that row "
          "the site's values, and clear its spare cell",
          entry.row_number, entry.id, site->replaced_ids.back(), site->name);
    }
  }
  return {};
}

Result<> SiteRegistry::check_device_counts() const {
  // kMaxDeviceCount and their spares. A pump's summary has room for these and the revoked ids.
  constexpr std::size_t kMaxProvisionedCount = kIndexedIdLimit - kMaxRevokedCount;
  static_assert(kMaxProvisionedCount >= kMaxDeviceCount + kMaxPumpCount);
  const std::size_t device_count = std::ranges::count_if(
      sites_, [&](const Site& site) { return !revoked_ids_.contains(site.id); });
  if (device_count > kMaxProvisionedCount) {
    return make_input_error("the network would have {} unrevoked devices; the limit is {}",
                            device_count, kMaxProvisionedCount);
  }
  const std::size_t pump_count = std::ranges::count_if(sites_, [&](const Site& site) {
    return site.role == Role::kPump && !revoked_ids_.contains(site.id);
  });
  if (pump_count <= kMaxPumpCount) return {};
  return make_input_error("the network would have {} pumps; the limit is {}", pump_count,
                          kMaxPumpCount);
}

Result<std::vector<NodeId>> SiteRegistry::replace_device(const Replacement& replacement) {
  const Site* const site = find_site(replacement.old_id);
  if (site == nullptr) return make_input_error("id {} is not provisioned", replacement.old_id);
  if (replacement.new_id == replacement.old_id || revoked_ids_.contains(replacement.new_id)) {
    return make_input_error("id {} cannot be reused; the replacement needs a new id",
                            replacement.new_id);
  }
  if (site->id == replacement.old_id) {
    FIELDMESH_TRY(install_replacement(replacement));
  } else if (site->id != replacement.new_id) {
    return make_input_error("id {} was already replaced by id {}", replacement.old_id, site->id);
  } else if (replacement.public_key && replacement.public_key != site->public_key) {
    return make_input_error(
        "id {} is already provisioned with another key; a new key needs a new id", site->id);
  }

  std::vector<NodeId> changed_ids{replacement.new_id};
  for (Site& controller : sites_) {
    if (controller.pump_id == replacement.old_id) controller.pump_id = replacement.new_id;
    if (controller.pump_id == replacement.new_id && !revoked_ids_.contains(controller.id)) {
      changed_ids.push_back(controller.id);
    }
  }
  return changed_ids;
}

Result<> SiteRegistry::install_replacement(const Replacement& replacement) {
  std::optional<PublicKey> public_key = replacement.public_key;
  if (site_indices_.contains(replacement.new_id)) {
    FIELDMESH_TRY_ASSIGN(public_key, release_spare(replacement));
  }
  Site& site = sites_[site_indices_.at(replacement.old_id)];
  site.replaced_ids.push_back(replacement.old_id);
  site.id = replacement.new_id;
  site.is_retired = false;
  site.is_out_of_service = false;
  site.public_key = public_key;
  record_revoked_count(revoked_ids_, site);
  revoked_ids_.insert(replacement.old_id);
  rebuild_indices();
  return check_device_counts();
}

/// Removes the spare's own site and returns its public key.
Result<std::optional<PublicKey>> SiteRegistry::release_spare(const Replacement& replacement) {
  Site spare = *find_site(replacement.new_id);
  if (!replacement.is_spare) {
    return make_input_error("id {} is already provisioned at site {:?}; pass --spare to move it",
                            spare.id, spare.name);
  }
  if (spare.role != find_site(replacement.old_id)->role) {
    return make_input_error("id {} is a {}, unlike id {}", spare.id, get_role_name(spare.role),
                            replacement.old_id);
  }
  if (!spare.replaced_ids.empty() && !spare.is_spare) {
    return make_input_error("id {} is not a spare: it replaced id {} at site {:?}", spare.id,
                            spare.replaced_ids.back(), spare.name);
  }
  // If the spare has replaced another in storage, that one's record stays.
  if (!spare.replaced_ids.empty()) spare = remove_last_device(sites_[site_indices_.at(spare.id)]);
  const bool was_installed = !spare.name.empty() || (spare.position && !spare.is_spare);
  if (was_installed) FIELDMESH_TRY(record_relocation(spare));
  std::erase_if(sites_, [&](const Site& site) { return site.id == spare.id; });
  rebuild_indices();
  std::ranges::copy(spare.former_sites,
                    std::back_inserter(sites_[site_indices_.at(replacement.old_id)].former_sites));
  return spare.public_key;
}

Site SiteRegistry::remove_last_device(Site& site) {
  Site removed = site;
  removed.replaced_ids.clear();
  site.id = site.replaced_ids.back();
  site.replaced_ids.pop_back();
  site.public_key.reset();
  site.revoked_count_at_issue = 0;  // The earlier device's count is unknown.
  const auto is_removed = [&](const FormerSite& former) { return former.device == removed.id; };
  std::erase_if(site.former_sites, is_removed);
  std::erase_if(removed.former_sites, std::not_fn(is_removed));
  return removed;
}

std::optional<SpareRecord> SiteRegistry::find_spare_record(NodeId id) const {
  const Site* const site = find_site(id);
  if (site == nullptr) return std::nullopt;
  SpareRecord record{*site};
  for (const Site& controller : sites_) {
    if (controller.pump_id == id) record.controller_ids.insert(controller.id);
  }
  return record;
}

Result<Replacement> SiteRegistry::withdraw_replacement(
    NodeId old_id, const std::optional<PublicKey>& public_key,
    const std::optional<SpareRecord>& spare_record) {
  Site& site = sites_[site_indices_.at(old_id)];
  if (site.replaced_ids.back() != old_id) {
    return make_input_error("the replacement of id {} was itself replaced; first withdraw id {}",
                            old_id, site.replaced_ids.back());
  }
  Site spare = remove_last_device(site);
  site.public_key = public_key;
  const auto is_own_controller = [&](NodeId id) {
    return spare_record && spare_record->controller_ids.contains(id);
  };
  for (Site& controller : sites_) {
    if (controller.pump_id == spare.id && !is_own_controller(controller.id) &&
        std::ranges::none_of(controller.replaced_ids, is_own_controller)) {
      controller.pump_id = old_id;
    }
  }
  if (spare_record) {
    spare = spare_record->site;
    // release_spare() has split off the device that the spare had replaced in storage.
    if (!spare.replaced_ids.empty())
      std::erase_if(sites_,
                    [&](const Site& other) { return other.id == spare.replaced_ids.back(); });
    rebuild_indices();
    if (const Site* const pump = find_site(spare.pump_id)) spare.pump_id = pump->id;
  } else {
    spare.name.clear();
    spare.block.clear();
    spare.position.reset();
    spare.geo_position.reset();
    spare.is_spare = true;
  }
  sites_.push_back(spare);
  rebuild_indices();
  return Replacement{.old_id = old_id, .new_id = spare.id};
}

Result<> SiteRegistry::record_relocation(Site& site) {
  if (site.role == Role::kPump) return {};
  if (relocated_ids_.empty()) FIELDMESH_TRY(relocation_time_.check_clock(sites_));
  record_move(site, relocation_time_.get_time(), is_name_shared(site));
  relocated_ids_.push_back(site.id);
  return {};
}

bool SiteRegistry::is_name_shared(const Site& site) const {
  return find_ids_by_name(site.name).size() != 1;
}

void SiteRegistry::update_former_sites(const std::vector<Site>& previous_sites) {
  const NodeIdSet moved_ids(relocated_ids_.begin(), relocated_ids_.end());
  const auto has_stayed = [&](SiteKey key) {
    return key < previous_sites.size() && !moved_ids.contains(sites_[key].id);
  };
  const FormerSiteKeys previous_keys = find_former_site_keys(previous_sites);
  const auto get_previous_key = [&](std::size_t index, std::size_t former_index) {
    const bool is_old = index < previous_keys.size() && former_index < previous_keys[index].size();
    return is_old ? previous_keys[index][former_index] : sites_.size();
  };
  const auto visit_entries = [&](const auto& visit) {
    for (std::size_t index = 0; index < sites_.size(); ++index) {
      for (std::size_t entry = 0; entry < sites_[index].former_sites.size(); ++entry)
        visit(sites_[index].former_sites[entry], index, entry);
    }
  };
  // A site keeps its history through a new name or a corrected position.
  visit_entries([&](FormerSite& former, std::size_t index, std::size_t former_index) {
    const SiteKey key = get_previous_key(index, former_index);
    if (!has_stayed(key)) return;
    const Site& site = sites_[key];
    const Site& previous = previous_sites[key];
    // Only its name links an entry to a distant site, so a corrected name ends the link.
    if (is_distant(former, previous) && fold_name(site.name) != fold_name(previous.name)) return;
    if (is_distant(former, previous) && !is_name_shared(site)) return;
    former = {former.device, site.name,         former.moved_at,
              site.position, site.geo_position, is_name_shared(site)};
  });
  // A site that only takes the name of a vacant one does not take its history.
  const FormerSiteKeys keys = find_former_site_keys(sites_);
  visit_entries([&](FormerSite& former, std::size_t index, std::size_t former_index) {
    const SiteKey key = keys[index][former_index];
    if (has_stayed(key) && key != get_previous_key(index, former_index) &&
        !previous_sites[key].name.empty() && !previous_sites[key].is_spare &&
        is_distant(former, sites_[key])) {
      former.is_name_shared = true;
    }
  });
}

void SiteRegistry::rebuild_indices() {
  site_indices_.clear();
  ids_by_name_.clear();
  for (std::size_t index = 0; index < sites_.size(); ++index) {
    const Site& site = sites_[index];
    site_indices_[site.id] = index;
    for (const NodeId id : site.replaced_ids) site_indices_[id] = index;
    if (!site.name.empty()) ids_by_name_[fold_name(site.name)].push_back(site.id);
  }
}

}  // namespace fieldmesh
