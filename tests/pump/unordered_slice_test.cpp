#include "support/transport/holder_testbed.h"

namespace fieldmesh::test {
namespace {

struct UnorderedSliceTest : testing::Test, HolderTestbed {};

TEST_F(UnorderedSliceTest, ShortRangesShareOneTimeSlice) {
  constexpr std::size_t kBootCount = 20;
  constexpr std::size_t kReadingsPerBoot = 20;
  for (std::size_t boot_index = 0; boot_index < kBootCount; ++boot_index) {
    deliver_readings(kReadingsPerBoot);
    controller.restart_node();
  }
  Pump& successor = *pumps.at(1);
  move_controller(successor);
  deliver_readings(1);
  path.settings.latency = 500ms;
  revoke_pump(pump);
  const auto count_unordered = [&] {
    return successor.read_numbers(MessageKind::kUnordered).size();
  };
  for (int second = 0; second < 300 && count_unordered() == 0; ++second) run_for(1s);
  ASSERT_GT(count_unordered(), 0U);

  controller.send_messages(1);
  run_for(20s);  // The slice, and the pages up to the new reading.
  EXPECT_EQ(successor.read_numbers().size(), 2U);
  EXPECT_LT(count_unordered(), kBootCount * kReadingsPerBoot);
  run_for(10min);
  EXPECT_EQ(count_unordered(), kBootCount * kReadingsPerBoot);
}

}  // namespace
}  // namespace fieldmesh::test
