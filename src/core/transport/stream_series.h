// A series is the streams that one boot of a controller starts after long pauses. They differ only
// in their low bits, and use each sequence number once. So consecutive numbers in one series prove
// that no message lies in between.
#pragma once

#include "core/message.h"

namespace fieldmesh {

/// Stands for the stream of a message that is evicted or corrupt.
inline constexpr StreamId kUnknownStream{0};
inline constexpr unsigned kStreamIndexBitCount = 12;

/// Returns the first stream of the series of `stream`.
constexpr StreamId get_series(StreamId stream) {
  return StreamId{to_underlying(stream) >> kStreamIndexBitCount << kStreamIndexBitCount};
}

/// 32 random bits of the series. It is never 0 for one that this version has started.
constexpr std::uint32_t get_series_tag(StreamId stream) {
  return static_cast<std::uint32_t>(to_underlying(stream) >> kStreamIndexBitCount);
}

constexpr bool is_same_series(StreamId left, StreamId right) {
  return get_series(left) == get_series(right);
}

}  // namespace fieldmesh
