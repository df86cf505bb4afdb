#include "core/link/channel_selector.h"

#include <gtest/gtest.h>

#include "support/mesh/scripted_device.h"

namespace fieldmesh::test {
namespace {

class ChannelSelectorTest : public testing::Test {
 protected:
  ChannelSelectorTest() { neighbor.quality.set_signal(20); }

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

  /// Unicasts on kControlChannel for 20 s, of which one in `answer_period` is answered.
  void record_control_unicasts(int answer_period, bool was_channel_busy = false) {
    for (int count = 1; count <= 200; ++count) {
      TransmitResult result{.status = TransmitStatus::kNoAcknowledgement,
                            .was_channel_busy = was_channel_busy};
      if (count % answer_period == 0) result.answered_at = Instant{};
      selector.record_result(&neighbor, result);
      mesh.run_for(100ms);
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

TEST_F(ChannelSelectorTest, ControlChannelFailsOnlyIfNoCollisionExplainsTheFailures) {
  record_control_unicasts(3);
  EXPECT_FALSE(selector.is_control_channel_failing());
  record_control_unicasts(1000, /*was_channel_busy=*/true);
  EXPECT_FALSE(selector.is_control_channel_failing());
  record_control_unicasts(1000);
  EXPECT_TRUE(selector.is_control_channel_failing());
}

TEST_F(ChannelSelectorTest, LinkWithAPoorSignalDoesNotMakeTheControlChannelFail) {
  neighbor.quality.set_signal(kGoodSnrDb - 1);
  record_control_unicasts(1000);
  EXPECT_FALSE(selector.is_control_channel_failing());
}

TEST_F(ChannelSelectorTest, LostLinkDoesNotMakeTheControlChannelFail) {
  neighbor.state = LinkState::kSilent;
  record_control_unicasts(1000);
  EXPECT_FALSE(selector.is_control_channel_failing());
}

TEST_F(ChannelSelectorTest, SeparateLossBurstsDoNotMakeTheControlChannelFail) {
  for (int burst_index = 0; burst_index < 3; ++burst_index) {
    for (int count = 0; count < 20; ++count) {
      selector.record_result(&neighbor, {.status = TransmitStatus::kNoAcknowledgement});
      EXPECT_FALSE(selector.is_control_channel_failing());
      mesh.run_for(10ms);
    }
    selector.record_result(&neighbor, {.answered_at = environment.get_time()});
    mesh.run_for(10s);
  }
}

TEST_F(ChannelSelectorTest, BeaconSearchesHaveABudgetInEachState) {
  const auto count_searches = [this] {
    int search_count = 0;
    for (int count = 0; count < 100; ++count) {
      TransmitRequest request;
      if (selector.try_request_beacon_search()) selector.choose_beacon_channel(request);
      if (request.strobe_duration > kMaxVisitInterval) ++search_count;
    }
    return search_count;
  };
  EXPECT_EQ(count_searches(), 10);
  selector.handle_state_change();
  EXPECT_EQ(count_searches(), 10);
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
