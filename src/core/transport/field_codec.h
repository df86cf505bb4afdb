// Encodings of the fields that several transport and valve formats share.
#pragma once

#include <initializer_list>

#include "core/base/time.h"
#include "core/message.h"
#include "core/wire/codec.h"

namespace fieldmesh {

inline ByteBuffer<12> encode_message_id(MessageId id) {
  ByteBuffer<12> bytes;
  Writer(bytes).write_u64(to_underlying(id.stream)).write_u32(to_underlying(id.sequence));
  return bytes;
}

inline MessageId read_message_id(Reader& reader) {
  return {StreamId{reader.read_u64()}, SequenceNumber{reader.read_u32()}};
}

inline Bytes<5> encode_pump_time(PumpTime time) { return encode_integer<5>(to_underlying(time)); }

inline PumpTime read_pump_time(Reader& reader) {
  const std::uint64_t high_bits = reader.read_u8();
  return PumpTime{high_bits << 32U | reader.read_u32()};
}

/// The first of `flags` is the lowest bit.
constexpr std::uint8_t pack_flags(std::initializer_list<bool> flags) {
  unsigned bits = 0;
  for (unsigned index = 0; const bool flag : flags) bits |= unsigned{flag} << index++;
  return static_cast<std::uint8_t>(bits);
}

constexpr void unpack_flags(unsigned bits, std::initializer_list<bool*> flags) {
  for (unsigned index = 0; bool* flag : flags) *flag = (bits >> index++ & 1U) != 0;
}

inline constexpr std::size_t kInstantBytes = 6;

/// Rounds down to whole milliseconds. `instant` is not negative.
inline Bytes<kInstantBytes> encode_instant(Instant instant) {
  return encode_integer<kInstantBytes>(instant.time_since_epoch() / 1ms);
}

inline Instant read_instant(Reader& reader) {
  const std::int64_t high_bits = reader.read_u16();
  return Instant{std::chrono::milliseconds{high_bits << 32U | reader.read_u32()}};
}

}  // namespace fieldmesh
