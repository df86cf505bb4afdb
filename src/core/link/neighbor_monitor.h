// Decides whether each link is alive and ready for traffic, and when to exchange statuses on it.
#pragma once

#include "core/link/handshake.h"
#include "core/link/links.h"

namespace fieldmesh {

/// The epoch layer, which writes and reads the content of statuses.
class StatusExchange {
 public:
  virtual Burst seal_statuses(Neighbor& neighbor, bool is_query) = 0;
  virtual Epoch get_epoch() const = 0;
  /// True while orders arrive by broadcast, so that the neighbours' keys are expected to differ.
  virtual bool is_receiving_orders() const = 0;
  /// True while a neighbour is known that supplies the orders which this node lacks.
  virtual bool is_fetching_orders() const = 0;

 protected:
  ~StatusExchange() = default;
};

/// What the epoch layer has concluded from a received status.
struct StatusOutcome {
  bool is_query = false;
  bool is_ready = false;        // Both ends have one state and a common key.
  bool is_catching_up = false;  // One end is fetching orders from the other.
  bool needs_status = false;    // The sender lacks an order or a key that a status would bring.
};

class NeighborMonitor final : public FrameSource {
 public:
  NeighborMonitor(Environment& environment, Links& links, Handshake& handshake,
                  StatusExchange& statuses)
      : environment_(environment),
        links_(links),
        handshake_(handshake),
        statuses_(statuses),
        schedule_(environment) {}

  void handle_status(Neighbor& sender, const StatusOutcome& outcome);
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
  Burst seal_statuses(Neighbor& neighbor, bool is_query);

  void query_hinted_neighbor(Instant now);
  void check_liveness(Instant now);
  /// Sends a status to a neighbour that has not been heard since the state changed, and that no
  /// other neighbour reaches. Beacons alone can take 30 s to find a lossy link that has healed.
  void probe_lost_bridge(Instant now);

  Environment& environment_;
  Links& links_;
  Handshake& handshake_;
  StatusExchange& statuses_;
  Instant hint_at_ = kNever;
  Instant liveness_check_at_{};
  NeighborSchedule schedule_;
  std::optional<Instant> state_changed_at_;
  NeighborSet queried_;    // An answer is outstanding.
  NeighborSet answering_;  // A query has not been answered yet.
  NeighborSet hinted_;
  NeighborIndex last_hinted_ = 0;
  RateLimiter<kHintRate> hint_budget_;
  RateLimiter<kReplayableHintRate> replayable_hint_budget_;
  RateLimiter<kEpochHintRate> epoch_hint_budget_;
};

}  // namespace fieldmesh
