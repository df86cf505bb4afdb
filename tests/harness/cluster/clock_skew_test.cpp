#include "harness/cluster/distributed/clock_skew.h"

#include <gtest/gtest.h>

#include "core/wire/codec.h"

namespace fieldmesh::cluster {
namespace {

constexpr ScenarioTime kRevokeTime = 20s;
constexpr ScenarioTime kRotateTime = 30s;
constexpr NodeId kThief{101};

class OrderSkewTest : public testing::Test {
 protected:
  OrderSkewTest() : steps_(2) {
    steps_[0].time = kRevokeTime;
    steps_[0].order.ids = {kThief};
    steps_[1].time = kRotateTime;
    steps_[1].order.rotation_count = 1;
  }

  ScenarioTime get_corrected_time(ScenarioTime time, client::EventDetail detail) const {
    Observation observation{time, 0, client::Event{.detail = std::move(detail)}};
    const Duration correction = correct_order_skew(steps_, {&observation, 1});
    EXPECT_EQ(correction, observation.time - time);
    return observation.time;
  }

  std::deque<harness::Step> steps_;
};

TEST_F(OrderSkewTest, EventWithinBoundMovesToItsStep) {
  EXPECT_EQ(get_corrected_time(kRevokeTime - 11ms, client::RevocationEvent{{kThief}}), kRevokeTime);
  EXPECT_EQ(get_corrected_time(kRotateTime - kMaxClockSkew, client::EpochEvent{Epoch{2}}),
            kRotateTime);
}

TEST_F(OrderSkewTest, EventBeyondBoundKeepsItsTime) {
  constexpr ScenarioTime kTime = kRevokeTime - kMaxClockSkew - 1us;
  EXPECT_EQ(get_corrected_time(kTime, client::RevocationEvent{{kThief}}), kTime);
  EXPECT_EQ(get_corrected_time(kTime, client::EpochEvent{Epoch{1}}), kTime);
}

TEST_F(OrderSkewTest, EventThatNextStepDoesNotSupportKeepsItsTime) {
  constexpr ScenarioTime kTime = kRevokeTime - 11ms;
  EXPECT_EQ(get_corrected_time(kTime, client::RevocationEvent{{kThief, NodeId{7}}}), kTime);
  EXPECT_EQ(get_corrected_time(kTime, client::EpochEvent{Epoch{2}}), kTime);
}

TEST_F(OrderSkewTest, EventThatNeedsNoLaterOrderKeepsItsTime) {
  EXPECT_EQ(get_corrected_time(kRevokeTime - 11ms, client::EpochEvent{}), kRevokeTime - 11ms);
  EXPECT_EQ(get_corrected_time(kRotateTime - 11ms, client::EpochEvent{Epoch{1}}),
            kRotateTime - 11ms);
}

TEST_F(OrderSkewTest, SendAfterRevocationStaysAfterIt) {
  std::vector<Observation> observations{
      {kRevokeTime - 12ms, 0, SendRequest{}},
      {kRevokeTime - 10ms, 0, SendRequest{}},
      {kRevokeTime - 10ms, 1, SendRequest{}},
      {kRevokeTime - 11ms, 0, client::Event{.detail = client::RevocationEvent{{kThief}}}}};
  EXPECT_EQ(correct_order_skew(steps_, observations), 11ms);
  EXPECT_EQ(observations[0].time, kRevokeTime - 12ms);
  EXPECT_GT(observations[1].time, observations[3].time);
  EXPECT_EQ(observations[2].time, kRevokeTime - 10ms);
}

constexpr ScenarioTime kDeliveryTime = 10s;

/// Returns the corrected time of the send of a message that is delivered at kDeliveryTime.
ScenarioTime get_corrected_send_time(ScenarioTime send_time) {
  constexpr harness::MessageNumber kNumber = 7;
  InboxRead read;
  Writer(read.item.message.payload).write_u32(kNumber);
  std::vector<Observation> observations{{send_time, 1, SendRequest{{.number = kNumber}}},
                                        {kDeliveryTime, 0, read}};
  const Duration correction = correct_send_skew(observations);
  EXPECT_EQ(correction, send_time - observations[0].time);
  EXPECT_EQ(observations[1].time, kDeliveryTime);
  return observations[0].time;
}

TEST(SendSkewTest, SendWithinBoundMovesToItsDelivery) {
  EXPECT_EQ(get_corrected_send_time(kDeliveryTime + 1us), kDeliveryTime);
  EXPECT_EQ(get_corrected_send_time(kDeliveryTime + kMaxClockSkew), kDeliveryTime);
}

TEST(SendSkewTest, CorrectedSendOvertakesNoEarlierSendOfItsNode) {
  InboxRead read;
  Writer(read.item.message.payload).write_u32(7);
  std::vector<Observation> observations{{kDeliveryTime + 5ms, 1, SendRequest{{.number = 5}}},
                                        {kDeliveryTime + 5ms, 2, SendRequest{{.number = 6}}},
                                        {kDeliveryTime + 11ms, 1, SendRequest{{.number = 7}}},
                                        {kDeliveryTime, 0, read}};
  EXPECT_EQ(correct_send_skew(observations), 11ms);
  EXPECT_EQ(observations[0].time, kDeliveryTime);
  EXPECT_EQ(observations[1].time, kDeliveryTime + 5ms);
}

TEST(SendSkewTest, SendBeyondBoundKeepsItsTime) {
  constexpr ScenarioTime kTime = kDeliveryTime + kMaxClockSkew + 1us;
  EXPECT_EQ(get_corrected_send_time(kTime), kTime);
}

TEST(SendSkewTest, SendBeforeItsDeliveryKeepsItsTime) {
  EXPECT_EQ(get_corrected_send_time(kDeliveryTime - 1us), kDeliveryTime - 1us);
}

}  // namespace
}  // namespace fieldmesh::cluster
