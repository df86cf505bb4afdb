// Parses the versions 1 to 7 of a controller's record, which the schemas 1 to 5 hold.
#pragma once

#include "pump/controller_record.h"

namespace fieldmesh {

/// The messages of one stream from `first` to just before `end`.
struct LegacyRange {
  MessageId first;
  SequenceNumber end{};
};

struct LegacyRecord {
  /// Has the fields that the present version keeps.
  ControllerRecord record;
  /// Both include the open stream's. The second are those stored as MessageKind::kUnordered.
  std::vector<LegacyRange> stored_ranges;
  std::vector<LegacyRange> unordered_ranges;
  /// The sequence numbers of the controller's last disk that were stored or counted in a gap.
  std::vector<LegacyRange> accounted_ranges;
  /// The last message that advanced the position.
  MessageId last_received;
  /// Unknown before version 4.
  std::optional<bool> is_revoked;
};

/// Returns nullopt if `bytes` is malformed or has another version.
std::optional<LegacyRecord> parse_legacy_record(ByteView bytes);

}  // namespace fieldmesh
