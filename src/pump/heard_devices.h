// The devices that a pump has learned of from the other pumps. The lockout answer waits for each
// until it confirms or is revoked, so they outlive a restart and the revocation of their reporter.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "pump/pump_limits.h"
#include "pump/pump_table.h"
#include "pump/summary_limits.h"

namespace fieldmesh {

/// Maps a device to its reporter: the pump whose table listed it, the device itself if it is a pump
/// that has introduced itself, or kNoNode if another pump has only named it as missing.
using HeardDeviceMap = std::map<NodeId, NodeId>;

class HeardDevices {
 public:
  using Writer = std::function<void(NodeId id, NodeId reporter)>;

  /// `write_device` makes a new or changed entry durable.
  HeardDevices(const HeardDeviceMap& stored, Writer write_device)
      : write_device_(std::move(write_device)) {
    for (const auto& [id, reporter] : stored) {
      reporters_.set_pump(id, reporter);
      ++entry_counts_[reporter];
    }
  }

  const PumpTable& get_reporters() const { return reporters_; }
  /// Returns the reporters that have reached kMaxSummaryEntryCount, so that further devices of
  /// theirs may be absent. The stored entries show that after a restart too.
  std::vector<NodeId> list_full_reporters() const {
    std::vector<NodeId> ids;
    for (const auto& [reporter, count] : entry_counts_) {
      if (is_full(reporter)) ids.push_back(reporter);
    }
    return ids;
  }
  std::vector<NodeId> list_reporters() const {
    std::vector<NodeId> ids;
    for (const auto& [reporter, count] : entry_counts_) {
      if (count > 0) ids.push_back(reporter);
    }
    return ids;
  }
  /// Changes with get_reporters().
  std::uint64_t get_revision() const { return revision_; }
  bool contains_pump(NodeId id) const { return find_pump(id) == id; }

  void add_pump(NodeId id) { set_pump(id, id); }
  /// The last pump at which a controller has confirmed a state becomes its reporter.
  void add_controller(NodeId id, NodeId reporter, bool is_confirmed) {
    if (find_pump(id) == kNoNode || (is_confirmed && !contains_pump(id))) set_pump(id, reporter);
  }
  /// `reporter` is a revoked pump, or kNoNode.
  void add_missing_device(NodeId id, NodeId reporter) {
    if (find_pump(id) == kNoNode) set_pump(id, reporter);
  }
  /// The pump `revoked_id` may have invented any device without a reporter, so it becomes theirs.
  void attribute_missing_devices(NodeId revoked_id) {
    if (entry_counts_[kNoNode] == 0) return;
    reporters_.visit_entries(kNoNode, [&](NodeId id, NodeId reporter) {
      if (reporter == kNoNode) store_entry(id, revoked_id);
      return true;
    });
  }

 private:
  NodeId find_pump(NodeId id) const { return reporters_.find_pump(id).value_or(kNoNode); }
  bool is_full(NodeId reporter) const {
    const auto entry = entry_counts_.find(reporter);
    return entry != entry_counts_.end() && entry->second >= kMaxSummaryEntryCount;
  }
  void set_pump(NodeId id, NodeId reporter) {
    // The limit bounds the ids that a stolen pump can invent, without displacing another pump's.
    if (id == kNoNode || (reporter != id && is_full(reporter))) return;
    const auto previous = reporters_.find_pump(id);
    // A full reporter stays full.
    if (!previous || (*previous != reporter && (reporter == id || !is_full(*previous))))
      store_entry(id, reporter);
  }
  void store_entry(NodeId id, NodeId reporter) {
    if (const auto previous = reporters_.find_pump(id)) --entry_counts_[*previous];
    ++revision_;
    ++entry_counts_[reporter];
    reporters_.set_pump(id, reporter);
    write_device_(id, reporter);
  }

  PumpTable reporters_;
  std::map<NodeId, std::size_t> entry_counts_;  // By reporter.
  Writer write_device_;
  std::uint64_t revision_ = 0;
};

}  // namespace fieldmesh
