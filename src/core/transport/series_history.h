// What a controller knows about its past series beyond what their messages state.
#pragma once

#include "core/transport/message_store.h"

namespace fieldmesh {

/// A failed write loses only an order or a send time, so it is not reported.
class SeriesHistory {
 public:
  explicit SeriesHistory(MessageStore& store);

  /// This log has had messages of the series of `stream`.
  void record_series(StreamId stream);
  bool contains_series(StreamId stream) const;

  /// The messages in [begin, end) are from one boot, and were appended before it knew `origin`.
  void record_origin(SequenceNumber begin, SequenceNumber end, PumpTime origin);
  /// Takes effect in flash with the next write.
  void erase_origin(SequenceNumber begin);
  /// Returns zero if no range contains `sequence`.
  PumpTime find_origin(SequenceNumber sequence) const;

 private:
  struct BootOrigin {
    SequenceNumber begin{};
    SequenceNumber end{};
    PumpTime origin{};
  };

  void save_record();

  MessageStore& store_;
  /// Both are oldest first.
  StaticVector<std::uint32_t, 8> series_tags_;
  StaticVector<BootOrigin, 16> origins_;
};

}  // namespace fieldmesh
