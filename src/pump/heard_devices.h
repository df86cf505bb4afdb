// The devices that a pump has learned of from the other pumps. The lockout answer waits for each
// until it confirms or is revoked, so they outlive a restart and the revocation of their reporter.
#pragma once

#include <functional>
#include <map>

#include "core/base/types.h"
#include "pump/pump_limits.h"

namespace fieldmesh {

/// Maps a device to its reporter: the pump whose table listed it, the device itself if it is a pump
/// that has introduced itself, or kNoNode if another pump has only named it as missing.
using HeardDeviceMap = std::map<NodeId, NodeId>;

class HeardDevices {
 public:
  using Writer = std::function<void(NodeId id, NodeId reporter)>;

  /// `write_device` makes a new or changed entry durable.
  HeardDevices(HeardDeviceMap stored, Writer write_device)
      : reporters_(std::move(stored)), write_device_(std::move(write_device)) {}

  const HeardDeviceMap& get_reporters() const { return reporters_; }
  bool contains_pump(NodeId id) const { return find_reporter(id) == id; }

  void add_pump(NodeId id) { set_reporter(id, id); }
  /// The last pump at which a controller has confirmed a state becomes its reporter.
  void add_controller(NodeId id, NodeId reporter, bool is_confirmed) {
    if (find_reporter(id) == kNoNode || (is_confirmed && !contains_pump(id)))
      set_reporter(id, reporter);
  }
  void add_missing_device(NodeId id) {
    if (!reporters_.contains(id)) set_reporter(id, kNoNode);
  }

 private:
  NodeId find_reporter(NodeId id) const {
    const auto entry = reporters_.find(id);
    return entry == reporters_.end() ? kNoNode : entry->second;
  }
  void set_reporter(NodeId id, NodeId reporter) {
    const auto entry = reporters_.find(id);
    // The limit bounds the ids that a stolen pump can invent.
    const bool is_full = reporters_.size() >= kMaxSummaryEntryCount && reporter != id;
    if (id == kNoNode || (entry == reporters_.end() ? is_full : entry->second == reporter)) return;
    reporters_[id] = reporter;
    write_device_(id, reporter);
  }

  HeardDeviceMap reporters_;
  Writer write_device_;
};

}  // namespace fieldmesh
