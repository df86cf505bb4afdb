// What a controller knows about its past streams beyond what their messages state.
#pragma once

#include "core/transport/message_store.h"

namespace fieldmesh {

/// A failed write loses only an order, a send time or part of a gap, so it is not reported.
class StreamHistory {
 public:
  explicit StreamHistory(MessageStore& store);

  /// `stream` has messages in this log, and a pump's last ordered message may be among them.
  void record_stream(StreamId stream);
  bool contains_stream(StreamId stream) const;

  /// The messages in [begin, end) are from one boot, and were appended before it knew `origin`.
  void record_origin(SequenceNumber begin, SequenceNumber end, PumpTime origin);
  /// Takes effect in flash with the next write.
  void erase_origin(SequenceNumber begin);
  /// Returns zero if no range contains `sequence`.
  PumpTime find_origin(SequenceNumber sequence) const;

  /// Sets DiskState::copy_id, and DiskState::copy_begin to `begin` if the id is new.
  void record_copy(std::uint32_t copy_id, SequenceNumber begin);
  std::uint32_t get_copy_id() const { return copy_id_; }
  SequenceNumber get_copy_begin() const { return copy_begin_; }

 private:
  struct BootOrigin {
    SequenceNumber begin{};
    SequenceNumber end{};
    PumpTime origin{};
  };

  void save_record();

  MessageStore& store_;
  std::uint32_t copy_id_ = 0;
  SequenceNumber copy_begin_{};
  /// Both are oldest first. Streams are kept as their low bits.
  StaticVector<std::uint32_t, 8> streams_;
  StaticVector<BootOrigin, 16> origins_;
};

}  // namespace fieldmesh
