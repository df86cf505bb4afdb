// Carries a downward packet across a break in its reverse path, such as a dead or restarted relay.
// Copies spread from the break by gossip, and each node that has a path forwards one. As in an
// expanding ring search, the radius grows if the pump has to send again. The controller's answer
// then leaves a new path.
#pragma once

#include "core/epoch/revocation_log.h"
#include "core/link/links.h"
#include "core/link/neighbor_queue.h"
#include "core/routing/packet.h"

namespace fieldmesh {

/// Copies one packet at a time.
class PathSearch final : public FrameSource {
 public:
  PathSearch(Environment& environment, Links& links, const RevocationLog& revocations)
      : targets_(links.neighbors),
        environment_(environment),
        links_(links),
        revocations_(revocations) {}

  /// Returns false if the search has to wait. A recent one for the same destination counts.
  [[nodiscard]] bool start_search(const Packet& packet, Instant now);
  /// Every few relays on the path of an unanswered packet start a small search, so that a copy
  /// passes the one that drops it, whichever that is.
  void bypass_next_hop(const Packet& packet);
  /// Passes a copy on to some of the neighbours that its sender does not reach.
  void continue_search(const Packet& packet, const Neighbor& sender);

  Instant get_transmit_deadline() const override { return targets_.get_deadline(); }
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  struct RecentSearch {
    Instant started_at{};
    NodeId destination{};
    unsigned count = 0;
  };

  bool is_busy() const { return targets_.get_deadline() != kNever; }
  unsigned choose_radius(const RecentSearch& search) const;
  void spread_packet(const Packet& packet, unsigned search_id, unsigned radius,
                     NeighborSet candidates, std::size_t copy_count);

  NeighborQueue targets_;
  Environment& environment_;
  Links& links_;
  const RevocationLog& revocations_;
  RateLimiter<kSearchRate> start_budget_;
  RateLimiter<kWideSearchRate> wide_budget_;
  std::array<RecentSearch, 4> recent_searches_{};
  Packet packet_;
};

}  // namespace fieldmesh
