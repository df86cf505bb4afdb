// A pump's exchange with one valve: it transmits the ValveSender's requests, and keeps the
// ValveObservation of the controller's record current.
#pragma once

#include "core/transport/send_window.h"
#include "pump/movement_tracker.h"

namespace fieldmesh {

using ValveQueryLimiter = RateLimiter<kValveQueryRate>;

class ValveSession {
 public:
  /// `record` is that of the PumpSession, and is empty until a handshake has completed.
  ValveSession(const PumpContext& context, GroupCommit& writes, NodeId controller,
               std::optional<ControllerRecord>& record)
      : context_(context), writes_(writes), controller_(controller), record_(record) {}

  ValveSender& get_sender() { return sender_; }
  const ValveSender& get_sender() const { return sender_; }
  MovementTracker& get_movements() { return movements_; }
  /// The last known version, which may be outdated. It is zero if there is none.
  ValveVersion get_version() const { return record_ ? record_->valve.version : ValveVersion{}; }

  /// Another pump or a lost disk may have commanded the valve since the last status.
  void record_doubt();
  /// The pump has started, perhaps from an image that lacks later commands.
  void record_boot_doubt();
  /// Requires that no open from an earlier boot can still be running.
  void clear_boot_doubt();
  /// The controller is revoked or moved away. Gives each command its outcome.
  void handle_departure();
  /// The wall clock has stepped by `step`.
  void shift_close_time(WallTime::duration step);
  /// A node that the new state revokes may have caused the backoff.
  void handle_state_change() { window_.handle_path_change(kRotationRecoveryTime); }

  /// A handshake of this boot has completed.
  void start_session(Duration handshake_round_trip);
  /// Follows each authenticated segment, and takes the reports that it has staged.
  void handle_contact();
  /// `counter` is UpHeader::counter of the segment that carried the argument, and `state` is the
  /// one that it was sealed under.
  void handle_status(const ValveStatus& status, std::uint16_t counter,
                     const RevocationState& state);
  /// As handle_status(), for UpControl::closed_valve_version.
  void handle_closed_version(ValveVersion version, std::uint16_t counter, const StateDigest& state);
  /// Takes an answer of StandbyInquirer. Requires a record.
  void handle_standby_answer(NodeId standby_id, Instant close_time);
  /// True, once, if the valve is open by a command that this pump does not hold in force.
  [[nodiscard]] bool take_owed_close() { return std::exchange(is_close_owed_, false); }

  /// When a segment is due for a command; kNever if none needs one.
  Instant get_request_deadline() const;
  /// Requires a session, and that get_request_deadline() has passed.
  void send_request();
  /// When a query is due that no command needs.
  Instant get_query_deadline() const;
  /// Requires keys, and that get_query_deadline() has passed.
  void send_query(ValveQueryLimiter& limiter);

 private:
  /// True if a restart has interrupted an opening only according to a disk that lacks its end.
  bool is_from_outdated_disk(const ValveReport& report) const;
  /// Stores `status`, and compares it with the stored commands unless one is under way.
  void observe_valve(const ValveStatus& status, const StateDigest& state);
  /// Returns false if only a later status can complete the comparison.
  bool compare_commands(const ValveStatus& status);
  void schedule_query();
  void send_segment(ValveRequest request, SegmentPriority priority);

  const PumpContext& context_;
  GroupCommit& writes_;
  NodeId controller_;
  std::optional<ControllerRecord>& record_;
  ValveSender sender_{context_, writes_, controller_};
  MovementTracker movements_{context_, writes_, controller_, sender_};
  SendWindow window_{context_};
  /// The last ValveSender::plan_request() that was sent, and its get_barrier_sample_count().
  std::optional<std::pair<ValveRequest, unsigned>> sent_plan_;
  Instant sent_at_{};
  /// When the request was sent whose round trip was measured last.
  std::optional<Instant> last_asked_at_;
  std::optional<Instant> contact_at_;
  /// The last opening that a status of its own boot has shown as ended.
  std::optional<MessageId> ended_opening_id_;
  /// UpHeader::counter of the latest observation in this session.
  std::uint16_t status_counter_ = 0;
  /// False while the controller's segments may be from before this boot of the pump.
  bool has_live_session_ = false;
  /// False while the opening's times are from an earlier boot. A step may then only correct a clock
  /// that this boot has started with, such as that of a host without a battery.
  bool is_opening_on_own_clock_ = false;
  bool is_query_needed_ = true;
  bool is_close_owed_ = false;
  unsigned query_count_ = 0;
  Instant next_query_at_{};
};

}  // namespace fieldmesh
