#include "core/routing/path_repair.h"

#include <gmock/gmock.h>

#include "mesh/scripted_device.h"

namespace fieldmesh::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class PathRepairTest : public testing::Test {
 protected:
  static constexpr NodeId kRelayId{10};
  static constexpr NodeId kControllerId{11};
  static constexpr NodeId kOrphanId{12};
  static constexpr NodeId kOtherId{13};

  void report_stuck_packet() {
    repair.record_packet({.kind = PacketKind::kDownward,
                          .origin = kMeshPumpId,
                          .destination = kControllerId,
                          .serial = 7});
    repair.handle_notice(NodeId{9}, {kRelayId, kControllerId, 7});
  }
  std::vector<NodeId> take_waypoints() {
    std::vector<NodeId> waypoints;
    while (const auto copy = repair.take_next_copy(environment.get_time()))
      waypoints.push_back(copy->waypoint);
    return waypoints;
  }

  TestMesh mesh;
  Environment& environment = mesh.add_device<ScriptedDevice>(NodeId{5}).get_environment();
  std::array<PathRepair::Orphan, 32> orphans{};
  std::array<PathRepair::SentPacket, 4> packets{};
  PathRepair repair{environment, orphans, packets};
};

TEST_F(PathRepairTest, EachOrphanOfTheRelayGetsOneCopyAfterTheSearch) {
  repair.handle_notice(kOrphanId, {kRelayId});
  repair.handle_notice(kOtherId, {NodeId{20}});
  report_stuck_packet();
  EXPECT_THAT(take_waypoints(), IsEmpty());
  mesh.run_for(repair.get_deadline() - environment.get_time());
  EXPECT_THAT(take_waypoints(), ElementsAre(kOrphanId));
  EXPECT_EQ(repair.get_deadline(), kNever);

  repair.handle_notice(kOtherId, {kRelayId});
  EXPECT_THAT(take_waypoints(), ElementsAre(kOtherId));
}

TEST_F(PathRepairTest, AnswerOfTheDestinationCancelsTheCopies) {
  repair.handle_notice(kOrphanId, {kRelayId});
  report_stuck_packet();
  repair.discard_packets(kControllerId);
  mesh.run_for(2s);
  EXPECT_THAT(take_waypoints(), IsEmpty());
}

TEST_F(PathRepairTest, ExpiredOrphanGetsNoCopy) {
  repair.handle_notice(kOrphanId, {kRelayId});
  mesh.run_for(kActivityTimeout);
  report_stuck_packet();
  mesh.run_for(2s);
  EXPECT_THAT(take_waypoints(), IsEmpty());
}

TEST_F(PathRepairTest, RemovedOrphanUsesUpNoCopy) {
  for (int count = 0; count < 20; ++count) repair.handle_notice(kOtherId, {kRelayId});
  repair.handle_notice(kOrphanId, {kRelayId});
  repair.remove_orphans_if([](NodeId id) { return id == kOtherId; });
  report_stuck_packet();
  mesh.run_for(2s);
  EXPECT_THAT(take_waypoints(), ElementsAre(kOrphanId));
}

TEST_F(PathRepairTest, RepeatedNoticesCauseAtMost16CopiesOfAPacket) {
  for (std::uint32_t id = 100; id < 200; ++id) repair.handle_notice(NodeId{id}, {kRelayId});
  report_stuck_packet();
  mesh.run_for(2s);
  EXPECT_EQ(take_waypoints().size(), 16U);

  repair.handle_notice(kOrphanId, {kOtherId});
  repair.handle_notice(NodeId{9}, {kOtherId, kControllerId, 7});
  mesh.run_for(2s);
  EXPECT_THAT(take_waypoints(), IsEmpty());
}

}  // namespace
}  // namespace fieldmesh::test
