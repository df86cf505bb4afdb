#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <new>
#include <span>
#include <type_traits>

namespace fieldmesh::harness {

/// An array of zero bytes in which only the small pages that are written take memory.
template <typename T>
class SparseArray {
  static_assert(std::is_trivially_copyable_v<T>);

 public:
  explicit SparseArray(std::size_t count) {
    void* memory = mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (memory == MAP_FAILED) throw std::bad_alloc();
    items_ = {static_cast<T*>(memory), count};
    madvise(memory, items_.size_bytes(), MADV_NOHUGEPAGE);
  }
  ~SparseArray() { munmap(items_.data(), items_.size_bytes()); }
  SparseArray(const SparseArray&) = delete;
  SparseArray& operator=(const SparseArray&) = delete;

  T& operator[](std::size_t index) { return items_[index]; }

 private:
  std::span<T> items_;
};

}  // namespace fieldmesh::harness
