// The client and operator of one simulated node. It passes what it observes to the history and the
// audit, each at the virtual time that the node's CPU had reached.
#pragma once

#include <list>

#include "core/node.h"
#include "harness/sim/cpu.h"
#include "harness/sim/region.h"
#include "pump/pump_node.h"

namespace fieldmesh::harness {

class NodeClient final : public Observer {
 public:
  NodeClient(Region& region, NodeIndex node, Cpu& cpu) : region_(region), cpu_(cpu), node_(node) {}

  void send_offer(Node& firmware, const Offer& offer);
  /// As send_offer(), but as in fieldmeshd, commands share commits.
  void stage_offer(PumpNode& pump, const Offer& offer);
  void submit_order(Node& firmware, const SignedOrder& order, ScenarioTime hand_over_time);
  /// Reads the messages that arrived since the last call.
  void read_inbox(Node& firmware);
  void report_state(const Node& firmware);

  /// Checks that the inbox still holds what was read, and reports the completions that a power loss
  /// hid.
  void handle_boot(const Node& firmware, DiskMode disk_mode);
  void handle_power_loss();

  InboxCursor get_inbox_cursor() const { return inbox_cursor_; }
  void set_inbox_cursor(InboxCursor cursor) { inbox_cursor_ = cursor; }

  void on_epoch_adopted(Epoch epoch, const KeyCommitment& commitment) override;
  void on_epoch_retired(Epoch epoch) override;
  void on_revocation(NodeId id) override;
  void on_ids_loaded(std::size_t id_count) override {
    cpu_.charge_computation(static_cast<int>(id_count) * kLoadedIdCost);
  }
  void on_ids_scanned(std::size_t id_count) override {
    cpu_.charge_computation(static_cast<int>(id_count) * kScannedIdCost);
  }
  void on_route_changed(bool is_reachable) override;
  void on_image_stored(std::uint32_t serial) override;
  void on_inbox_changed() override { has_unread_messages_ = true; }
  void on_message_completed(NodeId destination, MessageId id, MessageState state) override;
  void on_frame_accepted(NodeId neighbor, Epoch epoch) override;
  void on_packet_forwarded(NodeId origin, NodeId destination, NodeId next_hop) override;
  void on_key_wrapped(NodeId neighbor, const KeyCommitment& commitment) override;
  void on_packet_queued(NodeId origin, std::uint8_t serial, ByteView segment) override {
    trace_packet(TraceEvent::Type::kPacketQueued, origin, serial, segment);
  }
  void on_packet_received(NodeId origin, std::uint8_t serial, ByteView segment) override {
    trace_packet(TraceEvent::Type::kPacketReceived, origin, serial, segment);
  }
  void on_state_confirmed(NodeId controller, Epoch epoch) override {
    trace_event(TraceEvent::Type::kStateConfirmed, controller, epoch);
  }
  void on_rotation_completed(NodeId pump) override {
    trace_event(TraceEvent::Type::kRotationCompleted, pump);
  }

 private:
  /// Ignores the `epoch` of an earlier rotation.
  void trace_event(TraceEvent::Type type, NodeId subject, std::optional<Epoch> epoch = {});
  void trace_packet(TraceEvent::Type type, NodeId origin, std::uint8_t serial, ByteView segment);
  NodeId get_destination(const Offer& offer) const;
  void answer_offer(std::list<Offer>::iterator entry, tl::expected<MessageId, SendError> id);
  /// Submits `report` at the time that the CPU has reached. It may run later and on another thread,
  /// so it must not capture `this`.
  template <typename Report>
  void emit_report(Report report);
  /// As emit_report(), from inside an effect.
  template <typename Report>
  void submit_report(Report report);

  Region& region_;
  Cpu& cpu_;
  NodeIndex node_;
  bool has_unread_messages_ = false;
  InboxCursor inbox_cursor_{};  // The last message whose delivery is in the history.
  InboxCursor read_cursor_{};   // Ahead of it while deliveries are deferred.
  std::list<Offer> unanswered_offers_;
  /// Consecutive revocations share an effect, because an order may have thousands.
  std::shared_ptr<std::vector<NodeId>> revoked_ids_;
  ScenarioTime revoked_at_{};
  KeyCommitment adopted_commitment_{};
};

}  // namespace fieldmesh::harness
