// Controllers share their traffic among relays according to the relays' power supplies.
#include "faults/fault_mesh.h"

namespace fieldmesh::harness {
namespace {

constexpr NodeId kFirstRelay{2};
constexpr NodeId kSecondRelay{3};
constexpr NodeId kSender{4};

/// Runs `mesh`, and returns the share of the packets of `sender_id` that goes to `relay_id`.
double measure_share(FaultMesh& mesh, NodeId sender_id, NodeId relay_id) {
  double total_count = 0;
  double relayed_count = 0;
  mesh.add_frame_tap([&](NodeId sender, const Frame& frame) {
    if (sender != sender_id || frame.header.type != FrameType::kPacket) return;
    ++total_count;
    if (frame.header.destination == relay_id) ++relayed_count;
  });
  expect_all_acknowledged(mesh.expect_no_violation());
  return relayed_count / total_count;
}

/// The same for one of two otherwise equal relays.
double measure_share(NodeId relay_id, const std::function<void(FieldNode&)>& configure_relay) {
  FaultScenario scenario(PowerMode::kLow, 2, 2);
  scenario.loss = 0;
  scenario.duration = 200s;
  scenario.traffic.reading_interval = 200ms;
  configure_relay(scenario.field.nodes[to_underlying(relay_id) - 1]);
  FaultMesh mesh(scenario);
  mesh.set_link_blocked(kSender, kPump, true);
  mesh.set_link_blocked(kFirstRelay, kSecondRelay, true);
  return measure_share(mesh, kSender, relay_id);
}

TEST(RelayChoiceTest, SolarRelayTakesTheTraffic) {
  for (const NodeId id : {kFirstRelay, kSecondRelay})
    EXPECT_GT(measure_share(id, [](FieldNode& relay) { relay.is_solar = true; }), 0.75);
}

TEST(RelayChoiceTest, RelayWithALowBatteryIsAvoided) {
  for (const NodeId id : {kFirstRelay, kSecondRelay})
    EXPECT_LT(measure_share(id, [](FieldNode& relay) { relay.remaining_charge_fraction = 0.1; }),
              0.25);
}

TEST(RelayChoiceTest, LowBatteryTwoHopsAwayIsAvoided) {
  // A ring of six nodes. The sender's paths are 6-4-2-1 and 6-5-3-1.
  constexpr NodeId kDistantSender{6};
  for (const NodeId drained_id : {kFirstRelay, kSecondRelay}) {
    FaultScenario scenario(PowerMode::kLow, 2, 3);
    scenario.loss = 0;
    scenario.traffic.reading_interval = 1s;
    scenario.field.nodes[to_underlying(drained_id) - 1].remaining_charge_fraction = 0.1;
    FaultMesh mesh(scenario);
    for (const std::uint32_t even_id : {2, 4}) {
      for (const std::uint32_t odd_id : {3, 5})
        mesh.set_link_blocked(NodeId{even_id}, NodeId{odd_id}, true);
    }
    for (const NodeId id : make_id_range(4, 6)) mesh.set_link_blocked(id, kPump, true);
    for (const NodeId id : make_id_range(2, 3)) mesh.set_link_blocked(id, kDistantSender, true);
    EXPECT_LT(measure_share(mesh, kDistantSender, NodeId{to_underlying(drained_id) + 2}), 0.25);
  }
}

}  // namespace
}  // namespace fieldmesh::harness
