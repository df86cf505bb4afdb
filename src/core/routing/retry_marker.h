// Marks a node's own packets after end-to-end timeouts. Packet::is_unanswered makes the relays look
// for the fault, and Packet::path_salt takes the node's packets, and so their answers, along
// another path. Neither lets an origin affect the routes of other nodes.
#pragma once

#include "core/environment.h"
#include "core/routing/packet.h"

namespace fieldmesh {

/// Unanswered downward packets for which a pump lets the relays search along the whole path.
inline constexpr RateLimit kBypassRate{16, 1s};

class RetryMarker {
 public:
  explicit RetryMarker(Environment& environment) : environment_(environment) {}

  /// As Network::report_timeout(). `rank` is the node's own towards `peer`.
  void record_timeout(NodeId peer, unsigned timeout_count, Cost rank);
  /// `packet` has arrived with Packet::is_unanswered, so its pump's earlier ones were lost.
  void record_unanswered_packet(const Packet& packet);
  void handle_state_change();
  void mark_packet(Packet& packet) const;

 private:
  struct PumpPath {
    NodeId pump_id{};
    std::uint16_t salt = 0;
    /// How often a salt was needed again soon after the last had expired.
    std::uint16_t relapse_count = 0;
    Instant timeout_at = Instant::min();
    Instant salt_changed_at = Instant::min();
    Instant salted_until = Instant::min();
  };

  /// Replaces the least recently used entry if `pump_id` has none.
  PumpPath& select_path(NodeId pump_id);
  /// Returns true if the retry is to be flagged.
  bool record_upward_timeout(PumpPath& path, unsigned timeout_count, Cost rank);
  void change_salt(PumpPath& path);

  Environment& environment_;
  /// For the owner and one other pump, most recently used first. The timeouts of a failed owner
  /// say nothing about the path to its standby.
  std::array<PumpPath, 2> paths_{};
  NodeId unanswered_peer_{};
  Instant unanswered_until_{};
  /// Until this instant, timeouts are short and a rotation explains them.
  Instant recovery_ends_at_{};
  RateLimiter<kBypassRate> bypass_budget_;
};

}  // namespace fieldmesh
