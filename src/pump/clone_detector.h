#pragma once

#include <algorithm>
#include <chrono>

#include "core/base/static_vector.h"
#include "core/wire/codec.h"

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

  template <std::size_t Capacity>
  void write_state(ByteBuffer<Capacity>& bytes) const {
    Writer writer(bytes);
    writer.write_u8(static_cast<std::uint8_t>(replaced_ids_.size()));
    for (const std::uint32_t id : replaced_ids_) writer.write_u32(id);
  }
  void read_state(Reader& reader) {
    for (int count = reader.read_u8(); count > 0; --count) {
      replaced_ids_.push_back_evicting(reader.read_u32());
    }
  }

 private:
  StaticVector<std::uint32_t, 16> replaced_ids_;
};

}  // namespace fieldmesh
