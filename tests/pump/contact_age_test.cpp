// The age of a controller's last contact, and what the pump's status derives from it.
#include <gtest/gtest-spi.h>

#include "support/transport/testbed.h"

namespace fieldmesh::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct ContactAgeTest : SessionTest {
  PumpStatus build_status() {
    return pump.transport->get_summary_exchange().get_publisher().build_status();
  }
  std::vector<NodeId> list_unknown_valves() {
    std::vector<NodeId> ids;
    for (const TableEntry& entry : build_status().unknown_valves) ids.push_back(entry.id);
    return ids;
  }
  /// Returns after a contact that no other follows.
  void disconnect_controller() {
    controller.send_messages(1);
    run_for(2s);
    path.settings.is_reachable = false;
  }
};

TEST_F(ContactAgeTest, StepOfTheClockChangesNoAge) {
  disconnect_controller();
  const auto get_age = [this] {
    return environment.get_wall_time() - pump.transport->list_controllers().at(0).last_seen_at;
  };
  const auto expected_age = get_age();
  for (const auto step : {24h, -48h}) {
    environment.wall_origin += step;
    EXPECT_EQ(get_age(), expected_age);
    EXPECT_THAT(build_status().silent_controllers, IsEmpty());
  }
  run_for(5min);
  EXPECT_EQ(build_status().silent_controllers.size(), 1);
}

TEST_F(ContactAgeTest, StepBackByTheSilenceLeavesTheValveUnknown) {
  run_for(1min);
  disconnect_controller();
  ASSERT_EQ(pump.transport->get_valve_state(kControllerId).position, ValvePosition::kClosed);
  run_for(10min);
  environment.wall_origin -= 10min;
  EXPECT_EQ(pump.transport->get_valve_state(kControllerId).position, ValvePosition::kUnknown);
}

TEST_F(ContactAgeTest, ContactUnderAFastClockIsAtLeastAsOldAsALaterBoot) {
  disconnect_controller();
  environment.wall_origin -= 24h;
  pump.restart_node();
  run_for(301s);
  EXPECT_EQ(build_status().silent_controllers.size(), 1);
}

// A strict expected failure; see docs/known-issues.md.
TEST_F(ContactAgeTest, StatusListsAClosedValveAsSoonAsItsPositionIsUnknown) {
  disconnect_controller();
  run_for(140s);
  ASSERT_EQ(pump.transport->get_valve_state(kControllerId).position, ValvePosition::kUnknown);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(list_unknown_valves(), ElementsAre(kControllerId)), "");
}

TEST_F(ContactAgeTest, StatusListsTheValvesOfOwnControllersThatWereNeverHeard) {
  const NodeId other_pump_id{9};
  pump.transport->update_listed_pumps({{kControllerId, kPumpId},
                                       {NodeId{3}, kPumpId},
                                       {NodeId{4}, kPumpId},
                                       {NodeId{5}, other_pump_id}});
  run_for(130s);
  EXPECT_THAT(list_unknown_valves(), ElementsAre(NodeId{3}, NodeId{4}));
  revoke_node(NodeId{3});
  const SignedOrder order =
      environment.authority.sign_assignments({{NodeId{5}, kPumpId}}, {}).value();
  pump.apply_order(order);
  controller.apply_order(order);
  run_for(70s);
  EXPECT_THAT(list_unknown_valves(), ElementsAre(NodeId{4}, NodeId{5}));
}

}  // namespace
}  // namespace fieldmesh::test
