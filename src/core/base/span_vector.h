#pragma once

#include <algorithm>
#include <cassert>
#include <span>

namespace fieldmesh {

/// A vector in memory that its owner provides, so that pumps and controllers can size it apart.
template <typename T>
class SpanVector {
 public:
  explicit SpanVector(std::span<T> storage) : storage_(storage) {}

  T* begin() const { return storage_.data(); }
  T* end() const { return storage_.data() + size_; }
  std::size_t size() const { return size_; }
  std::size_t capacity() const { return storage_.size(); }
  bool empty() const { return size_ == 0; }
  bool full() const { return size_ == capacity(); }

  void push_back(const T& item) {
    assert(!full());
    storage_[size_++] = item;
  }

  /// Calls `predicate` once for each element, in order.
  template <typename Predicate>
  void erase_if(Predicate predicate) {
    T* output = begin();
    for (T& item : *this) {
      if (predicate(item)) continue;
      if (output != &item) *output = item;
      ++output;
    }
    size_ = output - begin();
  }

 private:
  std::span<T> storage_;
  std::size_t size_ = 0;
};

}  // namespace fieldmesh
