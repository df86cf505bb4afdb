#include "pump/inventory_requester.h"

#include "core/transport/segment.h"
#include "pump/pump_limits.h"

namespace fieldmesh {
namespace {

constexpr Duration kScanInterval = 1s;
constexpr Duration kMinRequestInterval = 30s;
/// A request for a dead controller costs a path search.
constexpr Duration kMaxRequestInterval = 1h;

}  // namespace

void InventoryRequester::restart_timeout(NodeId controller, bool is_on_standby) {
  const Duration timeout = is_on_standby ? kMaxStandbySilence : kMinRequestInterval;
  if (is_inventory_owed_(controller))
    timers_[controller] = {context_.clock.get_time() + context_.add_jitter(timeout)};
}

void InventoryRequester::run_timers() {
  const Instant now = context_.clock.get_time();
  if (now < get_deadline()) return;
  scan_at_ = now + kScanInterval;
  std::erase_if(timers_, [&](const auto& entry) {
    return entry.second.request_at <= now && !is_inventory_owed_(entry.first);
  });
  for (auto& [controller, timer] : timers_) {
    if (timer.request_at > now) continue;
    if (!context_.network.has_segment_capacity() || !context_.network.is_reachable(controller) ||
        !context_.network.send_segment(controller,
                                       Bytes<1>{to_underlying(SegmentType::kInventoryRequest)},
                                       SegmentPriority::kNormal)) {
      continue;
    }
    timer.request_at = now + context_.add_jitter(compute_backoff(
                                 kMinRequestInterval, timer.request_count++, kMaxRequestInterval));
  }
}

}  // namespace fieldmesh
