// Bounds-checked big-endian encoding. An overrun sets a sticky error, so a parser reads all of
// its fields and checks once.
#pragma once

#include <algorithm>
#include <cstdint>

#include "core/base/bytes.h"
#include "core/base/static_vector.h"
#include "core/base/types.h"

namespace fieldmesh {

template <std::size_t Size>
constexpr Bytes<Size> encode_integer(std::uint64_t value) {
  Bytes<Size> bytes{};
  for (std::size_t index = Size; index-- > 0; value >>= 8U) {
    bytes[index] = static_cast<std::uint8_t>(value);
  }
  return bytes;
}

constexpr Bytes<3> encode_node_id(NodeId id) { return encode_integer<3>(to_underlying(id)); }

class Reader {
 public:
  explicit Reader(ByteView bytes) : remaining_(bytes) {}

  /// Returns an empty view on overrun.
  ByteView read_view(std::size_t size) {
    if (size > remaining_.size()) {
      has_overrun_ = true;
      remaining_ = {};
      return {};
    }
    const ByteView view = remaining_.first(size);
    remaining_ = remaining_.subspan(size);
    return view;
  }
  ByteView read_remaining() { return read_view(remaining_.size()); }

  /// Reads a Bytes<N> or Secret<N>; all zero on overrun.
  template <typename Array>
  Array read_array() {
    Array array{};
    const ByteView view = read_view(array.size());
    std::copy(view.begin(), view.end(), array.begin());
    return array;
  }

  /// Reads as much of the remaining input as a ByteBuffer<N> holds.
  template <typename Buffer>
  Buffer read_buffer() {
    return Buffer(read_view(std::min(remaining_.size(), Buffer::capacity())));
  }

  std::uint8_t read_u8() { return static_cast<std::uint8_t>(read_integer(1)); }
  std::uint16_t read_u16() { return static_cast<std::uint16_t>(read_integer(2)); }
  std::uint32_t read_u24() { return static_cast<std::uint32_t>(read_integer(3)); }
  std::uint32_t read_u32() { return static_cast<std::uint32_t>(read_integer(4)); }
  std::uint64_t read_u64() { return read_integer(8); }
  NodeId read_node_id() { return NodeId{read_u24()}; }

  std::size_t get_remaining_size() const { return remaining_.size(); }
  /// True if no read has overrun.
  [[nodiscard]] bool is_valid() const { return !has_overrun_; }
  /// True if the reads consumed exactly the input.
  [[nodiscard]] bool is_complete() const { return is_valid() && remaining_.empty(); }

 private:
  std::uint64_t read_integer(std::size_t size) {
    std::uint64_t value = 0;
    for (const std::uint8_t byte : read_view(size)) value = value << 8U | byte;
    return value;
  }

  ByteView remaining_;
  bool has_overrun_ = false;
};

/// Appends to a ByteBuffer. Senders know their sizes, so an overflow is a programming error.
template <std::size_t Capacity>
class Writer {
 public:
  explicit Writer(ByteBuffer<Capacity>& buffer) : buffer_(buffer) {}

  Writer& write_bytes(ByteView bytes) {
    const std::size_t offset = buffer_.size();
    buffer_.resize(offset + bytes.size());
    std::copy(bytes.begin(), bytes.end(), buffer_.begin() + offset);
    return *this;
  }
  Writer& write_u8(std::uint8_t value) { return write_bytes(encode_integer<1>(value)); }
  Writer& write_u16(std::uint16_t value) { return write_bytes(encode_integer<2>(value)); }
  Writer& write_u24(std::uint32_t value) { return write_bytes(encode_integer<3>(value)); }
  Writer& write_u32(std::uint32_t value) { return write_bytes(encode_integer<4>(value)); }
  Writer& write_u64(std::uint64_t value) { return write_bytes(encode_integer<8>(value)); }
  Writer& write_node_id(NodeId id) { return write_bytes(encode_node_id(id)); }

  std::size_t get_remaining_size() const { return Capacity - buffer_.size(); }

 private:
  ByteBuffer<Capacity>& buffer_;
};

/// Appends `value` in LEB128.
template <typename Container, typename Value>
void append_varint(Container& bytes, Value value) {
  for (; value >= 0x80; value >>= 7U) bytes.push_back(static_cast<std::uint8_t>(value | 0x80U));
  bytes.push_back(static_cast<std::uint8_t>(value));
}

template <typename Value = std::uint32_t>
Value read_varint(Reader& reader) {
  Value value = 0;
  for (unsigned shift = 0; shift < 8 * sizeof(Value); shift += 7) {
    const Value byte = reader.read_u8();
    value |= (byte & 0x7FU) << shift;
    if (byte < 0x80) break;
  }
  return value;
}

}  // namespace fieldmesh
