// Answers each request with one burst: the chunks that the requester lacks, newest order first, and
// after the last of them a status, which carries the key. If it is lost, the requester asks again.
#pragma once

#include "core/epoch/order_receiver.h"
#include "core/epoch/reconciler.h"

namespace fieldmesh {

class OrderServer final : public FrameSource {
 public:
  OrderServer(Environment& environment, Links& links, KeyManager& key_manager,
              const OrderReceiver& receiver, Reconciler& reconciler)
      : environment_(environment),
        links_(links),
        key_manager_(key_manager),
        receiver_(receiver),
        reconciler_(reconciler) {}

  void handle_request(const AuthenticatedFrame& frame);

  Instant get_transmit_deadline() const override { return pending_.empty() ? kNever : Instant{}; }
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* /*neighbor*/, const TransmitResult& /*result*/) override {}

 private:
  /// A new order can shift the indexes before they are used, which costs the requester one turn.
  struct ChunkIndex {
    std::uint16_t order_index = 0;
    std::uint16_t chunk_index = 0;
  };
  struct Answer {
    StaticVector<ChunkIndex, kMaxBurstFrameCount> chunks;
    bool is_unreadable = false;  // A chunk of a stored order may be corrupt.
  };

  Answer plan_answer(const OrderRequest& request) const;
  void add_chunks(std::size_t order_index, std::size_t chunk_index, Answer& answer) const;

  NeighborSet pending_;
  NeighborIndex last_served_ = 0;
  Environment& environment_;
  Links& links_;
  KeyManager& key_manager_;
  const OrderReceiver& receiver_;
  Reconciler& reconciler_;
  PerNeighbor<Answer> answers_{};
};

}  // namespace fieldmesh
