// Controllers share their traffic among relays according to the relays' power supplies.
#include "faults/fault_mesh.h"

namespace fieldmesh::harness {
namespace {

constexpr NodeId kFirstRelay{2};
constexpr NodeId kSecondRelay{3};
constexpr NodeId kSender{4};

/// Returns the share of the sender's packets that goes to one of two otherwise equal relays.
double measure_share(NodeId relay_id, const std::function<void(FieldNode&)>& configure_relay) {
  FaultScenario scenario(PowerMode::kLow, 2, 2);
  scenario.loss = 0;
  scenario.duration = 200s;
  scenario.traffic.reading_interval = 200ms;
  configure_relay(scenario.field.nodes[to_underlying(relay_id) - 1]);
  FaultMesh mesh(scenario);
  mesh.set_link_blocked(kSender, kPump, true);
  mesh.set_link_blocked(kFirstRelay, kSecondRelay, true);
  std::map<NodeId, double> counts;
  mesh.add_frame_tap([&](NodeId sender, const Frame& frame) {
    if (sender == kSender && frame.header.type == FrameType::kPacket)
      ++counts[frame.header.destination];
  });
  expect_all_acknowledged(mesh.expect_no_violation());
  return counts[relay_id] / (counts[kFirstRelay] + counts[kSecondRelay]);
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

}  // namespace
}  // namespace fieldmesh::harness
