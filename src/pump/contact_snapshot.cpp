#include "pump/contact_snapshot.h"

#include <algorithm>

namespace fieldmesh {

WallTime ContactSnapshot::find_first_order_time() const {
  WallTime time = earliest_at;
  for (const auto& [id, order] : peer_orders) time = std::min(time, order.earliest_at);
  return time;
}

const ContactSnapshot::SettledSilence* ContactSnapshot::find_settled_silence(NodeId id) const {
  const auto entry = std::ranges::find_if(settled_silences, [id](const SettledSilence& silence) {
    return std::ranges::binary_search(silence.revoked_ids, id);
  });
  return entry != settled_silences.end() ? &*entry : nullptr;
}

ConfirmationTable restore_contacts(const ConfirmationTable& table,
                                   const ContactSnapshot& snapshot) {
  ConfirmationTable merged;
  std::ranges::set_union(table, snapshot.controllers, std::back_inserter(merged), {},
                         &TableEntry::id, &TableEntry::id);
  for (TableEntry& entry : merged) {
    if (entry.is_confirmed()) continue;
    const TableEntry* earlier = find_table_entry(snapshot.controllers, entry.id);
    // A controller that the snapshot lacks was first heard after the order.
    entry.value = earlier != nullptr
                      ? earlier->value
                      : std::max(entry.value,
                                 TableEntry::make_unconfirmed(entry.id, snapshot.ordered_at).value);
  }
  return merged;
}

}  // namespace fieldmesh
