// Tells the neighbours at which an order broadcast could stop that one has started, so that they
// fetch the order while it is still arriving. A lost notice only costs time.
#pragma once

#include "core/epoch/order_messages.h"
#include "core/link/links.h"

namespace fieldmesh {

class OrderNotifier final : public FrameSource {
 public:
  OrderNotifier(Environment& environment, Links& links)
      : environment_(environment), links_(links) {}

  /// `sources` already have the order.
  void schedule_notices(const OrderId& first_order_id, NeighborSet sources);
  /// The neighbour has the order, and passes it on to its own neighbours.
  void cancel_notice(NeighborIndex index);

  Instant get_transmit_deadline() const override { return notice_at_; }
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  bool needs_notice(const Neighbor& neighbor) const;

  Instant notice_at_ = kNever;
  Environment& environment_;
  Links& links_;
  NeighborSet receivers_;
  /// The nodes that this one, or a neighbour that has the order, reaches.
  NeighborFilter covered_;
  OrderId order_id_{};
  PerNeighbor<std::uint8_t> attempt_counts_{};
};

}  // namespace fieldmesh
