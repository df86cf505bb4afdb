#pragma once

#include <algorithm>
#include <chrono>

#include "core/base/static_vector.h"

namespace fieldmesh {

/// How long an identity counts as cloned after the last evidence.
inline constexpr std::chrono::days kCloneHoldTime{1};

/// Detects two devices that run one identity. Each replaces the other's session, so a boot that the
/// pump has seen end opens a session again. One device cannot do that, whatever happens to its
/// disk.
class CloneDetector {
 public:
  /// Returns true if `boot_id`, which follows `previous_id`, had been replaced before.
  [[nodiscard]] bool record_boot(std::uint32_t boot_id, std::uint32_t previous_id) {
    if (boot_id == previous_id) return false;
    const bool has_returned = std::ranges::count(replaced_ids_, boot_id) > 0;
    replaced_ids_.push_back_evicting(previous_id);
    return has_returned;
  }

 private:
  StaticVector<std::uint32_t, 16> replaced_ids_;
};

}  // namespace fieldmesh
