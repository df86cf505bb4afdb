// Answers neighbours' requests for stored orders.
#pragma once

#include "core/epoch/order_messages.h"
#include "core/link/links.h"

namespace fieldmesh {

class OrderServer final : public FrameSource {
 public:
  OrderServer(Environment& environment, Links& links, const RevocationLog& revocations)
      : environment_(environment), links_(links), revocations_(revocations) {}

  void handle_request(const AuthenticatedFrame& frame);

  Instant get_transmit_deadline() const override { return pending_.empty() ? kNever : Instant{}; }
  void transmit_next(Instant now) override;
  /// The requester repeats a request whose answer is lost.
  void handle_transmit_result(Neighbor* /*neighbor*/, const TransmitResult& /*result*/) override {}

 private:
  struct PendingRequest {
    NodeId requester{};
    OrderRequest request;
  };

  OrderInventory build_inventory(std::uint16_t offset) const;

  Environment& environment_;
  Links& links_;
  const RevocationLog& revocations_;
  /// At most one per neighbour. A request that finds no room is dropped.
  StaticVector<PendingRequest, 4> pending_;
};

}  // namespace fieldmesh
