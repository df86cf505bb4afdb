// Decides whether each link is alive and ready for traffic. Other layers report evidence and learn
// of changes from the LinkEvents that the NeighborTable queues.
//
// As in IPv6 neighbour unreachability detection, each neighbour has one phase and one timer, and a
// link that carries nothing costs nothing:
//
//   kIdle     No timer runs.
//   kDelay    A frame that needs an answer was acknowledged. Any authenticated frame ends it.
//   kHinted   Evidence that anyone can forge waits for a token.
//   kNotify   One status is due.
//   kQuery    Queries repeat with backoff until the link is ready or has failed.
//
// Evidence only raises the phase. Beside these timers, one probe timer serves the links that the
// node requires and does not have.
//
// See docs/links.md#liveness.
#pragma once

#include "core/link/handshake.h"

namespace fieldmesh {

/// What the epoch layer has concluded from a received status.
struct StatusOutcome {
  bool is_query = false;
  bool is_ready = false;        // Both ends have one state and a common key.
  bool is_catching_up = false;  // One end is fetching orders from the other.
  bool needs_status = false;    // The sender lacks an order or a key that a status would bring.
};

/// About a neighbour that has a session.
enum class Evidence : std::uint8_t {
  // Authenticated, or observed by this node:
  kTraffic,       // It has sent a frame under a traffic key.
  kRequest,       // It has sent a request, so it hears this node.
  kBeacon,        // Its fresh beacon lists this node.
  kOmission,      // Its fresh beacon does not.
  kUnconfirmed,   // Its radio acknowledges packets that it never confirms.
  kRouteRequest,  // Another node has lost its route, after a timeout of its own.
  // Anyone can forge these, so they only cause a rate-limited query:
  kRestart,        // A beacon shows another boot id.
  kNewerState,     // A frame shows a key or a route that this node lacks.
  kInconsistency,  // A frame has an unknown key or a wrong tag, as any replayed one has.
};

/// A node that was heard, with or without a session.
struct Candidate {
  NodeId id{};
  std::int8_t snr_db = 0;
  std::optional<Instant> sampled_at;
};

class NeighborMonitor final : public FrameSource {
 public:
  NeighborMonitor(Environment& environment, Links& links, Handshake& handshake,
                  StatusExchange& statuses)
      : schedule_(environment),
        environment_(environment),
        links_(links),
        handshake_(handshake),
        statuses_(statuses) {}

  void report_evidence(Neighbor& neighbor, Evidence evidence);
  /// A node without a session shows `epoch`. If that is higher than the node's own, the neighbours
  /// probably have its key too, and one of them is asked.
  void report_epoch(Epoch epoch);
  /// Names the next hop to the node's own pump, if there is one.
  void set_uplink(std::optional<NeighborIndex> index) { uplink_index_ = index; }
  void handle_status(Neighbor& sender, const StatusOutcome& outcome);
  /// Called after each unicast of any layer, once LinkQuality has its result.
  void record_transmission(Neighbor& neighbor, FrameType type, const TransmitResult& result);

  /// Sends statuses to the neighbour until it answers or is declared silent.
  void schedule_query(NeighborIndex index, Duration delay = {});
  /// Queries the neighbour, unless that is under way. Returns when the queries began.
  Instant verify_link(NeighborIndex index);
  /// Passes the RestartWatch's announcement to a next hop with a query, unless it has had it.
  void announce_restart(NeighborIndex index);
  /// Sends one status, with link-level retries only.
  void schedule_status(NeighborIndex index);

  /// Probes `candidate`, among others, until it answers, or the node has a route to its pump and a
  /// key of at least `epoch`. Its beacons are too rare for that on a weak link.
  void require_link(const Candidate& candidate, Epoch epoch);
  /// Sends one probe to a node that is behind. At the edge of a busy neighbourhood, it may never
  /// hear this node's beacons.
  void offer_link(const Candidate& candidate);
  /// A node with few links keeps `candidate` for later probes.
  void record_candidate(const Candidate& candidate);
  bool is_isolated() const { return !has_route_ && has_few_links(); }
  /// A boot, and the loss of the route to the node's own pump, start probes.
  /// The failure of the pump ends them, because no other link leads to it.
  void set_has_route(bool has_route, bool has_pump_failed);

  /// Returns the oldest queued event, after the monitor itself has reacted to it.
  std::optional<LinkEvent> take_event();
  void handle_state_change();
  void handle_key_adoption();

