#include "core/link/duty_cycle.h"

#include <gtest/gtest.h>

#include "support/mesh/scripted_device.h"

namespace fieldmesh::test {
namespace {

TEST(DutyCycle, BusyRelaySamplesMoreOftenButLeavesRoomForAVisit) {
  TestMesh mesh;
  mesh.settings.power_mode = PowerMode::kLow;
  const DutyCycle& duty_cycle = mesh.add_device<ScriptedDevice>(NodeId{2}).get_duty_cycle();
  const Duration base_interval = duty_cycle.get_sample_interval(0);
  EXPECT_EQ(duty_cycle.get_sample_interval(24), base_interval / 2);
  EXPECT_EQ(duty_cycle.get_sample_interval(48), base_interval / 4);
  const RadioProfile& profile = mesh.settings.profile;
  EXPECT_GT(duty_cycle.get_sample_interval(UINT8_MAX),
            profile.get_visit_offset() + 2 * profile.get_max_strobe_period());
}

}  // namespace
}  // namespace fieldmesh::test
