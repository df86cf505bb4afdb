// Brings two neighbours to one state and one key by exchanging status messages, and decides from
// them whether a link is alive and ready for traffic.
#pragma once

#include "core/epoch/order_fetcher.h"
#include "core/epoch/status_message.h"
#include "core/link/handshake.h"

namespace fieldmesh {

class Reconciler final : public FrameSource {
 public:
  Reconciler(Environment& environment, Links& links, Handshake& handshake, EpochKeeper& keeper,
             OrderFetcher& fetcher);

  /// False after a boot until the neighbours have had time to report a newer state.
  bool is_reconciled() const { return is_reconciled_; }

  void handle_status(const AuthenticatedFrame& frame, std::int8_t snr_db);
  /// Reports unauthenticated evidence that `neighbor` has another key or session. Anyone can forge
  /// it, so it only causes a rate-limited query.
  void handle_hint(const Neighbor& neighbor);
  /// The same for a node without a session that shows `epoch`. If that is higher than the node's
  /// own, the neighbours probably have its key too, and one of them is asked.
  void handle_epoch_hint(Epoch epoch);
  /// Returns false if evidence that any old frame of `neighbor` could give is not worth a hint.
  [[nodiscard]] bool admit_replayable_hint(const Neighbor& neighbor);
  /// Sends statuses to the neighbour until it answers or is declared silent.
  void schedule_query(NeighborIndex index, Duration delay = {});
  /// Sends one status, with link-level retries only.
  void schedule_status(NeighborIndex index) {
    schedule_.schedule_first(index, environment_.get_time());
  }
  /// Sends one query now, without retries. The Transmitter must be idle.
  void send_query(Neighbor& neighbor) {
    links_.transmitter.send_probe(neighbor, seal_statuses(neighbor, true));
  }
  void handle_link_change(const Neighbor& neighbor, LinkState previous_state);
  void handle_state_change();
  void handle_key_adoption();

  Instant run_timers(Instant now);
  Instant get_transmit_deadline() const override { return schedule_.get_deadline(); }
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  bool receive_key(Neighbor& sender, const StatusMessage& status);
  void record_reported_state(NeighborIndex index, const StatusMessage& status);
  Burst seal_statuses(Neighbor& neighbor, bool is_query);

  void query_hinted_neighbor(Instant now);
  void check_liveness(Instant now);
  /// Sends a status to a neighbour that has not been heard since the state changed, and that no
  /// other neighbour reaches. Beacons alone can take 30 s to find a lossy link that has healed.
  void probe_lost_bridge(Instant now);
  void check_reconciliation(Instant now);

  bool is_reconciled_ = false;
  Instant hint_at_ = kNever;
  Instant liveness_check_at_{};
  Instant reconciliation_check_at_ = kNever;
  NeighborSchedule schedule_;
  Instant reconciliation_limit_ = kNever;
  std::optional<Instant> state_changed_at_;
  Environment& environment_;
  Links& links_;
  Handshake& handshake_;
  EpochKeeper& keeper_;
  OrderFetcher& fetcher_;
  NeighborSet queried_;     // An answer is outstanding.
  NeighborSet answering_;   // A query has not been answered yet.
  NeighborSet same_state_;  // Reported the node's current state.
  NeighborSet ahead_;       // Reported a higher epoch.
  NeighborSet behind_;      // Reported a lower epoch.
  NeighborSet hinted_;
  NeighborIndex last_hinted_ = 0;
  RateLimiter<kHintRate> hint_budget_;
  RateLimiter<kReplayableHintRate> replayable_hint_budget_;
  RateLimiter<kEpochHintRate> epoch_hint_budget_;
  PerNeighbor<std::int8_t> received_snr_db_{};
};

}  // namespace fieldmesh
