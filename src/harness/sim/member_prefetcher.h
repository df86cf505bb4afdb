#pragma once

#include <cstdint>
#include <cstring>
#include <vector>

#include "radio/prefetch.h"

namespace fieldmesh::harness {

/// Prefetches the leading members of every component of a large object, without knowing its layout.
/// A component starts with references to the others, so a sample shows where those are.
class MemberPrefetcher {
 public:
  MemberPrefetcher() = default;
  explicit MemberPrefetcher(std::span<const std::byte> sample) {
    std::uintptr_t word = 0;
    for (std::uint32_t offset = 0; offset + sizeof(word) <= sample.size(); offset += sizeof(word)) {
      std::memcpy(&word, &sample[offset], sizeof(word));
      if (word - reinterpret_cast<std::uintptr_t>(sample.data()) < sample.size() &&
          (offsets_.empty() || offset - offsets_.back() >= kCacheLineBytes / 2)) {
        offsets_.push_back(offset);
      }
    }
  }

  /// `object` has the type of the sample.
  void prefetch_members(std::span<const std::byte> object) const {
    for (const std::uint32_t offset : offsets_) __builtin_prefetch(&object[offset]);
    __asm__ __volatile__("");  // As in prefetch_range().
  }

 private:
  std::vector<std::uint32_t> offsets_;
};

}  // namespace fieldmesh::harness
