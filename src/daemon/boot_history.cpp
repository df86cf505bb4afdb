#include "daemon/boot_history.h"

namespace fieldmesh::daemon {

InboxCursor find_shared_cursor(const BootHistory& history, client::BootId boot,
                               InboxCursor cursor) {
  auto record = std::find_if(history.begin(), history.end(),
                             [boot](const BootRecord& candidate) { return candidate.id == boot; });
  if (record == history.end()) return InboxCursor{};
  while (++record != history.end()) cursor = std::min(cursor, record->initial_cursor);
  return cursor;
}

}  // namespace fieldmesh::daemon
