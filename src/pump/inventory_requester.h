#pragma once

#include <functional>
#include <map>

#include "core/transport/transport_context.h"

namespace fieldmesh {

/// Asks each controller that has left this pump for a secondary session, while messages of it are
/// pending. The controller may have a new disk, which does not know this pump.
class InventoryRequester {
 public:
  /// `is_inventory_owed` is true for a controller that has left, and has pending messages.
  InventoryRequester(const TransportContext& context, std::function<bool(NodeId)> is_inventory_owed)
      : context_(context), is_inventory_owed_(std::move(is_inventory_owed)) {}

  /// Call when `controller` has sent a segment, or may have moved. A controller that
  /// `is_on_standby` sends its messages at its own pace, and is asked only after it has left.
  void restart_timeout(NodeId controller, bool is_on_standby);
  void run_timers();
  Instant get_deadline() const { return timers_.empty() ? kNever : scan_at_; }

 private:
  struct Timer {
    Instant request_at{};
    unsigned request_count = 0;
  };

  const TransportContext& context_;
  std::function<bool(NodeId)> is_inventory_owed_;
  std::map<NodeId, Timer> timers_;
  Instant scan_at_{};
};

}  // namespace fieldmesh
