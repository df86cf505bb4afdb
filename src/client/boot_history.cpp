#include "client/boot_history.h"

#include "core/storage/crc32.h"
#include "core/wire/codec.h"

namespace fieldmesh::client {
namespace {

std::uint32_t compute_boot_checksum(const BootRecord& boot) {
  ByteBuffer<16> bytes;
  Writer(bytes).write_u64(to_underlying(boot.id)).write_u64(to_underlying(boot.initial_cursor));
  return compute_crc32(bytes);
}

}  // namespace

Json encode_boot_history(const BootHistory& history) {
  Json boots = Json::array();
  for (const BootRecord& boot : history) {
    boots.push_back({{"id", format_boot_id(boot.id)},
                     {"initial_cursor", boot.initial_cursor},
                     {"checksum", compute_boot_checksum(boot)}});
  }
  return boots;
}

BootHistory decode_boot_history(const Json& json) {
  BootHistory history;
  for (const Json& boot : json) {
    BootRecord& record = history.emplace_back(BootRecord{
        parse_boot_id(boot.at("id").get<std::string>()).value(), boot.at("initial_cursor")});
    // A reader of an earlier boot then repeats every message. Version 0.4.0 wrote no checksum.
    if (boot.contains("checksum") && boot.at("checksum") != compute_boot_checksum(record))
      record.initial_cursor = {};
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
