// How far a node has come with an update, as it tells its pump.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace fieldmesh {

/// What a node does about the newest image that it knows. The values are reported to the pump.
enum class ImageState : std::uint8_t {
  kNone,
  kCancelled,
  kFetching,
  kStaged,      // Whole and verified, and no activation selects the node.
  kActivating,  // Selected. The node waits for its valve to close, or for its installer.
  kTrial,
  kRunning,
  kFailed,         // Refused or reverted.
  kNotApplicable,  // Held for others: it is for another board, or older than the running image.
};

inline constexpr std::array<std::string_view, 9> kImageStateNames{
    "none",  "cancelled", "fetching", "staged",        "activating",
    "trial", "running",   "failed",   "not_applicable"};

/// A later version may report a state that this one lacks.
constexpr std::string_view get_image_state_name(ImageState state) {
  const auto index = static_cast<std::size_t>(state);
  return index < kImageStateNames.size() ? kImageStateNames[index] : "unknown";
}

struct FirmwareReport {
  /// Of the newest image that the node knows, or 0.
  std::uint32_t serial = 0;
  ImageState state{};
  std::uint8_t stored_percent = 0;

  bool operator==(const FirmwareReport&) const = default;
};

}  // namespace fieldmesh
