// Gives one controller's messages their send times. See docs/transport.md#send-times.
#pragma once

#include "pump/origin_estimator.h"
#include "pump/pump_context.h"
#include "pump/reading_state.h"

namespace fieldmesh {

class SendTimeTracker {
 public:
  using Error = decltype(InboxMessage::sent_error);
  /// Each field is zero if it is unknown.
  struct Estimate {
    PumpTime sent_at{};
    Error error{};
    PumpTime origin{};
  };

  SendTimeTracker(const PumpContext& context, ReadingState& state);

  /// Drops the clock samples that have not become the origin.
  void start_session();
  /// The pump has requested messages from the first one of `entry` on.
  void start_range(const InventoryEntry& entry);
  /// Takes the clock of a page whose range is of the running boot. That page may have waited, so
  /// its sample becomes the origin only if the same session continues.
  void handle_page_clock(const ClockSample& clock);
  /// Takes the clock of a report. Returns true if the controller needs a better origin.
  bool handle_report_clock(const ClockSample& clock);
  /// Precedes the handling of a message that the pump lacks.
  void check_message(const UpHeader& header);
  /// True from a sample that shows either a step of the clock or a replay, until start_session().
  /// Only a handshake can tell which.
  bool needs_handshake() const { return needs_handshake_; }
  /// Returns the send time of the requested message, whose segment has `header`.
  Estimate take_send_time(const UpHeader& header);
  /// Returns zero if the time is unknown or implausible.
  PumpTime convert_send_time(TimeAnchor time) const;

 private:
  /// Returns false, and sets `needs_handshake_`, if a sample of `uptime` must not be used.
  bool check_sample(Duration uptime);
  void add_sample(const ClockSample& clock);
  /// Moves the stored origin by each step of the wall clock since the last call.
  void follow_wall_clock();
  /// Replaces the stored origin with the sampled one, unless queueing can explain the difference.
  void update_origin();
  /// Returns how much later the sampled origin is than the stored one. Requires a sample.
  Duration measure_sample_delay() const;
  /// Returns the bound that `earliest_origin_` gives the stored origin, or zero if there is none.
  Error compute_handshake_error() const;
  Error compute_error() const;

  const PumpContext& context_;
  ReadingState& state_;
  OriginEstimator origin_;
  Duration wall_offset_ = context_.read_wall_offset();
  /// When the session began, and the wall offset then; empty if that was before this boot.
  std::optional<std::pair<Instant, Duration>> session_start_;
  /// ClockSample::earliest_origin of the series, on the monotonic clock.
  std::optional<Instant> earliest_origin_;
  /// The stored origin is known to be of the present wall clock.
  bool is_origin_current_ = false;
  bool needs_handshake_ = false;
  /// The bound from before a step of the clock. It applies again once the samples have converged.
  Error suspended_error_{};
};

}  // namespace fieldmesh
