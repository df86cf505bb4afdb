#include "client/boot_history.h"

namespace fieldmesh::client {

Json encode_boot_history(const BootHistory& history) {
  Json boots = Json::array();
  for (const auto& [id, initial_cursor] : history)
    boots.push_back({{"id", format_boot_id(id)}, {"initial_cursor", initial_cursor}});
  return boots;
}

BootHistory decode_boot_history(const Json& json) {
  BootHistory history;
  for (const Json& boot : json) {
    history.push_back(
        {parse_boot_id(boot.at("id").get<std::string>()).value(), boot.at("initial_cursor")});
  }
  return history;
}

InboxCursor find_shared_cursor(const BootHistory& history, BootId boot, InboxCursor cursor) {
  auto record = std::find_if(history.begin(), history.end(),
                             [boot](const BootRecord& candidate) { return candidate.id == boot; });
  if (record == history.end()) return InboxCursor{};
  while (++record != history.end()) cursor = std::min(cursor, record->initial_cursor);
  return cursor;
}

}  // namespace fieldmesh::client
