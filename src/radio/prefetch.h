// At 40,000 nodes the medium is bound by memory latency. It knows one turnaround or one airtime
// ahead which radios it will need, so it loads them while other events run.
#pragma once

#include <cstddef>
#include <span>

namespace fieldmesh::radio {

// A call that is not inlined has no visible effect, so the compiler may remove it.

template <typename T>
[[gnu::always_inline]] inline void prefetch_range(std::span<const T> items) {
  constexpr std::size_t kCacheLineBytes = 64;
  const std::span<const std::byte> bytes = std::as_bytes(items);
  if (bytes.empty()) return;
  for (std::size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes) {
    __builtin_prefetch(&bytes[offset]);
  }
  __builtin_prefetch(&bytes.back());
}

template <typename T>
[[gnu::always_inline]] inline void prefetch_object(const T& object) {
  prefetch_range(std::span(&object, 1));
}

}  // namespace fieldmesh::radio
