// Cache hints for a host that runs thousands of nodes, and is therefore bound by memory latency.
#pragma once

#include <algorithm>
#include <cstddef>
#include <span>

namespace fieldmesh {

inline constexpr std::size_t kCacheLineBytes = 64;

template <typename T>
[[gnu::always_inline]] inline void prefetch_range(std::span<const T> items) {
  const std::span<const std::byte> bytes = std::as_bytes(items);
  const std::size_t byte_count = bytes.size();
  if (byte_count == 0) return;
#pragma GCC unroll 16
  for (std::size_t offset = 0; offset < byte_count; offset += kCacheLineBytes) {
    __builtin_prefetch(&bytes[offset]);
  }
  __builtin_prefetch(&bytes.back());
  __asm__ __volatile__("");  // Otherwise GCC removes calls of functions that only prefetch.
}

/// Loads the first `max_byte_count` bytes of `object`.
template <typename T>
[[gnu::always_inline]] inline void prefetch_object(const T& object,
                                                   std::size_t max_byte_count = sizeof(T)) {
  prefetch_range(std::as_bytes(std::span(&object, 1)).first(std::min(sizeof(T), max_byte_count)));
}

}  // namespace fieldmesh
