#include "pump/contact_snapshot.h"

#include <algorithm>

namespace fieldmesh {

ConfirmationTable restore_contacts(const ConfirmationTable& table,
                                   const ContactSnapshot& snapshot) {
  ConfirmationTable merged;
  std::ranges::set_union(table, snapshot.controllers, std::back_inserter(merged), {},
                         &TableEntry::id, &TableEntry::id);
  for (TableEntry& entry : merged) {
    if (entry.is_confirmed()) continue;
    if (const TableEntry* earlier = find_table_entry(snapshot.controllers, entry.id))
      entry.value = std::max(entry.value, earlier->value);
  }
  return merged;
}

}  // namespace fieldmesh
