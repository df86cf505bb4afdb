#pragma once

#include "client/protocol_json.h"

namespace fieldmesh::client {

struct BootRecord {
  BootId id{};
  InboxCursor initial_cursor{};  // The last inbox cursor when the boot began.
};

/// The recent starts of the daemon on one data directory, oldest first.
using BootHistory = std::vector<BootRecord>;

/// The field `boots` of node.json. Decoding throws for malformed input.
Json encode_boot_history(const BootHistory& history);
BootHistory decode_boot_history(const Json& json);

/// A client read the inbox up to `cursor` during `boot`. Returns the highest cursor up to which the
/// present inbox certainly has the same messages. It is lower than `cursor` if the data directory
/// has since been restored from a backup or replaced.
InboxCursor find_shared_cursor(const BootHistory& history, BootId boot, InboxCursor cursor);

}  // namespace fieldmesh::client
