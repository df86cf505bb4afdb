// Tells the neighbours that have few chances to hear an order broadcast that one has started, so
// that they fetch the order while it is still arriving. A lost notice only costs time.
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
  void cancel_notice(NeighborIndex index) { receivers_.erase(index); }

  Instant get_transmit_deadline() const override { return notice_at_; }
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  Instant notice_at_ = kNever;
  Environment& environment_;
  Links& links_;
  NeighborSet receivers_;
  OrderId order_id_{};
  PerNeighbor<std::uint8_t> attempt_counts_{};
};

}  // namespace fieldmesh
