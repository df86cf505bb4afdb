#pragma once

#include "core/message.h"

namespace fieldmesh {

/// The ends of a controller's message logs. A host keeps it outside the flash, because a destroyed
/// newest page also takes the commit markers that would prove its loss.
struct HighWaterMark {
  SequenceNumber outbox_end{};
  InboxCursor last_inbox_cursor{};
  /// CRC-32 of the HolderLedger's record, which names the pump of each message.
  std::uint32_t ledger_checksum = 0;

  bool operator==(const HighWaterMark&) const = default;
};

}  // namespace fieldmesh
