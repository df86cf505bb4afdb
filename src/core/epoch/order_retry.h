// Retries the orders that the flash has refused. The node holds no key meanwhile, and no neighbour
// may have them by the time that the flash works again.
//
// An order of several chunks does not fit in RAM, so only a neighbour can repeat it. If none does,
// the node stops waiting for it.
#pragma once

#include "core/epoch/revocation_log.h"

namespace fieldmesh {

class OrderRetry {
 public:
  explicit OrderRetry(RevocationLog& revocations) : revocations_(revocations) {}

  /// `result` is that of adding `order`, which is empty if only one of its chunks was added.
  void record_result(const RevocationLog::Result& result, ByteView order, Instant now);
  Instant get_deadline() const;
  /// May change the revocation state.
  void handle_deadline(Instant now);

 private:
  using Order = ByteBuffer<kMaxOrderHeadBytes>;

  std::optional<Instant> failed_at_;
  RevocationLog& revocations_;
  StaticVector<Order, 8> orders_;
};

}  // namespace fieldmesh
