#include "radio/udp/attachment.h"

#include <gtest/gtest.h>

#include <set>

#include "radio/serial/clock_follower.h"
#include "radio/test_field.h"

namespace fieldmesh::radio {
namespace {

/// Node 0 is attached in virtual time, and its true clock is `node_clock`.
class AttachmentClockTest : public testing::Test {
 protected:
  void send_heartbeat(Duration delay) {
    field.run_for(kHeartbeatInterval);
    ++message.sequence;
    message.sent_at = node_clock.to_local_time(field.medium.get_time() - delay);
    if (!attachment) attachment.emplace(field.medium, 0, message);
    ASSERT_TRUE(attachment->apply_message(message));
    message.attachment_id = parse_medium_message(attachment->encode_reply()).value().attachment_id;
  }

  Duration measure_clock_error() {
    field.run_for(1ms);
    field.run_request(1, make_broadcast(1));
    return field.frames[0].at(0).received_at -
           node_clock.to_local_time(field.records[0].start_time);
  }

  TestField field{TestField::make_clique(2)};
  LocalClock node_clock{.boot_time = -1h};
  NodeMessage message{.needs_reply = true, .settings = ListenSettings{}};
  std::optional<Attachment> attachment;
};

TEST_F(AttachmentClockTest, JitterDoesNotMoveTheClock) {
  for (int index = 0; index < 100; ++index) send_heartbeat(100us + index % 5 * 20ms);
  EXPECT_LE(std::chrono::abs(measure_clock_error() + 100us), kMaxReceptionError);
}

TEST_F(AttachmentClockTest, DelayedFirstDatagramIsCorrectedByTheNext) {
  send_heartbeat(300ms);
  send_heartbeat(100us);
  EXPECT_LE(std::chrono::abs(measure_clock_error() + 100us), kMaxReceptionError);
}

TEST_F(AttachmentClockTest, FollowsASlowHostClock) {
  node_clock.drift_ppb = -kMaxDriftPpb;
  for (int index = 0; index < 1000; ++index) send_heartbeat(100us);
  EXPECT_LT(std::chrono::abs(measure_clock_error()), 3ms);
}

TEST_F(AttachmentClockTest, HostThatFollowsTheRadioCausesNoStep) {
  for (const std::int32_t drift_ppb : {-2 * kMaxDriftPpb, 2 * kMaxDriftPpb}) {
    attachment.reset();
    node_clock = {.boot_time = field.medium.get_time(), .drift_ppb = drift_ppb};
    ClockFollower follower;
    std::set<Duration> radio_offsets;
    for (int index = 0; index < 1000; ++index) {
      send_heartbeat(500us + index * 7 % 3 * 5ms);
      const Duration delay{parse_medium_message(attachment->encode_reply()).value().delay_us};
      radio_offsets.insert(message.sent_at.time_since_epoch() + delay - field.medium.get_time());
      node_clock.boot_time -= follower.record_delay(message.sent_at, delay);
    }
    EXPECT_EQ(radio_offsets.size(), 1U) << "drift_ppb " << drift_ppb;
  }
}

using AttachmentFrameTest = AttachmentClockTest;

TEST_F(AttachmentFrameTest, SendsTheWholeQueueWithoutWaitingForAConfirmation) {
  send_heartbeat(100us);
  send_heartbeat(100us);
  field.reads_frames = false;
  field.run_for(1ms);
  for (int count = 0; count < 6; ++count) field.run_request(1, make_broadcast(1));
  using Range = std::pair<std::uint64_t, std::size_t>;
  const auto send_frames = [&] {
    const MediumMessage reply = parse_medium_message(attachment->encode_reply()).value();
    return Range(reply.first_frame_index, reply.frames.size());
  };
  EXPECT_EQ(send_frames(), Range(0, 4));
  EXPECT_EQ(send_frames(), Range(2, 4));
  EXPECT_FALSE(attachment->has_unsent_frames());

  message.received_frame_count = 3;
  send_heartbeat(100us);
  EXPECT_TRUE(attachment->has_unconfirmed_frames());
  EXPECT_FALSE(attachment->has_unsent_frames());
  attachment->rewind_frames();
  EXPECT_TRUE(attachment->has_unsent_frames());
  EXPECT_EQ(send_frames(), Range(3, 3));
}

}  // namespace
}  // namespace fieldmesh::radio
