// What a host adds to take part in updates over the air.
#pragma once

#include "core/base/types.h"
#include "core/platform/flash.h"

namespace fieldmesh {

inline constexpr std::size_t kUpdateFlashPageCount = 256;

/// ASCII text, padded with zeros.
using UpdateName = Bytes<16>;

/// `text` has at most sizeof(UpdateName) characters.
constexpr UpdateName to_update_name(std::string_view text) {
  UpdateName name{};
  for (std::size_t index = 0; index < text.size(); ++index)
    name[index] = static_cast<std::uint8_t>(text[index]);
  return name;
}

/// Orders the manifests of one kind: the serial, and then the start of the first hash, which
/// decides between two manifests that copies of one authority have signed. 0 means none.
enum class Revision : std::uint64_t {};

constexpr std::uint32_t get_serial(Revision revision) {
  return static_cast<std::uint32_t>(to_underlying(revision) >> 32U);
}

struct UpdateManifest;

struct UpdatePlatform {
  /// Has kUpdateFlashPageCount pages. If it is null, the node ignores all updates.
  Flash* flash = nullptr;
  /// The node relays every image, but activates only those for this board.
  UpdateName board{};
  /// Of the image that a bootloader has started, or 0.
  Revision running_revision{};
  /// The running image has yet to confirm itself.
  bool is_on_trial = false;
  /// For a host without `running_revision`: true if an image is older than the host's own code.
  bool (*is_outdated_image)(const UpdateManifest& manifest) = nullptr;
};

}  // namespace fieldmesh
