#pragma once

#include "core/basic_node.h"
#include "pump/pump_transport.h"

namespace fieldmesh {

/// A pump station's node. It is large, so allocate it on the heap.
class PumpNode final : public BasicNode<PumpMeshMemory, PumpTransport> {
 public:
  /// Copies `identity`. Throws std::runtime_error if `store` has a malformed controller row.
  PumpNode(const Platform& platform, const Identity& identity, const MeshSettings& settings,
           PumpStore& store, WallClock& wall_clock, Observer& observer)
      : BasicNode(
            platform, identity, settings, observer,
            [&](const TransportContext& context, Flash& /*flash*/) {
              return PumpTransport(context, store, wall_clock);
            },
            find_highest_state(store)) {
    get_quarantine().set_summary_exchange(get_summary_exchange());
    get_quarantine().set_updater(find_updater());
    get_quarantine().start_quarantine(/*is_restored=*/false);
  }

  using BasicNode::get_transport;

  /// Reports that the store is a backup or another copy. Call it before any other method.
  void handle_restore() { get_transport().handle_restore(); }
  /// Takes FarmRecords::provisioned_pumps, before the first timer runs.
  void set_listed_pumps(const std::map<NodeId, NodeId>& pumps) {
    get_transport().set_listed_pumps(pumps);
  }
  void update_listed_pumps(const std::map<NodeId, NodeId>& pumps) {
    get_transport().update_listed_pumps(pumps);
  }

  /// As send_message(), but the message is durable, with `request_id`, only once
  /// CommandBatch::await_commit() says so.
  [[nodiscard]] tl::expected<MessageId, SendError> stage_message(NodeId destination,
                                                                 ByteView payload,
                                                                 std::string_view request_id) {
    return get_transport().stage_message(destination, payload, request_id);
  }
  /// As stage_message(). The PumpStore and make_valve_status() give the command's progress.
  [[nodiscard]] tl::expected<MessageId, SendError> stage_valve_command(
      NodeId destination, const ValveCommand& command, std::string_view request_id = {},
      const OpenOrigin& origin = {}) {
    return get_transport().stage_valve_command(destination, command, request_id, origin);
  }
  /// Returns a token that covers each valve of this pump.
  ValveToken make_valve_token() const { return get_transport().make_valve_token(); }
  CommandBatch& get_staged_commands() { return get_transport().get_staged_commands(); }
  /// Commits the staged commands before run_timers() would.
  void commit_commands() { get_transport().commit_commands(); }
  /// Cancels the queued valve commands for `destination`, or only `id`. An open that may have
  /// arrived is followed by a close, and a close that may have arrived stays queued. Except for
  /// that close, the cancel has an effect only if CommandBatch::await_commit() says that it is
  /// stored, with `request_id`. That close has `requester`.
  [[nodiscard]] tl::expected<void, SendError> stage_valve_cancel(NodeId destination,
                                                                 std::string_view request_id,
                                                                 std::optional<MessageId> id = {},
                                                                 std::string_view requester = {}) {
    return get_transport().stage_valve_cancel(destination, request_id, id, requester);
  }
  /// True if list_controllers() has `controller`.
  bool has_heard_controller(NodeId controller) const {
    return get_transport().has_heard_controller(controller);
  }
  /// Returns the controllers that have ever completed a handshake with this disk, ordered by id.
  std::vector<ControllerStatus> list_controllers() const {
    return get_transport().list_controllers();
  }
  /// True if an order has assigned `controller` to another pump.
  bool is_moved_away(NodeId controller) const { return get_transport().is_moved_away(controller); }
  /// Throws what the PumpStore throws.
  ValveState get_valve_state(NodeId controller) const {
    return get_transport().get_valve_state(controller);
  }
  /// Sends one ping, and does not repeat it. Returns false without a session, a path or queue
  /// space.
  [[nodiscard]] bool send_ping(NodeId controller) { return get_transport().send_ping(controller); }
  /// Returns the latest answer to a ping since this node's boot.
  std::optional<PingResult> find_ping_result(NodeId controller) const {
    return get_transport().find_ping_result(controller);
  }
  /// True while commits fail, for example on a full disk. Nothing is acknowledged meanwhile.
  bool has_storage_failure() const { return get_transport().has_storage_failure(); }
  SettingsSender& get_settings_sender() { return get_transport().get_settings_sender(); }
  Quarantine& get_quarantine() { return get_transport().get_quarantine(); }
  SummaryExchange& get_summary_exchange() { return get_transport().get_summary_exchange(); }
};

}  // namespace fieldmesh
