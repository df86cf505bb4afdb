#include "core/link/density_meter.h"

#include "core/base/mix_bits.h"

namespace fieldmesh {
namespace {

/// Per bucket. Congestion destroys beacons, so a faster expiry would lower the level just then.
constexpr Duration kExpiryInterval = 4s;
/// A third of the range: two such nodes hear mostly the same others.
constexpr int kNearbySnrDb = 24;
/// From a boot: three beacon intervals of a dense layout. Later, a forged level has no effect.
constexpr Duration kMeasurementTime = 72s;

}  // namespace

void DensityMeter::record_node(NodeId id, Instant now) {
  if (now >= expire_at_) {
    expire_at_ = now + kExpiryInterval;
    heard_[next_expired_index_++ % kBitCount] = false;
    level_ = static_cast<std::uint8_t>(heard_.count());
  }
  const std::size_t index = mix_bits(to_underlying(id)) % kBitCount;
  if (!heard_[index]) ++level_;
  heard_[index] = true;
}

void DensityMeter::record_reported_level(std::uint8_t level, std::int8_t snr_db, Instant now) {
  if (now >= Instant{kMeasurementTime}) {
    reported_level_ = 0;
  } else if (snr_db >= kNearbySnrDb && level <= kBitCount) {
    reported_level_ = std::max(reported_level_, level);
  }
}

}  // namespace fieldmesh
