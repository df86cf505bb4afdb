#pragma once

#include <algorithm>
#include <array>
#include <cassert>
#include <cstddef>
#include <cstdint>
#include <span>

namespace fieldmesh {

/// A vector with inline storage. Exceeding `Capacity` is a programming error.
template <typename T, std::size_t Capacity>
class StaticVector {
  static_assert(Capacity <= UINT16_MAX);

 public:
  using value_type = T;
  using const_iterator = const T*;

  StaticVector() = default;
  explicit StaticVector(std::span<const T> items) { assign(items); }

  T* data() { return items_.data(); }
  const T* data() const { return items_.data(); }
  T* begin() { return data(); }
  T* end() { return data() + size_; }
  const T* begin() const { return data(); }
  const T* end() const { return data() + size_; }
  T& operator[](std::size_t index) { return items_[index]; }
  const T& operator[](std::size_t index) const { return items_[index]; }

  std::size_t size() const { return size_; }
  static constexpr std::size_t capacity() { return Capacity; }
  bool empty() const { return size_ == 0; }
  bool full() const { return size_ == Capacity; }

  /// Elements that a larger `size` exposes keep their previous contents.
  void resize(std::size_t size) {
    assert(size <= Capacity);
    size_ = static_cast<std::uint16_t>(size);
  }
  void clear() { size_ = 0; }
  void assign(std::span<const T> items) {
    resize(items.size());
    std::copy(items.begin(), items.end(), begin());
  }
  T& push_back(const T& item) {
    assert(!full());
    return items_[size_++] = item;
  }
  /// Drops the first element if the vector is full.
  T& push_back_evicting(const T& item) {
    if (full()) erase(begin());
    return push_back(item);
  }
  /// Keeps an ascending vector ascending.
  void insert_sorted(const T& item) {
    push_back(item);
    for (T* next = end() - 1; next != begin() && *next < next[-1]; --next)
      std::swap(*next, next[-1]);
  }
  T* erase(T* position) {
    std::move(position + 1, end(), position);
    items_[--size_] = T{};
    return position;
  }

 private:
  std::uint16_t size_ = 0;
  std::array<T, Capacity> items_{};
};

template <std::size_t Capacity>
using ByteBuffer = StaticVector<std::uint8_t, Capacity>;

}  // namespace fieldmesh
