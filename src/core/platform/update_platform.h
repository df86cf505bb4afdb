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

struct UpdatePlatform {
  /// Has kUpdateFlashPageCount pages. If it is null, the node ignores all updates.
  Flash* flash = nullptr;
  /// The node relays every image, but activates only those for this board.
  UpdateName board{};
  /// The serial in the running image's manifest, or 0 if it has none.
  std::uint32_t running_serial = 0;
  /// The running image has yet to confirm itself.
  bool is_on_trial = false;
};

}  // namespace fieldmesh
