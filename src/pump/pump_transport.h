#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "pump/assignment_tracker.h"
#include "pump/command_dispatcher.h"
#include "pump/inventory_requester.h"
#include "pump/pump_session.h"
#include "pump/quarantine.h"
#include "pump/summary_exchange.h"
#include "pump/summary_source.h"
#include "pump/valve_position.h"

namespace fieldmesh {

/// What a controller's latest authenticated segment said.
struct ControllerStatus {
  NodeId id{};
  /// On the present wall clock, which has stepped by `clock_step` since.
  WallTime last_seen_at{};
  WallTime::duration clock_step{};
  std::optional<std::uint8_t> battery_percent;
  /// The epoch whose key the controller held.
  Epoch epoch{};
  /// That key is for exactly the pump's current revocation state.
  bool has_current_key = false;
  bool is_revoked = false;
  bool is_moved_away = false;
  /// With `is_moved_away`: it reports to this pump as its standby.
  bool is_on_standby = false;
  std::size_t queued_command_count = 0;
  FirmwareReport firmware;
};

/// Everything of a pump above the Network. It sends only from run_timers().
class PumpTransport {
 public:
  /// Throws std::runtime_error if `store` has a malformed controller row.
  PumpTransport(const TransportContext& context, PumpStore& store, WallClock& wall_clock);
  PumpTransport(const PumpTransport&) = delete;
  PumpTransport& operator=(const PumpTransport&) = delete;

  // As in NetworkClient.
  /// Readings wait in the reorder buffer of their session.
  static bool is_segment_early(ByteView /*segment*/) { return false; }
  void handle_segment(NodeId origin, ByteView segment);
  static bool merge_segment(NodeId /*destination*/, Segment& /*segment*/) { return false; }
  void handle_receipt(NodeId /*origin*/, const Receipt& /*receipt*/) {}
  void handle_state_change();
  static void handle_key_adoption(bool /*is_awaiting_final_key*/) {}

  void run_timers();
  /// When run_timers() is due. It depends on the Network's capacity.
  Instant get_deadline() const;

  // As in Node and PumpNode.
  void handle_restore();
  /// Takes FarmRecords::provisioned_pumps, which stand in until each controller's first report.
  void set_listed_pumps(const std::map<NodeId, NodeId>& pumps) {
    update_listed_pumps(pumps);
    listed_pumps_ = latest_listed_pumps_;
  }
  /// Takes those of a site list that has changed since the start. They only decide whether
  /// another pump's report of an unheard controller counts, and save the exchange of tables.
  void update_listed_pumps(const std::map<NodeId, NodeId>& pumps) {
    latest_listed_pumps_ = {};
    listed_ids_table_.reset();
    for (const auto& [id, pump_id] : pumps) latest_listed_pumps_.set_pump(id, pump_id);
    summaries_.set_listed_pumps(pumps);
  }
  [[nodiscard]] tl::expected<MessageId, SendError> send_message(NodeId destination,
                                                                ByteView payload,
                                                                std::string_view request_id = {}) {
    return commit_command(stage_message(destination, payload, request_id));
  }
  [[nodiscard]] tl::expected<MessageId, SendError> stage_message(NodeId destination,
                                                                 ByteView payload,
                                                                 std::string_view request_id = {}) {
    return commands_.stage_message(destination, payload, request_id);
  }
  [[nodiscard]] tl::expected<MessageId, SendError> send_valve_command(
      NodeId destination, const ValveCommand& command, std::string_view request_id = {},
      const OpenOrigin& origin = {}) {
    return commit_command(stage_valve_command(destination, command, request_id, origin));
  }
  [[nodiscard]] tl::expected<MessageId, SendError> stage_valve_command(
      NodeId destination, const ValveCommand& command, std::string_view request_id = {},
      const OpenOrigin& origin = {}) {
    return commands_.stage_valve_command(destination, command, request_id, origin);
  }
  CommandBatch& get_staged_commands() { return commands_.get_staged_commands(); }
  /// Returns false if the commit has failed.
  bool commit_commands() { return commands_.commit_commands(); }
  [[nodiscard]] tl::expected<void, SendError> stage_valve_cancel(NodeId destination,
                                                                 std::string_view request_id = {},
                                                                 std::optional<MessageId> id = {},
                                                                 std::string_view requester = {}) {
    return commands_.stage_valve_cancel(destination, request_id, id, requester);
  }
  ValveToken make_valve_token() const { return commands_.make_valve_token(); }
  bool has_heard_controller(NodeId controller) const;
  MessageState get_message_state(NodeId destination, MessageId id) const;
  std::optional<InboxMessage> read_inbox(InboxCursor cursor) const {
    return store_.read_inbox(cursor);
  }
  InboxCursor get_last_inbox_cursor() const { return store_.get_last_inbox_cursor(); }
  std::size_t get_queued_count() const { return commands_.get_queued_count(); }
  std::vector<ControllerStatus> list_controllers() const;
  /// Returns this pump's unrevoked controllers that only its site list knows, in ascending order.
  std::vector<NodeId> list_unheard_ids();
  bool is_moved_away(NodeId controller) const;
  ValveState get_valve_state(NodeId controller) const;
  [[nodiscard]] bool send_ping(NodeId controller);
  std::optional<PingResult> find_ping_result(NodeId controller) const;
  bool has_storage_failure() const { return writes_.has_failed(); }
  SettingsSender& get_settings_sender() { return settings_; }
  Quarantine& get_quarantine() { return quarantine_; }
  SummaryExchange& get_summary_exchange() { return summaries_; }
  HostClocks read_clocks() const { return context_.read_clocks(); }

