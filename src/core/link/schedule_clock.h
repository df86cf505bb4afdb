// The clock that neighbours share. An active window starts at each multiple of the interval.
//
// A node adopts any authenticated reading that is ahead of its own. Carrier sense can only delay a
// beacon, which makes its reading late, so the radio needs no transmit timestamp. The same rule
// merges groups: a restarted node joins the mesh's schedule, and the older side of a heal wins.
#pragma once

#include "core/environment.h"

namespace fieldmesh {

class ScheduleClock {
 public:
  /// The random offset keeps nodes that boot simultaneously from starting synchronized.
  explicit ScheduleClock(Environment& environment)
      : settings_(environment.settings.schedule),
        origin_(environment.is_synchronized() ? -environment.draw_delay({}, 1s) : Duration{}) {}

  Duration get_reading(Instant instant) const { return instant - origin_; }
  /// `origin` is the local instant at which a neighbour's clock read zero. Returns the step.
  Duration merge_origin(Instant origin) {
    const Duration step = std::max(origin_ - origin, Duration{});
    origin_ -= step;
    return step;
  }
  /// Applies the skew up to `instant`.
  void advance_origin(Instant instant) {
    remainder_us_ += skew_ppm_ * std::chrono::duration<float>(instant - advanced_at_).count();
    const Duration step{static_cast<std::int64_t>(remainder_us_)};
    remainder_us_ -= static_cast<float>(step.count());
    origin_ -= step;
    advanced_at_ = instant;
  }
  /// Moves this clock's rate towards a neighbour's, given relative to the local oscillator.
  void merge_skew(float skew_ppm) {
    skew_ppm_ += (std::clamp(skew_ppm, -100.0F, 100.0F) - skew_ppm_) / 4;
  }
  float get_skew_ppm() const { return skew_ppm_; }
  Instant get_origin() const { return origin_; }
  /// True while every node on this schedule still listens continuously after its boot.
  bool is_booting(Instant now) const { return get_reading(now) < kBootAwakeTime; }

  /// Returns the last window start at or before `instant`, on the schedule of `origin`.
  Instant get_window_start(Instant instant, Instant origin) const {
    return PeriodicSchedule{origin, settings_.interval}.get_next(instant + 1us) -
           settings_.interval;
  }
  Instant get_window_start(Instant instant) const { return get_window_start(instant, origin_); }
  /// True if the windows of `origin` overlap two thirds of this node's.
  bool is_aligned(Instant origin) const {
    const Duration offset = origin - get_window_start(origin);
    return std::min(offset, settings_.interval - offset) < settings_.window / 3;
  }

 private:
  const ScheduleSettings& settings_;
  Instant origin_;
  Instant advanced_at_{};
  float skew_ppm_ = 0;
  float remainder_us_ = 0;
};

}  // namespace fieldmesh
