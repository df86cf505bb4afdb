#include "faults/fault_mesh.h"

namespace fieldmesh::harness {
namespace {

// The table takes three beacons, and every route is in use. See
// journal/steady-state-current.md.
TEST(ManyPumpsHeavyTest, BeaconsOfAColdStartDoNotJamTheControlChannel) {
  FaultMesh mesh(R"(
    seed = 1
    warmup_s = 90
    duration_s = 10
    field = { node_count = 500, pump_count = 30, width_m = 2739, height_m = 2739 })");
  mesh.simulation.run_until(0s);
  std::size_t request_count = 0;
  mesh.add_frame_tap([&](NodeId /*sender*/, const Frame& frame) {
    if (frame.header.type == FrameType::kRouteRequest) ++request_count;
  });
  mesh.simulation.run_until(10s);
  ASSERT_LT(request_count, 500U);
  mesh.expect_no_violation();
}

TEST(ManyPumpsTest, IdleNextHopsAreRarelyQueried) {
  FaultMesh mesh(R"(
    seed = 1
    warmup_s = 150
    duration_s = 100
    traffic = { reading_interval_s = 0, commands_per_s = 0 }
    field = { node_count = 150, pump_count = 6, width_m = 1500, height_m = 1500 })");
  mesh.simulation.run_until(0s);
  std::size_t status_count = 0;
  mesh.add_frame_tap([&](NodeId /*sender*/, const Frame& frame) {
    if (frame.header.type == FrameType::kStatus) ++status_count;
  });
  mesh.simulation.run_until(100s);
  EXPECT_LT(status_count, 1200U);
}

}  // namespace
}  // namespace fieldmesh::harness
