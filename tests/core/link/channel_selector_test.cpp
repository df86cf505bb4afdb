#include "core/link/channel_selector.h"

#include <gtest/gtest.h>

#include "support/mesh/scripted_device.h"

namespace fieldmesh::test {
namespace {

class ChannelSelectorTest : public testing::Test {
 protected:
  TransmitRequest build_request() {
    TransmitRequest request;
    selector.choose_control_channel(neighbor, /*is_awake=*/false, request);
    return request;
  }
  void record_alternate_answers(InterferenceLevel level) {
    for (int count = 0; count < 2; ++count) {
      selector.record_result(
          &neighbor,
          {.answered_at = Instant{}, .used_alternate_control = true, .interference_level = level});
      build_request();
    }
  }
  /// Two failures in a jam, which start a search unless something else explains them.
  void record_jammed_failures() {
    const TransmitResult result{.status = TransmitStatus::kNoAcknowledgement,
                                .interference_level = InterferenceLevel::kLocal};
    for (int count = 0; count < 2; ++count) {
      selector.record_result(&neighbor, result);
      neighbor.quality.record_result(result, kControlFlow, environment.get_time(), {});
    }
  }

  TestMesh mesh;
  Environment& environment = mesh.add_device<ScriptedDevice>(NodeId{2}).get_environment();
  TransmitScheduler scheduler{environment};
  ChannelSelector selector{environment, scheduler};
  Neighbor neighbor{.id = NodeId{3}};
};

TEST_F(ChannelSelectorTest, LinkSoonTriesTheFirstControlChannelWithoutASignOfAJam) {
  record_alternate_answers(InterferenceLevel::kNone);
  EXPECT_TRUE(build_request().prefers_alternate_control);
  mesh.run_for(2s);
  EXPECT_FALSE(build_request().prefers_alternate_control);
}

TEST_F(ChannelSelectorTest, LinkStaysOnTheAlternateChannelNearAJam) {
  record_alternate_answers(InterferenceLevel::kNearby);
  mesh.run_for(30s);
  EXPECT_TRUE(build_request().prefers_alternate_control);
}

TEST_F(ChannelSelectorTest, JammedNodeSearchesOnlyIfTheChannelIsNotCongested) {
  record_jammed_failures();
  EXPECT_GT(build_request().strobe_duration, 500ms);
  while (!scheduler.is_congested()) scheduler.record_result({.was_channel_busy = true});
  EXPECT_EQ(build_request().strobe_duration, 0ms);
}

TEST_F(ChannelSelectorTest, SuspectLinkIsSearchedOnlyAfterLongerFailures) {
  neighbor.state = LinkState::kReady;
  neighbor.quality.set_signal(20);
  const auto record_failures = [this](int count) {
    for (; count > 0; --count) {
      mesh.run_for(200ms);
      neighbor.quality.record_result({.status = TransmitStatus::kNoAcknowledgement}, kControlFlow,
                                     environment.get_time(), {});
      neighbor.quality.update_suspicion(environment.get_time(), kLinkSuspicionTimeout);
    }
  };
  record_failures(8);
  ASSERT_TRUE(neighbor.quality.is_suspect());
  EXPECT_FALSE(build_request().prefers_alternate_control);
  record_failures(8);
  EXPECT_TRUE(build_request().prefers_alternate_control);
}

}  // namespace
}  // namespace fieldmesh::test
