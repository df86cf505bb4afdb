// Byte views, fixed-size byte strings and self-wiping secrets.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

namespace fieldmesh {

using ByteView = std::span<const std::uint8_t>;
using MutableByteView = std::span<std::uint8_t>;

template <std::size_t Size>
using Bytes = std::array<std::uint8_t, Size>;

inline ByteView to_bytes(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

/// Zeroes `bytes` with stores that the compiler cannot remove.
void wipe_bytes(MutableByteView bytes);

/// Compares in time that depends only on the sizes.
[[nodiscard]] bool is_equal_constant_time(ByteView left, ByteView right);

/// Key material. Every copy is zeroed when it is destroyed.
template <std::size_t Size>
struct Secret : Bytes<Size> {
  Secret() : Bytes<Size>{} {}
  Secret(const Secret&) = default;
  Secret& operator=(const Secret&) = default;
  ~Secret() { wipe_bytes(*this); }

  friend bool operator==(const Secret& left, const Secret& right) {
    return is_equal_constant_time(left, right);
  }
};

/// Returns the leading bytes of `source` as a Bytes<N> or Secret<N>.
template <typename Prefix, std::size_t SourceSize>
Prefix take_prefix(const Bytes<SourceSize>& source) {
  static_assert(sizeof(Prefix) <= SourceSize);
  Prefix prefix;
  for (std::size_t index = 0; index < prefix.size(); ++index) prefix[index] = source[index];
  return prefix;
}

}  // namespace fieldmesh
