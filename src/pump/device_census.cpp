#include "pump/device_census.h"

#include <utility>

namespace fieldmesh {
namespace {

/// The finalizer of SplitMix64. It need not resist an attack, because a stolen pump can copy the
/// hash of any other.
std::uint32_t hash_device_id(NodeId id) {
  std::uint64_t value = to_underlying(id) * 0x9E37'79B9'7F4A'7C15ULL;
  value = (value ^ value >> 30U) * 0xBF58'476D'1CE4'E5B9ULL;
  value = (value ^ value >> 27U) * 0x94D0'49BB'1331'11EBULL;
  return static_cast<std::uint32_t>(value >> 32U);
}

}  // namespace

void DeviceCensus::set_site_list(std::set<NodeId> listed_ids, std::set<NodeId> replaced_ids) {
  listed_ids_ = std::move(listed_ids);
  replaced_ids_ = std::move(replaced_ids);
  hashed_revisions_.reset();
}

bool DeviceCensus::is_counted(NodeId id, NodeId reporter) const {
  return id != own_id_ && !revocations_.is_revoked(id) &&
         (id == reporter || !replaced_ids_.contains(reporter) || listed_ids_.contains(id) ||
          !revocations_.is_revoked(reporter));
}

bool DeviceCensus::is_heard(NodeId id) const {
  const auto reporter = heard_devices_.get_reporters().find_pump(id);
  return reporter && is_counted(id, *reporter);
}

std::vector<NodeId> DeviceCensus::list_unheard_ids(const ConfirmationTable& own_table) const {
  std::vector<NodeId> ids;
  for (const NodeId id : expected_ids_) {
    // is_counted() is true for every unrevoked id of the site list.
    if (!heard_devices_.get_reporters().find_pump(id) && id != own_id_ &&
        find_table_entry(own_table, id) == nullptr && !revocations_.is_revoked(id))
      ids.push_back(id);
  }
  return ids;
}

std::uint32_t DeviceCensus::compute_unheard_hash(const ConfirmationTable& own_table) const {
  std::uint32_t hash = 0;
  for (const NodeId id : list_unheard_ids(own_table)) hash += hash_device_id(id);
  return hash;
}

std::uint32_t DeviceCensus::get_hash(const ConfirmationTable& own_table) {
  const std::array<std::uint64_t, 3> revisions{revocations_.get_revision(),
                                               heard_devices_.get_revision(), own_table.size()};
  if (std::exchange(hashed_revisions_, revisions) == revisions) return hash_;
  hash_ = hash_device_id(own_id_);
  heard_devices_.get_reporters().visit_entries(kNoNode, [this](NodeId id, NodeId reporter) {
    if (is_counted(id, reporter)) hash_ += hash_device_id(id);
    return true;
  });
  for (const TableEntry& entry : own_table) {
    if (!is_heard(entry.id) && !revocations_.is_revoked(entry.id))
      hash_ += hash_device_id(entry.id);
  }
  return hash_;
}

ConfirmationTable DeviceCensus::select_missing_devices(const DeviceFilter& is_missing) const {
  ConfirmationTable devices;
  const auto add_devices = [&](NodeId first_id, NodeId end_id) {
    heard_devices_.get_reporters().visit_entries(first_id, [&](NodeId id, NodeId reporter) {
      if (id >= end_id || devices.size() == kMaxMissingIdCount) return false;
      if (is_missing(id, reporter) && is_counted(id, reporter))
        devices.push_back({id, revocations_.is_revoked(reporter) ? to_underlying(reporter) : 0});
      return true;
    });
  };
  add_devices(cursor_, NodeId{kMaxNodeId + 1});
  add_devices(kNoNode, cursor_);
  std::ranges::sort(devices, {}, &TableEntry::id);
  return devices;
}

void DeviceCensus::advance_cursor(const ConfirmationTable& published) {
  if (published.empty()) return;
  // The ids below the cursor were selected last.
  const auto end = std::ranges::lower_bound(published, cursor_, {}, &TableEntry::id);
  const NodeId last_id = end == published.begin() ? published.back().id : std::prev(end)->id;
  cursor_ = NodeId{to_underlying(last_id) + 1};
}

}  // namespace fieldmesh
