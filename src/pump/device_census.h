// Proves that two pumps know of the same devices, and selects the ids that make them so.
//
// A pump's census is every unrevoked device that it has heard, or has learned of from another pump.
// Each summary has its hash. While two hashes differ, one pump may wait for a device that the other
// would not name, so neither gives a final answer.
#pragma once

#include <set>

#include "core/epoch/revocation_log.h"
#include "pump/heard_devices.h"
#include "pump/summary.h"

namespace fieldmesh {

class DeviceCensus {
 public:
  /// Takes a device and its reporter.
  using DeviceFilter = std::function<bool(NodeId, NodeId)>;

  DeviceCensus(NodeId own_id, const RevocationLog& revocations, const HeardDevices& heard_devices)
      : own_id_(own_id), revocations_(revocations), heard_devices_(heard_devices) {}

  /// A list that has replaced a pump is newer than that pump's reports. So the ids that it lacks
  /// were invented, and leave the census.
  void set_site_list(std::set<NodeId> listed_ids, std::set<NodeId> replaced_ids);
  /// `own_table` loses no id in one revocation state.
  std::uint32_t get_hash(const ConfirmationTable& own_table);
  /// The controllers that the site list gives to some pump, ascending.
  void set_expected_ids(std::vector<NodeId> ids) { expected_ids_ = std::move(ids); }
  /// Returns the unrevoked ones of those that the census lacks.
  std::vector<NodeId> list_unheard_ids(const ConfirmationTable& own_table) const;
  /// Returns what the expected ids that the census lacks would add to its hash. So a pump that has
  /// all tables can tell that it knows every device of one that has not received them yet.
  std::uint32_t compute_unheard_hash(const ConfirmationTable& own_table) const;
  /// Returns Summary::missing_devices: the next ones of the census for which `is_missing` is true.
  ConfirmationTable select_missing_devices(const DeviceFilter& is_missing) const;
  /// Makes select_missing_devices() continue after the result that a summary has taken.
  void advance_cursor(const ConfirmationTable& published);

 private:
  bool is_counted(NodeId id, NodeId reporter) const;
  bool is_heard(NodeId id) const;

  NodeId own_id_;
  const RevocationLog& revocations_;
  const HeardDevices& heard_devices_;
  std::set<NodeId> listed_ids_;
  std::set<NodeId> replaced_ids_;
  std::vector<NodeId> expected_ids_;
  /// The revisions of the revocations and of the heard devices, and the size of the own table.
  std::optional<std::array<std::uint64_t, 3>> hashed_revisions_;
  std::uint32_t hash_ = 0;
  NodeId cursor_{};
};

}  // namespace fieldmesh
