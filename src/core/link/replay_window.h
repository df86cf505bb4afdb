#pragma once

#include <algorithm>
#include <cstdint>

#include "core/base/bytes.h"

namespace fieldmesh {

/// After a frame without a link acknowledgement, the sender's next counter is a multiple of this.
/// It must not divide the length of a full burst, or the loss of such bursts would never show.
inline constexpr std::uint32_t kCounterAlignment = 7;

constexpr std::uint32_t align_counter(std::uint32_t counter) {
  return counter + (kCounterAlignment - counter % kCounterAlignment) % kCounterAlignment;
}

/// Accepts each frame counter once, unless it is kSize or more below the highest accepted one.
struct ReplayWindow {
  /// A confirmation must still list a frame after the failed attempts of a second of jamming.
  static constexpr std::uint32_t kSize = 512;

  /// A ring of bits, indexed by the counter.
  using Bitmap = Bytes<kSize / 8>;

  Bitmap accepted{};
  std::uint32_t highest = 0;

  /// Call only for an authenticated frame.
  [[nodiscard]] bool accept_counter(std::uint32_t counter) {
    if (counter > highest) {
      for (std::uint32_t age = std::min(counter - highest, kSize); age-- > 0;)
        accepted[get_byte_index(counter - age)] &=
            static_cast<std::uint8_t>(~get_mask(counter - age));
      highest = counter;
    }
    if (highest - counter >= kSize || contains(counter)) return false;
    accepted[get_byte_index(counter)] |= get_mask(counter);
    return true;
  }

  bool contains(std::uint32_t counter) const {
    return highest - counter < kSize &&
           (accepted[get_byte_index(counter)] & get_mask(counter)) != 0;
  }

  /// True if the frame before the highest is missing although its sender got an acknowledgement.
  /// Frames before the first accepted one may have arrived before the session.
  bool has_acknowledged_gap() const {
    if (highest % kCounterAlignment == 0 || contains(highest - 1)) return false;
    Bitmap earlier = accepted;
    earlier[get_byte_index(highest)] ^= get_mask(highest);
    return earlier != Bitmap{};
  }

  bool operator==(const ReplayWindow&) const = default;

 private:
  static std::size_t get_byte_index(std::uint32_t counter) { return counter % kSize / 8; }
  static std::uint8_t get_mask(std::uint32_t counter) {
    return static_cast<std::uint8_t>(1U << counter % 8);
  }
};

}  // namespace fieldmesh
