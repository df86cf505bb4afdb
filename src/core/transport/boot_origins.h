// The clock origins of the boots whose messages were all appended before the origin was known.
#pragma once

#include "core/transport/message_store.h"

namespace fieldmesh {

/// A failed write loses only send times, so it is not reported.
class BootOrigins {
 public:
  explicit BootOrigins(MessageStore& store);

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

  MessageStore& store_;
  /// Oldest first.
  StaticVector<BootOrigin, 16> origins_;
};

}  // namespace fieldmesh
