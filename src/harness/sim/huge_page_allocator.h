#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <new>

namespace fieldmesh::harness {

/// For arrays of gigabytes that are read at random, where small pages miss the TLB on every access.
template <typename T>
struct HugePageAllocator {
  using value_type = T;

  T* allocate(std::size_t count) {
    void* memory = mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) throw std::bad_alloc();
    madvise(memory, count * sizeof(T), MADV_HUGEPAGE);
    return static_cast<T*>(memory);
  }
  void deallocate(T* items, std::size_t count) { munmap(items, count * sizeof(T)); }

  bool operator==(const HugePageAllocator&) const = default;
};

}  // namespace fieldmesh::harness
