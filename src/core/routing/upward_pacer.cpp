#include "core/routing/upward_pacer.h"

namespace fieldmesh {
namespace {

/// More nodes share the pump's capacity at a greater distance, so each one waits longer.
constexpr int kMaxScaledCost = 16;
constexpr int kMaxIntervalFactor = 32;

}  // namespace

void UpwardPacer::record_result(const TransmitResult& result, int route_cost) {
  if (result.status == TransmitStatus::kReceiverBusy) {
    const Duration unit =
        environment_.get_contention_time() + environment_.get_sample_interval() / 8;
    const Duration step = unit * std::min(route_cost, kMaxScaledCost) / 2;
    // The first refusals are normal on a loaded chain of relays, and must not idle it.
    interval_ = std::min(2 * interval_ + step / 8, kMaxIntervalFactor * step);
  } else if (result.acknowledged_count > 0) {
    interval_ = {};
    return;
  }
  release_at_ = environment_.get_time() + environment_.draw_delay(interval_ / 2, interval_);
}

}  // namespace fieldmesh
