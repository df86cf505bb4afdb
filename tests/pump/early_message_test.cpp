// Messages that follow a stream request without waiting for its answer.
#include "support/transport/testbed.h"

namespace fieldmesh::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class EarlyMessageTest : public SessionTest {
 protected:
  void run_until_request() {
    for (int step = 0; step < 1000 && path.count_segments(SegmentType::kUpControl) == 0; ++step) {
      run_for(10ms);
    }
  }
  /// Restarts the controller with `count` queued messages, and drops everything after its hello.
  /// Returns the request and the early messages.
  std::vector<Datagram> capture_first_segments(std::size_t count) {
    controller.restart_node();
    controller.send_messages(count);
    path.settings.drop_filter = [](const Datagram& datagram) {
      return drop_upward(datagram) && !datagram.has_type(SegmentType::kHello);
    };
    run_until_request();
    path.settings.drop_filter = nullptr;
    return {path.history.begin() + 2, path.history.end()};
  }
};

TEST_F(EarlyMessageTest, OnlyFourMessagesPrecedeTheAnswer) {
  const std::vector<Datagram> segments = capture_first_segments(10);
  EXPECT_TRUE(segments.at(0).has_type(SegmentType::kUpControl));
  EXPECT_EQ(path.count_segments(SegmentType::kUpApplication), 4U);
  run_for(10s);
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 10));
}

TEST_F(EarlyMessageTest, EachFurtherCommandStreamTakesOneRoundTrip) {
  constexpr MessageNumber kStreamCount = 6;
  path.settings.is_reachable = false;
  for (MessageNumber count = 0; count < kStreamCount; ++count) {
    pump.restart_node();
    pump.send_messages(1);
  }
  path.settings.is_reachable = true;
  // The first stream takes two, because a restarted pump does not know the controller's position.
  run_for((kStreamCount + 1) * 2 * path.settings.latency + kReachabilityPollInterval);
  EXPECT_EQ(controller.read_numbers(), make_numbers(0, kStreamCount));
}

TEST_F(EarlyMessageTest, WholeWindowOfCommandsFollowsAStreamRequestOnce) {
  path.settings.is_reachable = false;
  for (const MessageNumber count : {1, 20}) {
    pump.restart_node();
    pump.send_messages(count);
  }
  path.settings.is_reachable = true;
  run_for(3 * 2 * path.settings.latency + kReachabilityPollInterval);
  EXPECT_EQ(controller.read_numbers(), make_numbers(0, 21));
  run_for(10s);
  EXPECT_EQ(path.count_segments(SegmentType::kDownApplication), 21U);
}

TEST_F(EarlyMessageTest, MessagesThatOvertakeTheRequestAreNotSentAgain) {
  std::vector<Datagram> segments = capture_first_segments(4);
  std::reverse(segments.begin(), segments.end());
  for (const Datagram& datagram : segments) deliver_datagram(datagram);
  run_for(10s);
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 4));
  EXPECT_THAT(controller.acknowledged, ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(path.count_segments(SegmentType::kUpApplication), 4U);
  EXPECT_EQ(path.count_segments(SegmentType::kHello), 1U);
}

TEST_F(EarlyMessageTest, RepeatedReplyFromBeforeARotationAllowsEarlyMessages) {
  // A slow handshake gives this boot no clock origin, so only an earlier boot's message is early.
  controller.send_messages(1);
  controller.restart_node();
  path.settings.drop_filter = drop_downward;
  run_for(1s);
  ASSERT_EQ(path.count_segments(SegmentType::kHelloReply), 1U);
  revoke_node(NodeId{999});

  path.settings.drop_filter = [](const Datagram& datagram) {
    return datagram.has_type(SegmentType::kUpControl);
  };
  run_until_request();
  EXPECT_EQ(path.count_segments(SegmentType::kUpApplication), 1U);
}

TEST_F(EarlyMessageTest, HeldMessagesOfARevokedControllerAreNotStored) {
  const std::vector<Datagram> segments = capture_first_segments(1);
  deliver_datagram(segments.at(1));
  revoke_node(kControllerId);
  deliver_datagram(segments.at(0));
  run_for(10s);
  EXPECT_THAT(pump.read_numbers(), IsEmpty());
}

TEST_F(EarlyMessageTest, ReceiptDoesNotCompleteAMessageOfAnUnansweredRequest) {
  // The snapshot has message 0, which the pump stores, and the next two, which it does not get.
  path.settings.drop_filter = drop_downward;
  controller.send_messages(1);
  run_for(100ms);
  controller.send_messages(2);
  const Disk snapshot = controller.disk;
  path.settings.drop_filter = nullptr;
  controller.restart_node(Disk{});
  controller.send_messages(1);
  run_for(10s);

  // The first page completes message 0. The second opens an unordered range, and its early message
  // takes the controller's last capacity. Its answer is lost.
  controller.restart_node(snapshot);
  path.history.clear();
  path.settings.drop_filter = [this](const Datagram& datagram) {
    if (path.count_segments(SegmentType::kUpControl) < 2)
      return datagram.has_type(SegmentType::kUpApplication);
    if (datagram.has_type(SegmentType::kUpControl)) return false;
    path.settings.has_capacity = drop_downward(datagram);
    return datagram.has_type(SegmentType::kDownControl);
  };
  run_until_request();
  run_for(300ms);
  ASSERT_THAT(pump.read_numbers(MessageKind::kUnordered), ElementsAre(1));

  // A delayed copy of the early message 1 causes a receipt.
  deliver_datagram(*std::find_if(path.history.rbegin(), path.history.rend(), [](const auto& sent) {
    return sent.has_type(SegmentType::kUpApplication);
  }));
  run_for(100ms);
  path.settings.has_capacity = true;
  pump.transport->run_timers();
  path.settings.has_capacity = false;
  run_for(2s);
  ASSERT_TRUE(std::ranges::any_of(path.history, &Datagram::is_receipt));

  path.settings = {};
  run_for(10s);
  EXPECT_THAT(controller.unordered, ElementsAre(1, 2));
}

}  // namespace
}  // namespace fieldmesh::test
