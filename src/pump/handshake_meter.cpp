#include "pump/handshake_meter.h"

#include <algorithm>

namespace fieldmesh {
namespace {

constexpr Duration kMinSlowRoundTrip = 5s;
/// A longer one probably includes an outage.
constexpr Duration kMaxCountedRoundTrip = 40s;
constexpr Duration kSampleLifetime = 30s;
constexpr std::size_t kMinSampleCount = 8;
constexpr std::size_t kMaxSampleCount = 32;

}  // namespace

void HandshakeMeter::record_handshake(NodeId controller, Duration round_trip) {
  if (round_trip < kMinSlowRoundTrip) return;
  samples_[controller] = {clock_.get_time(), std::min(round_trip, kMaxCountedRoundTrip)};
  if (samples_.size() <= kMaxSampleCount) return;
  samples_.erase(std::ranges::min_element(
      samples_, {}, [](const auto& entry) { return entry.second.measured_at; }));
}

Duration HandshakeMeter::get_congested_round_trip() {
  const Instant earliest = clock_.get_time() - kSampleLifetime;
  std::erase_if(samples_, [&](const auto& entry) { return entry.second.measured_at < earliest; });
  if (samples_.size() < kMinSampleCount) return {};
  Duration sum{};
  for (const auto& [controller, sample] : samples_) sum += sample.round_trip;
  return sum / std::ssize(samples_);
}

}  // namespace fieldmesh
