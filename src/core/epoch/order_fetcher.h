// Catch-up: fetches the orders that the node lacks, from one neighbour at a time.
#pragma once

#include "core/epoch/epoch_keeper.h"
#include "core/epoch/order_messages.h"

namespace fieldmesh {

class OrderFetcher final : public FrameSource {
 public:
  OrderFetcher(Environment& environment, Links& links, EpochKeeper& keeper)
      : environment_(environment), links_(links), keeper_(keeper) {}

  /// `neighbor` has reported another state, at `epoch`.
  void add_source(const Neighbor& neighbor, Epoch epoch);
  void remove_source(const Neighbor& neighbor);

  /// Handles kOrderInventory and kOrderChunk. Returns true if that completes the fetch.
  [[nodiscard]] bool handle_response(const AuthenticatedFrame& frame);

  Instant get_transmit_deadline() const override { return request_at_; }
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  struct Fetch {
    Instant progress_at{};
    std::uint16_t inventory_offset = 0;
    bool has_last_page = false;
    std::size_t outstanding_chunk_count = 0;
    StaticVector<OrderId, kInventoryPageSize> missing_ids;
  };

  bool is_active() const { return request_at_ != kNever; }
  void start_next_fetch();
  void handle_inventory(ByteView payload);
  void handle_chunk(const Neighbor& sender, ByteView payload);
  std::optional<ExpectedChunk> find_resumable_chunk() const;
  OrderRequest build_request() const;

  Instant request_at_ = kNever;
  Environment& environment_;
  Links& links_;
  EpochKeeper& keeper_;
  NeighborSet waiting_sources_;
  NeighborIndex source_ = 0;
  Fetch fetch_;
  PerNeighbor<Epoch> source_epochs_{};
};

}  // namespace fieldmesh
