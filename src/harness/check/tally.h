#pragma once

#include <algorithm>
#include <map>

namespace fieldmesh::harness {

/// Finds the most frequent of a series of values.
template <typename Value>
class Tally {
 public:
  void add_value(const Value& value) {
    const std::size_t count = ++counts_[value];
    mode_ = std::max(mode_, std::pair(count, value));
  }
  /// The greatest value wins a tie.
  const Value& get_mode() const { return mode_.second; }

 private:
  std::map<Value, std::size_t> counts_;
  std::pair<std::size_t, Value> mode_{};
};

}  // namespace fieldmesh::harness
