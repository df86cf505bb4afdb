#pragma once

#include <cstdint>
#include <map>
#include <vector>

namespace fieldmesh::harness {

/// Stores each distinct value once, and names it by a dense index.
template <typename Value>
class InternTable {
 public:
  std::uint32_t intern_value(const Value& value) {
    const auto [entry, is_new] =
        indices_.try_emplace(value, static_cast<std::uint32_t>(values_.size()));
    if (is_new) values_.push_back(value);
    return entry->second;
  }
  const Value& get_value(std::size_t index) const { return values_[index]; }

 private:
  std::map<Value, std::uint32_t> indices_;
  std::vector<Value> values_;
};

}  // namespace fieldmesh::harness
