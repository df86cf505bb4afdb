#include "core/link/channel_meter.h"

#include <algorithm>

namespace fieldmesh {
namespace {

/// Ordinary neighbourhoods measure 20 to 50, and saturated ones 450 to 600.
constexpr int kCongestedPermille = 350;
constexpr int kClearPermille = 100;
constexpr int kAveragedAccessCount = 8;
constexpr int kDelayStepCallPeriods = 16;
/// Leaves a node time for 20 requests within the deadline of a rotation.
constexpr Duration kMaxDelay = 3s;
/// The relays beside a pump at full load stay below this delay.
constexpr Duration kSaturatedDelay = 200ms;

}  // namespace

void ChannelMeter::record_access(bool was_busy, const RadioProfile& profile) {
  busy_permille_ += ((was_busy ? 1000 : 0) - busy_permille_) / kAveragedAccessCount;
  const Duration step = kDelayStepCallPeriods * profile.get_strobe_period();
  delay_ = is_congested() ? std::min(delay_ * 5 / 4 + step, kMaxDelay) : delay_ * 3 / 4;
}

bool ChannelMeter::is_clear() const { return busy_permille_ < kClearPermille; }

bool ChannelMeter::is_congested() const { return busy_permille_ >= kCongestedPermille; }

bool ChannelMeter::is_saturated() const { return delay_ >= kSaturatedDelay; }

}  // namespace fieldmesh