  Instant run_timers(Instant now);
  Instant get_transmit_deadline() const override {
    return std::min(offer_at_, schedule_.get_deadline());
  }
  void transmit_next(Instant now) override;
  bool has_background_frame() const override { return is_probe_due_ || schedule_.has_deferred(); }
  void transmit_background_frame(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  enum class Phase : std::uint8_t { kIdle, kDelay, kHinted, kNotify, kQuery };
  /// A replayed beacon can show a restart.
  static constexpr RateLimit kRestartHintRate{1, 15s};

  /// Has no effect on a neighbour in that phase or a higher one.
  void raise_phase(NeighborIndex index, Phase phase, Instant deadline);
  void reset_phase(NeighborIndex index);
  void record_hint(const Neighbor& neighbor);
  /// A neighbour has restarted, so others may have too. They have lost their ranks, and could
  /// select a route that leads back to them over this node.
  void verify_links_in_use();
  Duration get_max_beacon_interval() const;
  bool admit_replayable_hint(const Neighbor& neighbor);
  void record_beacon(Neighbor& neighbor, bool is_listed);
  void check_suspicion(Neighbor& neighbor);
  void handle_link_change(const LinkEvent& event);
  /// Ends kDelay or kHinted. Returns true if a query follows.
  bool end_wait(const Neighbor& neighbor, Instant now);
  /// Returns false if the link has failed, so that no further query follows.
  bool check_answers(Neighbor& neighbor, Instant now);
  void transmit_status(Neighbor& neighbor, Instant now);
  /// Finds the links that have long been silent or mismatched.
  void sweep_links(Instant now);

  // In neighbor_monitor_probes.cpp.
  bool has_few_links() const;
  const Neighbor* find_or_add_candidate(const Candidate& candidate);
  bool lacks_required_key() const;
  void start_probes();
  Duration draw_beacon_search_interval();
  void run_probe_timer(Instant now);
  std::optional<NeighborIndex> choose_probe_target();
  void transmit_next_probe();
  /// `weak_length` applies to a weak link.
  void transmit_probe(Neighbor& neighbor, StrobeLength weak_length);
  void record_probe_result(Neighbor& neighbor, const TransmitResult& result);
  /// Sends a status to a neighbour that has not been heard since the state changed, and that no
  /// other neighbour reaches. Beacons alone are too slow to find a lossy link that has healed.
  void probe_lost_bridge(Instant now);
  /// Once in each state, a node at the end of a line searches for the neighbours that interference
  /// has always hidden. They may have a pump of their own, and so lack nothing that they know of.
  void search_unknown_bridge(Instant now);

  bool is_probe_due_ = false;
  bool is_sending_probe_ = false;
  bool has_route_ = true;  // So that the first set_has_route() after a boot starts probes.
  bool has_pump_failed_ = false;
  bool has_searched_since_state_change_ = false;
  Instant sweep_at_{};
  Instant probe_at_ = kNever;
  Instant offer_at_ = kNever;
  Instant beacon_search_at_ = kNever;
  NeighborSchedule schedule_;
  std::optional<NeighborIndex> uplink_index_;
  Environment& environment_;
  Links& links_;
  Handshake& handshake_;
  StatusExchange& statuses_;
  Instant probes_end_at_{};
  NeighborIndex offered_index_ = 0;
  std::optional<Instant> state_changed_at_;
  NeighborSet answering_;   // Its query has not been answered yet.
  NeighborSet suspects_;    // Its suspicion has been reported.
  NeighborSet mismatched_;  // Since the last sweep.
  NeighborSet introduced_;  // Ready with its first traffic frame.
  NeighborSet required_;
  NeighborSet unanswered_;  // Acknowledged a probe without answering it.
  RateLimiter<kHintRate> hint_budget_;
  RateLimiter<kReplayableHintRate> replayable_hint_budget_;
  RateLimiter<kEpochHintRate> epoch_hint_budget_;
  RateLimiter<kOutdatedBeaconRate> offer_budget_;
  RateLimiter<kRestartHintRate> restart_budget_;
  RateLimiter<kProbeRate> probe_budget_;
  PerNeighbor<Phase> phases_{};
  PerNeighbor<Instant> phase_started_at_{};
  PerNeighbor<Epoch> required_epochs_{};
};

}  // namespace fieldmesh
