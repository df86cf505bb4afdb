#pragma once

#include "core/wire/codec.h"
#include "host/text.h"

namespace fieldmesh::test {

inline constexpr NodeId kLowerId{0x010203};
inline constexpr NodeId kHigherId{0x040506};

/// Spaces in `text` separate fields.
inline ByteVector parse_hex_fields(std::string text) {
  std::erase(text, ' ');
  return decode_hex(text).value();
}

/// Returns a Bytes<N> or Secret<N> in which every byte is `value`.
template <typename Array = Bytes<16>>
Array repeat_byte(std::uint8_t value) {
  Array array;
  array.fill(value);
  return array;
}

}  // namespace fieldmesh::test
