// What an authority, or the holder of a duty key, knows about one delegation.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <set>
#include <vector>

#include "core/epoch/duty_state.h"

namespace fieldmesh {

struct DutyRecord {
  DutyState state;
  /// The pumps that the delegation lists.
  std::set<NodeId> pump_ids;

  /// True if the delegation is of an open key, and permits it to revoke `id`.
  bool can_revoke_id(NodeId id) const;
  /// Adds a verified order of any kind.
  void merge_order(const OrderHead& head, ByteView order);
  /// Returns the words of the delegation's order.
  std::vector<std::uint8_t> encode_words(std::uint16_t void_serial) const;
  /// Adds `ids` as the duty key's order would.
  void add_ids(const std::set<NodeId>& ids);
};

nlohmann::ordered_json encode_duty_record(const DutyRecord& record);
/// Throws on invalid input.
DutyRecord parse_duty_record(const nlohmann::ordered_json& json);

}  // namespace fieldmesh
