#include "core/link/crowd_meter.h"

#include "core/base/mix_bits.h"

namespace fieldmesh {
namespace {

/// Per bucket. Congestion destroys beacons, so a faster expiry would lower the level just then.
constexpr Duration kExpiryInterval = 4s;
/// Per unit of get_excess().
constexpr int kRequestIntervalCallPeriods = 16;

}  // namespace

void CrowdMeter::record_node(NodeId id, Instant now) {
  if (now >= expire_at_) {
    expire_at_ = now + kExpiryInterval;
    heard_[next_expired_index_++ % kBitCount] = false;
    level_ = static_cast<std::uint8_t>(heard_.count());
  }
  const std::size_t index = mix_bits(to_underlying(id)) % kBitCount;
  if (!heard_[index]) ++level_;
  heard_[index] = true;
}

Duration CrowdMeter::get_request_interval(const RadioProfile& profile) const {
  return get_excess() * kRequestIntervalCallPeriods * profile.get_call_period();
}

}  // namespace fieldmesh
