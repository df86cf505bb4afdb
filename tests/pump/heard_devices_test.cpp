#include "pump/heard_devices.h"

#include <gtest/gtest.h>

namespace fieldmesh {
namespace {

TEST(HeardDevicesTest, FloodOfOnePumpIsReportedAndDisplacesNoDeviceOfAnother) {
  constexpr NodeId kStolenPump{1};
  constexpr NodeId kHonestPump{2};
  HeardDeviceMap stored;
  HeardDevices devices({}, [&](NodeId id, NodeId reporter) { stored[id] = reporter; });
  const auto add_controllers = [&](std::uint32_t first, std::uint32_t count, NodeId reporter) {
    for (std::uint32_t id = first; id < first + count; ++id)
      devices.add_controller(NodeId{id}, reporter, /*is_confirmed=*/true);
  };
  add_controllers(1'000'000, 400'000, kStolenPump);
  add_controllers(10, 250'000, kHonestPump);
  add_controllers(1'000'000, 10, kHonestPump);

  EXPECT_EQ(stored.size(), kMaxSummaryEntryCount + 250'000);
  EXPECT_EQ(devices.list_full_reporters(), std::vector{kStolenPump});
  EXPECT_EQ(HeardDevices(stored, {}).list_full_reporters(), std::vector{kStolenPump});
}

}  // namespace
}  // namespace fieldmesh
