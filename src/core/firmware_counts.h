// How many of a pump's controllers are at each step of its newest image.
#pragma once

#include <algorithm>

#include "core/firmware_report.h"

namespace fieldmesh {

/// These follow the values of ImageState.
inline constexpr std::array<std::string_view, 3> kOtherProgressNames{"unknown", "unreported",
                                                                     "newer"};
inline constexpr std::size_t kProgressStepCount =
    kImageStateNames.size() + kOtherProgressNames.size();

/// Returns the index of the step at which `report` is, for the image with `serial`.
constexpr std::size_t classify_firmware_report(std::uint32_t serial, const FirmwareReport& report) {
  if (report.serial != serial) return kImageStateNames.size() + (report.serial < serial ? 1 : 2);
  return std::min(static_cast<std::size_t>(report.state), kImageStateNames.size());
}

constexpr std::string_view get_progress_step_name(std::size_t index) {
  return index < kImageStateNames.size() ? kImageStateNames.at(index)
                                         : kOtherProgressNames.at(index - kImageStateNames.size());
}

struct FirmwareCounts {
  /// Zero, like the counts, if the pump has no image.
  std::uint32_t serial = 0;
  std::array<std::uint32_t, kProgressStepCount> counts{};

  bool operator==(const FirmwareCounts&) const = default;
};

}  // namespace fieldmesh
