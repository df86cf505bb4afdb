// The warning of a restart follows the next hops, among which the restart can have closed a cycle.
#include <gtest/gtest.h>

#include "core/epoch/status_message.h"
#include "support/mesh/relay_mesh.h"

namespace fieldmesh::test {
namespace {

/// The child has reported its restart, while the relay has no route.
class RestartWarningTest : public testing::Test, public RelayMesh {
 protected:
  RestartWarningTest() : RelayMesh(PowerMode::kLow) {
    mesh.run_for(60s);
    const StatusMessage status{.snr_db = kTestSnrDb,
                               .digest = relay.get_status().state.digest,
                               .restart_radius = RestartWatch::kMaxRadius};
    child.send_frame(relay, FrameType::kStatus, encode_status(status));
  }

  void select_parent_after(Duration delay) {
    mesh.run_for(delay);
    parent.received_restart_radius = 0;
    advertise_route(parent, relay, kParentRank, kParentRank);
    mesh.run_for(2s);
    ASSERT_EQ(relay.get_status().routes.size(), 1U);
  }

  ScriptedDevice& parent = add_neighbor(relay);
};

TEST_F(RestartWarningTest, ReachesANextHopThatIsSelectedAfterTheWarning) {
  select_parent_after(10s);
  EXPECT_EQ(parent.received_restart_radius, RestartWatch::kMaxRadius - 1);
}

TEST_F(RestartWarningTest, IsNotRepeatedAfter30Seconds) {
  select_parent_after(31s);
  EXPECT_EQ(parent.received_restart_radius, 0);
}

}  // namespace
}  // namespace fieldmesh::test
