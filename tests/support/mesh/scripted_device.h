#pragma once

#include "core/epoch/key_offer.h"
#include "core/link/handshake.h"
#include "core/link/links.h"
#include "core/routing/packet.h"
#include "support/mesh/node_device.h"
#include "support/mesh/silent_status_exchange.h"

namespace fieldmesh::test {

/// A neighbour with real keys. It runs the handshake and answers status queries at epoch 0; the
/// test builds every other frame.
class ScriptedDevice final : public TestDevice, private Observer {
 public:
  ScriptedDevice(TestMesh& test_mesh, NodeId node_id);

  void request_session(NodeId peer_id);
  Neighbor* find_neighbor(NodeId peer_id) { return links_.neighbors.find_neighbor(peer_id); }
  Neighbor* find_session(NodeId peer_id) { return links_.neighbors.find_session(peer_id); }
  Environment& get_environment() { return environment_; }
  Links& get_links() { return links_; }
  Transmitter& get_transmitter() { return links_.transmitter; }
  DutyCycle& get_duty_cycle() { return links_.duty_cycle; }
  const EpochKey& get_initial_key() const { return links_.keys.get_adopted_key(); }

  // Each requires a session with the receiver.
  FrameBuffer seal_frame(NodeId receiver_id, FrameType type, ByteView payload);
  void send_frame(TestDevice& receiver, FrameType type, ByteView payload) {
    receiver.receive_frame(seal_frame(receiver.id, type, payload));
  }
  /// Broadcasts `order`, which may be forged or empty, and offers a new key for the state that it
  /// would give `receiver`.
  KeyCommitment send_offer(NodeDevice& receiver, ByteView order);
  void broadcast_head(NodeDevice& receiver, ByteView order);
  void offer_key(NodeDevice& receiver, const RevocationState& state, const EpochKey& key);

  std::size_t started_session_count = 0;
  std::vector<Packet> received_packets;
  /// The restart radius of the last status that has arrived.
  std::uint8_t received_restart_radius = 0;

 private:
  void handle_frame(const ReceivedFrame& received) override;
  void handle_transmit_result(const TransmitResult& result) override;
  Instant run_timers() override;
  void handle_packet(Neighbor& sender, const Packet& packet);
  void handle_link_events();
  void transmit_status(Neighbor& neighbor);

  Environment environment_;
  Links links_;
  SilentStatusExchange statuses_;
  Handshake handshake_;
  RevocationState initial_state_;
  NeighborSet querying_neighbors_;
  std::vector<std::pair<NeighborIndex, Packet>> refusals_;
  bool is_sending_handshake_ = false;
};

}  // namespace fieldmesh::test
