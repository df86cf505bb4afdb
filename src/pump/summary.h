// What a pump tells the other pumps about its controllers, and the changes that update a copy.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/base/types.h"
#include "pump/wall_clock.h"

namespace fieldmesh {

/// Every unrevoked controller that a pump has authenticated. The value is empty if the controller
/// has confirmed the pump's state, and is otherwise the time of its last segment.
using ConfirmationTable = std::map<NodeId, std::optional<WallTime>>;

/// Any one missing device withholds the answer, so a summary names only the lowest ids.
inline constexpr std::size_t kMaxMissingIdCount = 16;

struct Summary {
  StateDigest digest{};
  ConfirmationTable controllers;
  /// Some of the devices that the pump has heard of, and of which it sees no sign in this state.
  std::vector<NodeId> missing_ids;
};

/// Applies to `id_count` consecutive ids.
struct SummaryChange {
  enum class Kind : std::uint8_t { kConfirmed, kUnconfirmed, kRemoved };

  Kind kind{};
  NodeId first_id{};
  std::uint32_t id_count = 1;  // Always 1 for kUnconfirmed.
  WallTime last_seen_at{};     // kUnconfirmed only.

  std::uint32_t get_end() const { return to_underlying(first_id) + id_count; }
};

/// Returns the changes that turn `base` into `target`, by ascending id.
std::vector<SummaryChange> compute_changes(const ConfirmationTable& base,
                                           const ConfirmationTable& target);
void apply_changes(const std::vector<SummaryChange>& changes, ConfirmationTable& table);

}  // namespace fieldmesh
