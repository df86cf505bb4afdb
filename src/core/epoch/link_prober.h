// Retries the neighbours that have shown a key or a route which this node lacks, until one answers.
// Their beacons are too rare for that on a weak link, and many of them may not hear this node.
// Some probes are beacons, which a neighbour that has the key answers with a probe of its own.
#pragma once

#include <utility>

#include "core/epoch/order_fetcher.h"
#include "core/link/neighbor_monitor.h"

namespace fieldmesh {

class LinkProber final : public FrameSource {
 public:
  enum class Need : std::uint8_t { kKey, kRoute };

  LinkProber(Environment& environment, Links& links, Handshake& handshake, NeighborMonitor& monitor,
             const OrderFetcher& fetcher)
      : environment_(environment),
        links_(links),
        handshake_(handshake),
        monitor_(monitor),
        fetcher_(fetcher) {}

  /// `need` is what the beacon of `epoch`, which may be forged, shows and this node lacks.
  void record_beacon(NodeId source, Epoch epoch, const ReceivedFrame& received,
                     std::optional<Need> need);
  /// A beacon of a lower epoch, which may be replayed. At the edge of a congested neighbourhood,
  /// its sender may never hear this node's beacons.
  void record_outdated_beacon(NodeId source, const ReceivedFrame& received);
  /// A key offer may be the only frame that an isolated node hears from a congested neighbour.
  void record_offer(NodeId source, std::int8_t snr_db);
  void add_key_holder(const Neighbor& neighbor, Epoch epoch);
  /// Ends the probes of `sender` unless it has orders that this node has yet to fetch.
  void handle_status(const Neighbor& sender);
  /// A node without a session has sent a unicast frame, so it hears this node's radio.
  void record_caller(NodeId source, std::int8_t snr_db);
  void handle_key_adoption();
  /// A boot, and the loss of the route to the node's own pump, start probes of the silent
  /// neighbours.
  void set_has_route(bool has_route);
  void handle_state_change();
  /// Returns true once for each probe that is to be a beacon.
  [[nodiscard]] bool take_beacon_request() { return std::exchange(is_beacon_due_, false); }

  Instant get_transmit_deadline() const override { return std::min(probe_at_, answer_at_); }
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  bool is_sparse() const {
    return links_.neighbors.get_sessions().size() < kSparseSessionCount ||
           links_.neighbors.count_working() == 0;
  }
  void start_probes();
  bool should_send_beacon();
  void send_probe(Neighbor& neighbor);
  void remove_candidate(NeighborIndex index);
  std::optional<NeighborIndex> choose_candidate();
  Duration draw_interval();

  Instant probe_at_ = kNever;
  Instant answer_at_ = kNever;
  Instant expire_at_{};
  Environment& environment_;
  Links& links_;
  Handshake& handshake_;
  NeighborMonitor& monitor_;
  const OrderFetcher& fetcher_;
  NeighborSet key_holders_;
  NeighborSet route_holders_;
  /// Known to hear this node. Anyone can forge that, so they get only half of the probes.
  NeighborSet callers_;
  bool has_route_ = true;  // So that the first set_has_route() after a boot starts probes.
  bool is_beacon_due_ = false;
  /// The outstanding transmission is the answer to an outdated beacon of `outdated_id_`.
  bool is_answering_ = false;
  NodeId outdated_id_{};
  /// The share of recent beacons below kRobustSnrDb.
  int weak_permille_ = 0;
  /// Acknowledged a query without answering it, so the next probe checks the session.
  NeighborSet unanswered_;
  RateLimiter<kProbeRate> budget_;
  RateLimiter<kOutdatedBeaconRate> answer_budget_;
  /// The share of recent beacons that showed nothing needed. Their senders may be probing too.
  int peer_permille_ = 1000;
  PerNeighbor<Epoch> shown_epochs_{};  // Of key_holders_.
};

}  // namespace fieldmesh
