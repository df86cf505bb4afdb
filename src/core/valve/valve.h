// A controller's valve, which alone decides each command, by compare-and-set on a version in RAM.
//
// It opens only for a limited time and only within one boot: without a wall clock, a controller
// cannot tell how long a restart took. A close needs no write, and has no deadline.
//
// See docs/valves.md.
#pragma once

#include <array>
#include <optional>

#include "core/valve/valve_log.h"
#include "core/valve/valve_segment.h"

namespace fieldmesh {

class Valve {
 public:
  Valve(const TransportContext& context, MessageStore& store, Outbox& outbox);

  /// Returns when the valve closes, or nullopt if it is closed.
  std::optional<Instant> get_close_time() const { return close_at_; }
  ValveVersion get_version() const { return version_; }
  const ValveResults& get_results() const { return results_; }

  /// Takes an authenticated request, and makes a status due. Unless `pump_id` is the owner, only a
  /// close has any other effect.
  void handle_request(NodeId pump_id, const ValveRequest& request);
  bool is_status_due(NodeId pump_id) const { return echo_ && requester_id_ == pump_id; }
  ValveStatus take_status();

  /// Closes the valve because a close may have been lost, or can no longer arrive.
  void abandon_opening() { end_opening(ValveOutcome::kAbandoned); }
  /// The controller is revoked: closes the valve and stops reporting.
  void disable_valve();

  void run_timers();
  Instant get_deadline() const { return std::min(close_at_.value_or(kNever), log_.get_deadline()); }

 private:
  /// When a pump last moved the valve.
  struct Movement {
    NodeId pump_id = kNoNode;
    Instant moved_at{};
  };

  /// Returns kNone if `request` has no effect and leaves the version unchanged.
  ValveOutcome decide_command(const ValveRequest& request);
  /// Stores the tag of an open before it can run.
  [[nodiscard]] bool reserve_request_tag(const ValveRequest& request);
  void apply_command(const ValveRequest& request);
  /// True if the pump has lost messages that it acknowledged while the valve was open.
  bool has_pump_lost_disk() const;
  void end_elapsed_opening();
  void end_opening(ValveOutcome outcome);
  void set_close_time(std::optional<Instant> close_at);

  const TransportContext& context_;
  MessageStore& store_;
  Outbox& outbox_;
  ValveLog log_;
  ValveVersion version_;
  ValveResults results_;
  /// The last one, and the last one by another pump than that.
  std::array<Movement, 2> movements_;
  std::optional<Instant> close_at_;
  std::optional<ValveOpening> opening_;
  /// OutboxRange::first_queued at the start of `opening_`.
  SequenceNumber first_queued_at_open_{};
  /// The open whose tag reserve_request_tag() has stored last. It is no duplicate of itself.
  std::optional<MessageId> reserved_id_;
  /// ValveRequest::serial of the request that is to be answered.
  std::optional<std::uint64_t> echo_;
  /// The pump of the last request.
  NodeId requester_id_ = kNoNode;
};

}  // namespace fieldmesh
