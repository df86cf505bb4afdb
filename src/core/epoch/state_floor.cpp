#include "core/epoch/state_floor.h"

#include <algorithm>
#include <functional>

namespace fieldmesh {

void StateFloor::count_id(NodeId id) {
  std::uint8_t& count = id_counts[to_underlying(id) % id_counts.size()];
  if (count != UINT8_MAX) ++count;
}

void StateFloor::raise_to(const StateFloor& other) {
  if (other.epoch > epoch || (other.epoch == epoch && !digest)) {
    epoch = other.epoch;
    digest = other.digest;
  }
  rotation_count = std::max(rotation_count, other.rotation_count);
  std::ranges::transform(id_counts, other.id_counts, id_counts.begin(), std::ranges::max);
}

bool StateFloor::is_reached_by(const StateFloor& summary) const {
  if (summary.epoch == epoch && digest && summary.digest != digest) return false;
  return summary.epoch >= epoch && summary.rotation_count >= rotation_count &&
         std::ranges::equal(summary.id_counts, id_counts, std::greater_equal{});
}

}  // namespace fieldmesh
