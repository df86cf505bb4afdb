// Detects that the mesh has excluded a controller whose valve is open.
//
// No honest node tells a revoked controller of its revocation, and no close can reach it. It only
// hears beacons of a later epoch that it never reaches. Anyone can forge those, so they merely
// start probes, and an answer from the pump ends the suspicion.
#pragma once

#include <algorithm>
#include <optional>

#include "core/limits.h"

namespace fieldmesh {

class ExclusionDetector {
 public:
  /// `heard_at` is Network::get_later_epoch_time().
  void record_later_epoch(std::optional<Instant> heard_at) {
    if (!heard_at || *heard_at <= cleared_at_ || excluded_at_ != kNever) return;
    probe_at_ = *heard_at + kExclusionProbeInterval;
    excluded_at_ = *heard_at + kExclusionTimeout;
  }
  /// The pump has answered, the controller's state has advanced, or the valve is closed.
  void clear_suspicion(Instant now) {
    cleared_at_ = now;
    probe_at_ = excluded_at_ = kNever;
  }

  Instant get_deadline() const { return std::min(probe_at_, excluded_at_); }
  bool is_excluded(Instant now) const { return now >= excluded_at_; }
  /// Returns true if the caller should probe the pump now.
  [[nodiscard]] bool take_probe(Instant now) {
    if (now < probe_at_) return false;
    probe_at_ = now + kExclusionProbeInterval;
    return true;
  }

 private:
  Instant cleared_at_{};
  Instant probe_at_ = kNever;
  Instant excluded_at_ = kNever;
};

}  // namespace fieldmesh
