// Carries a downward packet across a break in its reverse path, such as a dead or restarted relay.
// Copies spread from the break until they meet the rest of the path or use up their budget. The
// controller's answer then leaves a new path.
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

  /// Returns false if a search is under way, or if too many have started recently.
  [[nodiscard]] bool start_search(const Packet& packet, Instant now);
  /// Passes a copy on to the neighbours that its sender does not reach.
  void continue_search(const Packet& packet, const Neighbor& sender);

  Instant get_transmit_deadline() const override { return targets_.get_deadline(); }
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  bool is_busy() const { return targets_.get_deadline() != kNever; }
  void spread_packet(const Packet& packet, std::size_t budget, NeighborSet candidates);

  NeighborQueue targets_;
  Environment& environment_;
  Links& links_;
  const RevocationLog& revocations_;
  RateLimiter<kSearchRate> start_budget_;
  Packet packet_;
};

}  // namespace fieldmesh
