#pragma once

#include "core/routing/beacon.h"
#include "support/mesh/scripted_device.h"

namespace fieldmesh::test {

inline constexpr NodeId kRelayId{2};
inline constexpr Cost kParentRank = 4 * kUnitCost;

/// The relay has a child, and parents that advertise routes to pumps which do not exist.
struct RelayMesh {
  explicit RelayMesh(PowerMode power_mode = PowerMode::kAlwaysOn,
                     const RadioProfile& profile = kGfsk2m)
      : relay(add_relay(power_mode, profile)), child(add_neighbor(relay)) {}

  NodeDevice& add_relay(PowerMode power_mode, const RadioProfile& profile) {
    mesh.settings.profile = profile;
    mesh.settings.power_mode = power_mode;
    return mesh.add_device<NodeDevice>(kRelayId);
  }
  ScriptedDevice& add_neighbor(const NodeDevice& node) {
    auto& neighbor = mesh.add_device<ScriptedDevice>(NodeId{++last_id}, {node.id});
    neighbor.request_session(node.id);
    mesh.run_for(1s);
    return neighbor;
  }
  void advertise_route(ScriptedDevice& parent, NodeDevice& node, Cost rank, Cost cost,
                       NodeId pump_id = kMeshPumpId) {
    RouteAdverts adverts;
    adverts.push_back({pump_id, Distance(RouteSequence{1}, rank), cost});
    parent.send_frame(node, FrameType::kRouteUpdate, encode_route_adverts(adverts));
    mesh.run_for(100ms);
  }
  ScriptedDevice& add_parent(NodeDevice& node, Cost rank, Cost extra_cost = 0) {
    ScriptedDevice& parent = add_neighbor(node);
    advertise_route(parent, node, rank, rank + extra_cost);
    return parent;
  }
  void send_upward_packet(NodeId pump_id = kMeshPumpId) {
    const Packet packet{.origin = child.id,
                        .destination = pump_id,
                        .rank = kInfiniteCost - 1,
                        .serial = static_cast<std::uint8_t>(++packet_count % kSerialCount)};
    child.send_frame(relay, FrameType::kPacket, encode_packet(packet));
  }
  void send_downward_packet(ScriptedDevice& parent) {
    const Packet packet{.kind = PacketKind::kDownward,
                        .origin = kMeshPumpId,
                        .destination = child.id,
                        .serial = static_cast<std::uint8_t>(++packet_count % kSerialCount)};
    parent.send_frame(relay, FrameType::kPacket, encode_packet(packet));
  }
  /// The child sends one burst of a backlog, and asks for its confirmation.
  void send_confirmable_burst() {
    for (std::uint8_t serial = 0; serial < kMaxBurstFrameCount; ++serial) {
      child.send_frame(relay, FrameType::kPacket,
                       encode_packet({.origin = child.id,
                                      .destination = kMeshPumpId,
                                      .rank = kInfiniteCost - 1,
                                      .is_confirmable = true,
                                      .has_backlog = true,
                                      .serial = serial}));
      mesh.run_for(1ms);
    }
  }
  std::size_t count_relay_frames(FrameType type) const {
    return mesh.find_sent_frames(type, relay.id).size();
  }

  TestMesh mesh;
  std::uint32_t last_id = 10;
  std::size_t packet_count = 0;
  NodeDevice& relay;
  ScriptedDevice& child;
};

}  // namespace fieldmesh::test
