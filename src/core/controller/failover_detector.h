// Decides when a controller needs a standby. See docs/transport.md#failover.
#pragma once

#include "core/transport/transport_context.h"

namespace fieldmesh {

/// Times the owner's silence. Only a new authenticated answer ends it, because an insider can
/// advertise a dead pump.
class FailoverDetector {
 public:
  struct OwnerState {
    /// Set while the owner has no route.
    std::optional<Instant> unreachable_since;
    /// A handshake, a page or a message waits for its answer.
    bool is_answer_due = false;
    bool has_queued_message = false;
    /// The owner has every completed message.
    bool has_caught_up = false;
    bool is_valve_open = false;
    /// RangeSender::get_answer_count()
    std::uint32_t answer_count = 0;
    /// About the recent round trip.
    Duration round_trip{};
  };

  /// `standbys` must outlive the detector.
  FailoverDetector(const TransportContext& context, const Standbys& standbys)
      : context_(context), standbys_(standbys) {}

  /// True from the timeout until the owner has answered and caught up.
  bool is_failover_active() const { return is_active_; }
  /// True once the owner has been silent for two thirds of the timeout, or one without a route.
  bool is_failover_expected() const { return context_.clock.get_time() >= get_expectation_time(); }
  /// The controller has another owner.
  void reset_state();
  void update_state(const OwnerState& owner);
  /// The owner has a route again, which may be an insider's.
  void handle_route_restored() { route_restored_at_ = context_.clock.get_time(); }
  /// The owner has restarted or has sent a segment, so it will probably answer again.
  void handle_owner_change() { changed_at_ = context_.clock.get_time(); }
  /// Returns the earliest time for a segment to the owner, after one at `sent_at`. A dead pump's
  /// route lasts for minutes, and its segments would compete with those for the standby.
  Instant get_retry_time(Instant sent_at) const;
  /// Returns true if an idle controller should probe its owner now.
  [[nodiscard]] bool take_probe();
  /// When update_state() is due. It depends on the Network's routes.
  Instant get_deadline() const;

 private:
  bool needs_standby() const { return silent_since_ || is_active_; }
  bool is_standby_reachable() const;
  Instant get_expectation_time() const;
  /// Restarts the silence after an outage of all standbys, which the owner has probably shared.
  void track_standbys();
  Instant compute_timeout(const OwnerState& owner) const;

  const TransportContext& context_;
  const Standbys& standbys_;
  std::optional<Instant> silent_since_;
  /// Set while needs_standby() and no standby has a route.
  std::optional<Instant> standbys_lost_at_;
  Instant answered_at_{};
  Instant changed_at_{};
  Instant route_restored_at_{};
  Instant timeout_at_ = kNever;
  Instant probe_at_ = kNever;
  std::uint32_t answer_count_ = 0;
  bool is_active_ = false;
  bool has_route_ = false;
  bool has_queued_message_ = false;
  /// The owner has not answered since the boot, a move or an outage of all standbys.
  bool is_recovering_ = true;
};

}  // namespace fieldmesh
