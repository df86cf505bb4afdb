// Retries the orders that the flash has refused. The node holds no key meanwhile, and no neighbour
// may have them by the time that the flash works again.
#pragma once

#include "core/epoch/revocation_log.h"

namespace fieldmesh {

class OrderRetry {
 public:
  /// `result` is that of adding `bytes`: a head or a whole order.
  void record_order(const RevocationLog::Result& result, ByteView bytes, Instant now);
  /// `result` is that of adding `bytes`, a chunk after the head.
  void record_chunk(const RevocationLog::Result& result, ByteView bytes, Instant now);
  Instant get_deadline() const { return retry_at_; }
  void retry_orders(RevocationLog& revocations, Instant now);

 private:
  Instant retry_at_ = kNever;
  /// The refused orders, followed by the chunks so far of the one that is partly received.
  ByteBuffer<kOrderRetryBytes> orders_;
  std::size_t refused_size_ = 0;
};

}  // namespace fieldmesh
