// Catch-up: fetches the orders that the node lacks, from one neighbour at a time.
//
// After the source's known orders it asks for the next one, and the source answers as soon as it
// has it or a key. While broadcasts bring the following chunks, it only fills their gaps.
#pragma once

#include "core/epoch/epoch_keeper.h"
#include "core/epoch/order_messages.h"
#include "core/epoch/status_message.h"

namespace fieldmesh {

class OrderFetcher final : public FrameSource {
 public:
  OrderFetcher(Environment& environment, Links& links, EpochKeeper& keeper)
      : environment_(environment), links_(links), keeper_(keeper) {}

  /// The neighbours that have reported orders which the node lacked.
  NeighborSet get_sources() const { return sources_; }
  bool is_active() const { return !sources_.empty(); }
  bool is_receiving_broadcasts() const { return environment_.get_time() < broadcasts_until_; }

  /// Any order in `status` has already been merged.
  void handle_status(const Neighbor& sender, const StatusMessage& status);
  void handle_notice(const AuthenticatedFrame& frame);
  /// Fetches the rest of `order_id`, and then the source's later orders.
  void fetch_order(const Neighbor& source, const OrderId& order_id);
  /// Fetches all orders of `source` that the node lacks.
  void fetch_inventory(const Neighbor& source);
  /// A broadcast has brought a chunk, so requests for the following ones can wait.
  void handle_broadcast_progress();
  /// Handles kOrderInventory and kOrderChunk.
  void handle_response(const AuthenticatedFrame& frame);
  void remove_source(NeighborIndex index);

  Instant get_transmit_deadline() const override { return request_at_; }
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  struct Fetch {
    Instant applied_at{};  // Or the start, if no order has been applied.
    Instant answered_at{};
    std::uint16_t inventory_offset = 0;
    bool has_last_page = false;
    bool has_applied_order = false;
    bool has_skipped_order = false;
    StaticVector<OrderId, kInventoryPageSize> missing_ids;
    /// The source's newest order, as far as is known.
    OrderId newest_id{};

    bool is_awaiting_next_order() const { return has_last_page && missing_ids.empty(); }
  };

  bool is_fetching_from(NeighborIndex index) const { return is_active() && index == source_; }
  void add_source(NeighborIndex index, Epoch epoch);
  void switch_source();
  void restart_fetch(NeighborIndex source);
  /// True if the source is itself catching up, and has stalled or is on a much worse link.
  bool is_better_source(const Neighbor& neighbor) const;
  void handle_inventory(ByteView payload);
  void handle_chunk(const Neighbor& sender, ByteView payload);
  void record_merge(const OrderId& order_id, RevocationLog::Result result);
  std::optional<ExpectedChunk> find_next_position() const;

  Instant request_at_ = kNever;
  Environment& environment_;
  Links& links_;
  EpochKeeper& keeper_;
  /// When the catch-up started or a chunk was last verified. A crowd keeps supplying new sources.
  Instant progress_at_{};
  Instant broadcasts_until_{};
  NeighborSet sources_;
  NeighborIndex source_ = 0;
  Fetch fetch_;
  PerNeighbor<Epoch> source_epochs_{};
};

}  // namespace fieldmesh
