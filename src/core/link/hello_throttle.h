#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace fieldmesh {

/// Spaces the hellos of a node that is being ignored, as a revoked one is.
class HelloThrottle {
 public:
  /// The radio of a node without a session has acknowledged a hello.
  void record_delivered_hello() { ignored_count_ = std::min(ignored_count_ + 1, kMaxIgnoredCount); }
  void record_session() {
    ignored_count_ = std::clamp(ignored_count_ - kHellosPerSession, 0, 2 * kHellosPerSession);
  }

  /// The least time between two hellos. Zero unless they are being ignored.
  Duration get_interval() const {
    return std::max(ignored_count_ - kToleratedCount, 0) * kIntervalStep;
  }

 private:
  /// Congestion alone loses the replies to a few hellos.
  static constexpr int kToleratedCount = 6;
  static constexpr int kMaxIgnoredCount = 26;
  /// Revoked nodes answer each other, so one session does not reset the count.
  static constexpr int kHellosPerSession = 4;
  static constexpr Duration kIntervalStep = 300ms;

  int ignored_count_ = 0;
};

}  // namespace fieldmesh