 private:
  PumpSession& get_or_create_session(NodeId controller);
  CommandPolicy make_command_policy();
  [[nodiscard]] tl::expected<MessageId, SendError> commit_command(
      tl::expected<MessageId, SendError> staged_id);
  /// See CommandPolicy::has_departed.
  bool has_departed(NodeId controller) const;
  bool has_queued_command(NodeId controller) const;
  /// Returns how far the wall clock has stepped since follow_wall_clock().
  WallTime::duration measure_clock_step() const;
  /// Keeps the end of each opening on the present wall clock.
  void follow_wall_clock();
  /// See SettingsSender.
  const SessionKeys* find_settings_keys(NodeId controller) const;
  bool was_ever_moved(NodeId controller) const;
  /// See InventoryRequester. `controller` has a session.
  bool is_inventory_owed(NodeId controller) const;
  void handle_hello(NodeId origin, const SessionHello& hello);
  void handle_session_segment(NodeId origin, const UpHeader& header, ByteView segment);
  /// Returns the pump in the identity of `controller`, or kNoNode before its first DeviceReport.
  NodeId get_provisioned_pump(NodeId controller) const;
  /// As get_provisioned_pump(), but falls back to the site list if that names this pump. The
  /// list may be outdated, so it never causes a refusal.
  NodeId get_assumed_pump(NodeId controller) const;
  /// True if this pump has never heard `controller`, which has confirmed the present state to
  /// another pump, and the site list and the table assign it to another one too.
  bool is_reported_elsewhere(NodeId controller) const;
  /// Applies the moves that the pump can attribute to `controller` once it knows its identity's
  /// pump.
  void apply_assignments(NodeId controller, PumpSession& session);
  /// Fails the messages of a backup whose controller has been moved away since. The lost disk has
  /// failed them, perhaps as never transmitted.
  void fail_outdated_messages();
  /// A revoked controller states no position. Requires that `earlier_opens_end_at_` has passed.
  void clear_revoked_valve_doubts();
  /// Uses `segment` as evidence for an unconfirmed state. Returns true if its session may handle
  /// it.
  [[nodiscard]] bool screen_segment(NodeId origin, const UpHeader& header, ByteView segment);
  void release_held_segments();
  std::set<NodeId> list_controller_ids(bool includes_moved) const;
  /// Answers the controllers whose writes are durable. The others get only their handshakes.
  void queue_replies();

  DemandMeter demand_;
  PumpContext context_;
  PumpStore& store_;
  GroupCommit writes_;
  ReplyQueue replies_;
  SessionResponder responder_;
  Quarantine quarantine_{
      context_, [this](bool includes_moved) { return list_controller_ids(includes_moved); }};
  AssignmentTracker assignments_{context_, store_, writes_};
  InventoryRequester inventories_{context_, [this](NodeId id) { return is_inventory_owed(id); }};
  std::map<NodeId, PumpSession> sessions_;
  SummaryExchange summaries_{
      context_,
      make_summary_source(*this, context_, sessions_),
      {store_.load_heard_devices(), std::bind_front(&GroupCommit::stage_heard_device, &writes_)}};
  CommandDispatcher commands_{context_, writes_, sessions_, make_command_policy()};
  SettingsSender settings_{context_, store_, [this](NodeId id) { return find_settings_keys(id); },
                           [this](NodeId id) { return was_ever_moved(id); }};
  Duration wall_offset_ = context_.read_wall_offset();
  PumpTable listed_pumps_;
  PumpTable latest_listed_pumps_;
  /// The ids that it assigns to this pump under `listed_ids_table_`.
  std::vector<NodeId> listed_ids_;
  std::optional<AssignmentTableId> listed_ids_table_;
  /// Newest first.
  std::deque<RevocationState> recent_states_;
  /// The sessions whose replies wait for the next commit.
  std::set<NodeId> unanswered_;
  Instant last_commit_deadline_ = kNever;
  /// When each open from an earlier boot has ended. The margin covers its delivery and clock drift.
  Instant earlier_opens_end_at_ = context_.clock.get_time() + kMaxValveDuration + 5min;
  /// The time of the next clear_revoked_valve_doubts().
  Instant valve_doubt_check_at_ = kNever;
};

}  // namespace fieldmesh
