#include "core/routing/retry_marker.h"

#include <gtest/gtest.h>

#include "support/mesh/scripted_device.h"

namespace fieldmesh::test {
namespace {

constexpr NodeId kStandbyId{7};
constexpr Cost kShortRank = 4 * kUnitCost;
constexpr Cost kLongRank = 30 * kUnitCost;

class RetryMarkerTest : public testing::Test {
 protected:
  /// Returns the retry after a timeout that follows `delay`.
  Packet mark_retry(Duration delay, NodeId pump_id, unsigned timeout_count, Cost rank) {
    mesh.run_for(delay);
    marker.record_timeout(pump_id, timeout_count, rank);
    return mark_new_packet(pump_id);
  }
  Packet mark_new_packet(NodeId pump_id) const {
    Packet packet{.destination = pump_id};
    marker.mark_packet(packet);
    return packet;
  }

  TestMesh mesh;
  RetryMarker marker{mesh.add_device<ScriptedDevice>(NodeId{2}).get_environment()};
};

TEST_F(RetryMarkerTest, FirstTimeoutDrawsASaltAndTheSecondIsFlagged) {
  const Packet first = mark_retry(1s, kMeshPumpId, 1, kLongRank);
  EXPECT_TRUE(first.path_salt);
  EXPECT_FALSE(first.is_unanswered);
  EXPECT_TRUE(mark_retry(10s, kMeshPumpId, 2, kLongRank).is_unanswered);
}

TEST_F(RetryMarkerTest, TimeoutsOfTheOwnerFlagNoRetryToTheStandby) {
  mark_retry(1s, kMeshPumpId, 1, kShortRank);
  const Packet retry = mark_retry(60s, kStandbyId, 1, kShortRank);
  EXPECT_FALSE(retry.is_unanswered);
  ASSERT_TRUE(retry.path_salt);
  mark_retry(20s, kMeshPumpId, 2, kShortRank);
  mark_retry(5s, kMeshPumpId, 3, kShortRank);
  EXPECT_EQ(mark_new_packet(kStandbyId).path_salt, retry.path_salt);
}

TEST_F(RetryMarkerTest, ShortRouteIsCheckedAtItsFirstRelapse) {
  mark_retry(1s, kMeshPumpId, 1, kShortRank);
  EXPECT_TRUE(mark_retry(60s, kMeshPumpId, 1, kShortRank).is_unanswered);
}

TEST_F(RetryMarkerTest, LongRouteIsCheckedAtItsSecondRelapse) {
  const Packet first = mark_retry(1s, kMeshPumpId, 1, kLongRank);
  const Packet second = mark_retry(60s, kMeshPumpId, 1, kLongRank);
  EXPECT_FALSE(second.is_unanswered);
  EXPECT_EQ(second.path_salt, first.path_salt);
  EXPECT_TRUE(mark_retry(100s, kMeshPumpId, 1, kLongRank).is_unanswered);
}

}  // namespace
}  // namespace fieldmesh::test
