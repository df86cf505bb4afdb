// Tells the neighbours that the node has started to receive more than a key offer can carry, so
// that they fetch it while it is still arriving. A lost notice only costs time.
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
  void cancel_notice(NeighborIndex index) {
    receivers_.erase(index);
    late_receivers_.erase(index);
  }
  /// True while a first notice waits for its receiver's next sample. Fetching pauses
  /// meanwhile, because a signature check would make the node miss that sample.
  bool has_urgent_notice(Instant now) const;

  Instant get_transmit_deadline() const override { return notice_at_; }
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  Instant notice_at_ = kNever;
  Instant late_notice_at_{};
  Environment& environment_;
  Links& links_;
  NeighborSet receivers_;
  NeighborSet late_receivers_;
  OrderId order_id_{};
  PerNeighbor<std::uint8_t> attempt_counts_{};
};

}  // namespace fieldmesh
