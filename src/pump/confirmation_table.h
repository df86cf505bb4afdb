// What a pump knows about each of its controllers, and the encoding of changes to such a table.
#pragma once

#include <optional>
#include <vector>

#include "core/wire/codec.h"
#include "pump/wall_clock.h"

namespace fieldmesh {

using ByteVector = std::vector<std::uint8_t>;

struct TableEntry {
  /// The controller has confirmed the pump's state, and belongs to that pump.
  static constexpr std::uint32_t kConfirmed = 0;
  /// It has confirmed the state to a pump that does not own it, such as a standby.
  static constexpr std::uint32_t kConfirmedAsGuest = 1;

  NodeId id{};
  /// One of the two constants, or else the time of the controller's last segment, in seconds on its
  /// pump's wall clock.
  std::uint32_t value = kConfirmed;

  static TableEntry make_unconfirmed(NodeId id, WallTime last_seen_at);
  bool is_confirmed() const { return value <= kConfirmedAsGuest; }
  WallTime get_last_seen_time() const { return WallTime{std::chrono::seconds{value}}; }
  bool operator==(const TableEntry&) const = default;
};

/// By ascending id.
using ConfirmationTable = std::vector<TableEntry>;

const TableEntry* find_table_entry(const ConfirmationTable& table, NodeId id);

/// Returns the changes that turn `base` into `target`.
ByteVector encode_table_changes(const ConfirmationTable& base, const ConfirmationTable& target);
/// Returns nullopt if `changes` is malformed, or if the result exceeds kMaxSummaryEntryCount.
[[nodiscard]] std::optional<ConfirmationTable> apply_table_changes(const ConfirmationTable& base,
                                                                   ByteView changes);

}  // namespace fieldmesh
