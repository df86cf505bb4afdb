#pragma once

#include "pump/message_range_set.h"

namespace fieldmesh {

/// Counts each of a controller's messages that a pump has lost for good, once.
///
/// A controller no longer knows the stream of an evicted message. So the ranges are sequence
/// numbers of a disk, with the DiskId in place of the stream.
struct LossAccount {
  /// Takes the disk that the controller now runs on. Returns the number of expected messages that
  /// were lost with its previous disk. `position` is the pump's.
  [[nodiscard]] std::size_t record_disk(const DiskState& new_disk, SequenceNumber position);
  /// Takes a query from `disk`. Returns the number of messages that it shows to be lost.
  [[nodiscard]] std::size_t record_query(const BackfillQuery& query);
  void record_stored(DiskId disk_id, SequenceNumber begin, SequenceNumber end);
  /// The messages that the controller has yet to send again.
  std::size_t count_expected() const;

  DiskState disk;
  /// Stored, or counted as lost.
  MessageRangeSet accounted;
  /// Settled messages for which the pump is responsible, and which `disk` holds.
  MessageRangeSet expected;

 private:
  std::size_t count_as_lost(MessageRange range);
};

}  // namespace fieldmesh
