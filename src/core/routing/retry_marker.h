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

  /// As Network::report_timeout().
  void record_timeout(NodeId peer, unsigned timeout_count);
  /// `packet` has arrived with Packet::is_unanswered, so its pump's earlier ones were lost.
  void record_unanswered_packet(const Packet& packet);
  void handle_state_change();
  void mark_packet(Packet& packet) const;

 private:
  void change_salt(NodeId pump_id);

  Environment& environment_;
  NodeId unanswered_peer_{};
  NodeId salted_pump_id_{};
  std::uint16_t salt_ = 0;
  /// How often a salt was needed again soon after the last had expired.
  std::uint16_t relapse_count_ = 0;
  Instant timeout_at_ = Instant::min();
  Instant salt_changed_at_ = Instant::min();
  Instant salted_until_ = Instant::min();
  /// Until this instant, timeouts are short and a rotation explains them.
  Instant recovery_ends_at_{};
  RateLimiter<kBypassRate> bypass_budget_;
};

}  // namespace fieldmesh
