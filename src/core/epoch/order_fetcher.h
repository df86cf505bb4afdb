// Receiver requests: asks one neighbour at a time for the chunks and the key that the node lacks.
//
// Each request goes to the source that has wasted the fewest since the node last got a key. Nothing
// that a source sends lowers its count, except a useful order, so one that only poses as a source
// gets a single turn for each turn of an honest one.
//
// A source may hold hundreds of orders that the node's state covers. The node scans past them with
// a cursor, and a limited number of such requests cause no backoff.
//
// In a stream, it asks a source that is known to be ahead at once, and the others after a stall.
//
// See docs/epochs.md#catch-up.
#pragma once

#include "core/epoch/order_stream.h"
#include "core/epoch/status_message.h"
#include "core/link/links.h"

namespace fieldmesh {

class OrderFetcher final : public FrameSource {
 public:
  OrderFetcher(Environment& environment, Links& links, const RevocationLog& revocations,
               const OrderStream& stream)
      : environment_(environment), links_(links), revocations_(revocations), stream_(stream) {}

  /// The neighbours whose statuses show orders that the node lacks.
  NeighborSet get_sources() const { return confirmed_; }
  bool is_active() const { return !confirmed_.empty(); }
  bool is_following_flood() const { return environment_.get_time() < flood_active_until_; }
  bool is_awaiting_answer(const Neighbor& neighbor) const { return requested_ == neighbor.index; }

  void handle_status(const Neighbor& sender, const StatusMessage& status);
  /// A broadcast that the node cannot use shows that `sender` is at `epoch`, or on its way there.
  /// Anyone can forge it, so the resulting requests have a budget. They wait one to two times
  /// `delay`, in which another neighbour may still broadcast what is missing. If `sender` is null,
  /// a random neighbour stands in for it.
  void handle_hint(const Neighbor* sender, Epoch epoch, Duration delay);
  /// As handle_hint(), for an offer without a wrap for this node. Nearly every neighbour sends one,
  /// so each postpones the request, up to a limit.
  void handle_offer(const Neighbor* sender, Epoch epoch, Duration delay);
  /// A broadcast has brought a chunk, so requests wait while the flood may bring the rest.
  void handle_flood_progress(const Neighbor* sender, Epoch epoch);
  /// `sender` has shown its progress in a stream. An advert also ends each of its answers.
  void handle_advert(const Neighbor& sender, const OrderChunkMessage& advert, bool is_unicast);
  /// `sender` has a chunk of a stream that the node lacks. Anyone can forge that.
  void handle_gap(const Neighbor& sender);
  /// The node has gained a chunk of a stream. `relay` is null unless a neighbour has broadcast it.
  void handle_stream_progress(const Neighbor* relay);
  /// `outcome` is that of a chunk from the neighbour whose answer is awaited.
  void handle_answer(std::optional<OrderOutcome> outcome);
  /// The awaited neighbour has sent an order that the node has not stored. `is_covered` is false
  /// if the order may be useful later, because it was refused for another reason.
  void skip_order(const OrderId& order_id, bool is_covered);
  /// Ignores the rest of the answer, because the node needs its last order again from the head.
  void repeat_request();
  void refill_hint_budget() { hint_budget_ = {}; }
  void handle_key_adoption();
  void remove_source(NeighborIndex index);

  Instant get_transmit_deadline() const override {
    return stream_.get_held_chunk().empty() ? std::max(request_at_, retry_at_) : kNever;
  }
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  struct Source {
    Instant due_at{};
    Epoch epoch{};
    OrderId cursor{};
    /// The requests that have brought covered orders.
    std::uint16_t scan_count = 0;
    std::uint8_t wasted_count = 0;
    Progress progress{};
  };

  void add_source(NeighborSet& set, const Neighbor& neighbor, Epoch epoch, Duration delay);
  /// The outstanding request was not wasted by its source.
  void refund_request(NeighborIndex index);
  OrderRequest build_request(const Source& source);

  Instant request_at_ = kNever;
  Instant retry_at_{};
  unsigned failure_count_ = 0;  // Consecutive unacknowledged requests, to any source.
  Environment& environment_;
  Links& links_;
  const RevocationLog& revocations_;
  const OrderStream& stream_;
  /// In a stream, the sources that are not known to be ahead are not asked before this instant.
  Instant poll_at_{};
  Instant flood_active_until_{};
  Instant postponable_until_{};
  std::optional<Instant> fetched_order_at_;
  NeighborSet confirmed_;
  NeighborSet hinted_;
  /// A gap has ended its backoff since the last new chunk.
  NeighborSet past_gap_;
  std::optional<NeighborIndex> requested_;
  bool is_refunded_ = false;
  RateLimiter<kHintedRequestRate> hint_budget_;
  PerNeighbor<Source> sources_{};
};

}  // namespace fieldmesh
