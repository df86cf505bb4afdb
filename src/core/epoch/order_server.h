// Answers each request with one burst: the chunks that the requester lacks, newest order first, and
// after the last of them a status, which carries the key. The requester's state may cover orders
// that it has never stored, so it passes a cursor over them, and then every burst has a status.
// In a stream, an advert takes the place of that status until the node has a key.
#pragma once

#include "core/epoch/order_receiver.h"
#include "core/epoch/reconciler.h"

namespace fieldmesh {

class OrderServer final : public FrameSource {
 public:
  OrderServer(Environment& environment, Links& links, KeyManager& key_manager,
              const OrderReceiver& receiver, OrderStream& stream, Reconciler& reconciler,
              OrderFetcher& fetcher)
      : environment_(environment),
        links_(links),
        key_manager_(key_manager),
        receiver_(receiver),
        stream_(stream),
        reconciler_(reconciler),
        fetcher_(fetcher) {}

  void handle_request(const AuthenticatedFrame& frame);

  Instant get_transmit_deadline() const override;
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  struct PendingRequest {
    NeighborIndex requester = 0;
    OrderRequest request;
    std::uint8_t retry_count = 0;
  };

  PendingRequest* find_request(const Neighbor& requester);
  Instant get_retry_time(const PendingRequest& pending) const {
    return links_.neighbors[pending.requester].quality.get_retry_time();
  }
  /// Returns false if a chunk of a stored order cannot be read.
  bool add_missing_chunks(Neighbor& requester, const OrderRequest& request, Burst& frames);

  Environment& environment_;
  Links& links_;
  KeyManager& key_manager_;
  const OrderReceiver& receiver_;
  OrderStream& stream_;
  Reconciler& reconciler_;
  OrderFetcher& fetcher_;
  StaticVector<PendingRequest, 4> pending_;  // Oldest first, and one for each requester.
  PendingRequest answered_;
};

}  // namespace fieldmesh
