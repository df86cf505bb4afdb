#pragma once

#include "client/protocol.h"

namespace fieldmesh::daemon {

struct BootRecord {
  client::BootId id{};
  InboxCursor initial_cursor{};  // The last inbox cursor when the boot began.
};

/// The recent starts of the daemon on one data directory, oldest first.
using BootHistory = std::vector<BootRecord>;

/// A client read the inbox up to `cursor` during `boot`. Returns the highest cursor up to which the
/// present inbox certainly has the same messages. It is lower than `cursor` if the data directory
/// has since been restored from a backup or replaced.
InboxCursor find_shared_cursor(const BootHistory& history, client::BootId boot, InboxCursor cursor);

}  // namespace fieldmesh::daemon
