#pragma once

#include "core/controller_node.h"
#include "pump/memory_pump_store.h"
#include "pump/pump_node.h"
#include "support/mesh/test_mesh.h"

namespace fieldmesh::test {

/// Runs the production node. Throws std::logic_error if the node's epoch falls, or if it accepts
/// from, forwards for or wraps a key for an id that it has reported as revoked.
class NodeDevice final : public TestDevice, private Observer, private WallClock {
 public:
  NodeDevice(TestMesh& test_mesh, NodeId node_id) : TestDevice(test_mesh, node_id) {
    restart_node();
  }

  void restart_node() {
    reset_platform();
    Observer& observer = *this;
    WallClock& wall_clock = *this;
    if (identity.is_pump()) {
      pump_ = std::make_unique<PumpNode>(get_platform(), identity, mesh.settings, pump_store_,
                                         wall_clock, observer);
      // As the operator does. A test of an empty pump's wait calls start_quarantine().
      if (pump_->get_quarantine().has_started_empty()) pump_->get_quarantine().end_quarantine();
    } else {
      controller_ =
          std::make_unique<ControllerNode>(get_platform(), identity, mesh.settings, observer);
    }
  }
  /// For a flash that has lost every record of the node's state.
  void forget_observed_state() {
    epoch_ = {};
    revoked_ids_.clear();
  }
  Node& get_node() { return pump_ ? static_cast<Node&>(*pump_) : *controller_; }
  PumpNode& get_pump() { return *pump_; }
  ControllerNode& get_controller() { return *controller_; }
  MemoryPumpStore& get_pump_store() { return pump_store_; }
  const RevocationLog& get_revocation_log() const {
    return pump_ ? pump_->get_revocation_log() : controller_->get_revocation_log();
  }
  MeshStatus get_status() { return get_node().get_status().mesh; }
  std::uint32_t get_drop_count(DropReason reason) {
    return get_status().drop_counts[to_underlying(reason)];
  }

 private:
  void handle_frame(const ReceivedFrame& frame) override { get_node().handle_frame(frame); }
  void handle_transmit_result(const TransmitResult& result) override {
    get_node().handle_transmit_result(result);
  }
  Instant run_timers() override { return get_node().run_timers(); }
  WallTime get_wall_time() override {
    return WallTime{500'000h + mesh.get_time().time_since_epoch() / 1ms * 1ms};
  }

  void on_epoch_adopted(Epoch epoch, const KeyCommitment& /*commitment*/) override {
    if (epoch < epoch_) throw std::logic_error("the adopted epoch fell");
    if (epoch > std::exchange(epoch_, epoch)) require_unrevoked({id});
  }
  void on_revocation(NodeId revoked_id) override { revoked_ids_.insert(revoked_id); }
  void on_frame_accepted(NodeId neighbor, Epoch /*epoch*/) override {
    require_unrevoked({neighbor});
  }
  void on_packet_forwarded(NodeId origin, NodeId destination, NodeId next_hop) override {
    require_unrevoked({origin, destination, next_hop});
  }
  void on_key_wrapped(NodeId neighbor, const KeyCommitment& /*commitment*/) override {
    require_unrevoked({neighbor});
  }
  void require_unrevoked(std::initializer_list<NodeId> peer_ids) const {
    for (const NodeId peer_id : peer_ids) {
      if (!revoked_ids_.contains(peer_id)) continue;
      throw std::logic_error(fmt::format("node {} served revoked node {}", id, peer_id));
    }
  }

  Epoch epoch_{};
  std::set<NodeId> revoked_ids_;
  MemoryPumpStore pump_store_;
  std::unique_ptr<PumpNode> pump_;
  std::unique_ptr<ControllerNode> controller_;
};

}  // namespace fieldmesh::test
