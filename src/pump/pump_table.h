// Maps each device to a pump, in about 4 bytes for each id of a dense range.
#pragma once

#include <array>
#include <map>
#include <optional>

#include "core/base/types.h"

namespace fieldmesh {

class PumpTable {
 public:
  /// The result may be kNoNode. It is empty if there is no entry.
  std::optional<NodeId> find_pump(NodeId id) const {
    const auto page = pages_.find(to_underlying(id) / kPageSize);
    if (page == pages_.end()) return std::nullopt;
    const std::uint32_t value = page->second.at(to_underlying(id) % kPageSize);
    return value == 0 ? std::nullopt : std::optional(NodeId{value - 1});
  }
  void set_pump(NodeId id, NodeId pump_id) {
    pages_[to_underlying(id) / kPageSize].at(to_underlying(id) % kPageSize) =
        to_underlying(pump_id) + 1;
  }
  /// Calls `visit` with each id from `first_id` on and its pump, until it returns false.
  template <typename Visitor>
  void visit_entries(NodeId first_id, Visitor visit) const {
    for (auto page = pages_.lower_bound(to_underlying(first_id) / kPageSize); page != pages_.end();
         ++page) {
      for (std::uint32_t index = 0; index < kPageSize; ++index) {
        const NodeId id{page->first * kPageSize + index};
        const std::uint32_t value = page->second.at(index);
        if (value != 0 && id >= first_id && !visit(id, NodeId{value - 1})) return;
      }
    }
  }

 private:
  static constexpr std::uint32_t kPageSize = 128;

  /// Each value is the pump's id plus 1, or 0.
  std::map<std::uint32_t, std::array<std::uint32_t, kPageSize>> pages_;
};

}  // namespace fieldmesh
