// Answers neighbours' requests for orders, including the one that is still being received.
#pragma once

#include "core/epoch/epoch_keeper.h"
#include "core/epoch/order_messages.h"
#include "core/link/neighbor_monitor.h"

namespace fieldmesh {

class OrderServer final : public FrameSource {
 public:
  OrderServer(Environment& environment, Links& links, EpochKeeper& keeper, NeighborMonitor& monitor)
      : environment_(environment), links_(links), keeper_(keeper), monitor_(monitor) {}

  void handle_request(const AuthenticatedFrame& frame);
  /// Call when the node has gained a chunk or a key, for which a request may be waiting.
  void retry_pending_requests() { due_ = pending_; }

  Instant get_transmit_deadline() const override;
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  /// Sends nothing if the request has to wait.
  void answer_request(Neighbor& requester, const OrderRequest& request);
  /// Sends a burst from `chunk_index` on. Returns false if that chunk is not available.
  bool send_chunks(Neighbor& requester, std::size_t order_index, std::size_t chunk_index);
  void send_inventory(Neighbor& requester, std::uint16_t offset);

  NeighborSet pending_;
  NeighborSet due_;  // The pending requests that may have an answer.
  bool is_last_burst_ = false;
  NeighborIndex last_served_ = 0;
  Environment& environment_;
  Links& links_;
  EpochKeeper& keeper_;
  NeighborMonitor& monitor_;
  PerNeighbor<OrderRequest> requests_{};
};

}  // namespace fieldmesh
