// What a controller knows about its past series beyond what their messages state.
#pragma once

#include "core/transport/holder_ledger.h"

namespace fieldmesh {

/// A failed write loses only an order or a send time, so it is not reported.
class SeriesHistory {
 public:
  SeriesHistory(MessageStore& store, const HolderLedger& ledger);

  /// `last_id` is the last message of its series in this log.
  void record_series(MessageId last_id);
  bool contains_series(StreamId stream) const;

  /// The messages in [begin, end) are from one boot, and were appended before it knew `origin`.
  void record_origin(SequenceNumber begin, SequenceNumber end, PumpTime origin);
  /// Takes effect in flash with the next write.
  void erase_origin(SequenceNumber begin);
  /// Returns zero if no range contains `sequence`.
  PumpTime find_origin(SequenceNumber sequence) const;

 private:
  struct EndedSeries {
    std::uint32_t tag = 0;
    /// Zero in a record of version 0.3.0.
    SequenceNumber end{};
  };
  struct BootOrigin {
    SequenceNumber begin{};
    SequenceNumber end{};
    PumpTime origin{};
  };

  /// Evicts the oldest series at which no pump has stopped, or else the oldest.
  void evict_series();
  /// The series get the space that the origins leave.
  void save_record();

  MessageStore& store_;
  const HolderLedger& ledger_;
  /// Both are oldest first.
  StaticVector<EndedSeries, 30> series_;
  StaticVector<BootOrigin, 16> origins_;
};

}  // namespace fieldmesh
