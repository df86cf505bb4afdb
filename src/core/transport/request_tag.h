#pragma once

#include <cstddef>
#include <cstdint>

#include "core/wire/codec.h"

namespace fieldmesh {

/// A hash of the client's request id, or 0 if there is none. It ends each valve message.
enum class RequestTag : std::uint64_t {};

/// Returns the tag of a valve report, whose format the transport does not know.
using ReportTagParser = RequestTag (*)(ByteView payload);

/// A controller remembers this many, whatever else its log evicts. They fill one flash record.
inline constexpr std::size_t kRequestTagCount = 31;

/// A hash of an application message's request id and payload, or 0 if it has no request id.
enum class MessageTag : std::uint64_t {};

/// With one more byte, a flash page would hold 16 messages of kMaxPayloadBytes instead of 17.
inline constexpr std::size_t kMessageTagBytes = 7;

inline Bytes<kMessageTagBytes> encode_message_tag(MessageTag tag) {
  return encode_integer<kMessageTagBytes>(to_underlying(tag));
}

inline MessageTag read_message_tag(Reader& reader) {
  const std::uint64_t high_bits = reader.read_u24();
  return MessageTag{high_bits << 32U | reader.read_u32()};
}

}  // namespace fieldmesh
