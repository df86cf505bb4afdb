#include "core/epoch/standbys.h"

namespace fieldmesh {
namespace {

std::optional<Standbys> find_listed_standbys(const StoredOrder& order, NodeId pump_id) {
  const AssignmentGroup group = find_standby_group(order);
  for (std::size_t index = group.begin_index; index < group.end_index;
       index += kStandbyEntryWordCount) {
    if (decode_id(order.read_id(index)) == pump_id)
      return read_standby_entry(order, index).standbys;
  }
  return std::nullopt;
}

}  // namespace

AssignmentGroup find_standby_group(const StoredOrder& order) {
  bool is_after_moves = false;
  for (auto group = order.read_any_group(order.get_id_count()); group;
       group = order.read_any_group(group->end_index)) {
    is_after_moves |= group->pump_id == kNoNode;
    if (!is_after_moves || group->pump_id != kStandbyGroupId) continue;
    group->end_index -= (group->end_index - group->begin_index) % kStandbyEntryWordCount;
    return *group;
  }
  return {};
}

StandbyEntry read_standby_entry(const StoredOrder& order, std::size_t word_index) {
  StandbyEntry entry{decode_id(order.read_id(word_index))};
  for (std::size_t offset = 1; offset < kStandbyEntryWordCount; ++offset) {
    if (const NodeId id = decode_id(order.read_id(word_index + offset)); id != kNoNode)
      entry.standbys.push_back(id);
  }
  return entry;
}

Standbys resolve_standbys(const RevocationLog& revocations, const Identity& identity) {
  const NodeId owner_id = revocations.resolve_pump(identity.get_id(), identity.pump_id);
  std::optional<Standbys> listed;
  if (const auto order = revocations.find_assignment_order()) {
    listed = find_listed_standbys(*order, owner_id);
    if (!listed) listed = find_listed_standbys(*order, identity.pump_id);
  }
  Standbys standbys;
  for (const NodeId listed_id : listed.value_or(identity.standbys)) {
    const NodeId id = revocations.resolve_pump(listed_id, listed_id);
    if (id != owner_id && !revocations.is_revoked(id) && std::ranges::count(standbys, id) == 0)
      standbys.push_back(id);
  }
  return standbys;
}

}  // namespace fieldmesh
