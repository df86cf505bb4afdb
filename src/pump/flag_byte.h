// Packs bool members of a struct into one byte, the first member in the lowest bit.
#pragma once

#include <array>
#include <cstdint>

namespace fieldmesh {

template <typename Struct, std::size_t kCount>
std::uint8_t encode_flags(const Struct& source, const std::array<bool Struct::*, kCount>& members) {
  unsigned flags = 0;
  for (std::size_t bit = 0; bit < kCount; ++bit)
    flags |= (source.*members.at(bit) ? 1U : 0U) << bit;
  return static_cast<std::uint8_t>(flags);
}

template <typename Struct, std::size_t kCount>
void decode_flags(unsigned flags, const std::array<bool Struct::*, kCount>& members,
                  Struct& target) {
  for (std::size_t bit = 0; bit < kCount; ++bit) target.*members.at(bit) = (flags >> bit & 1U) != 0;
}

}  // namespace fieldmesh
