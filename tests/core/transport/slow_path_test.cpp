// Paths whose round trips take tens of seconds, where each needless crossing makes messages late.
#include "support/transport/testbed.h"

namespace fieldmesh::test {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class SlowPathTest : public SessionTest {
 protected:
  /// Reports a route of 200 hops at 250 kbit/s to the pump. The controller's estimate is 20 s.
  SlowPathTest() {
    path.settings.route_cost = 200;
    path.settings.uplink.cost = 200 * LinkReport::kUnitCost;
    path.settings.frame_time = 8ms;
    controller.restart_node();
    run_for(1min);
    path.history.clear();
  }

  /// Lets `count` other controllers complete handshakes, whose replies are answered after 30 s.
  void complete_slow_handshakes(std::uint32_t count) {
    std::vector<std::pair<NodeId, Segment>> answers;
    for (std::uint32_t index = 0; index < count; ++index) {
      const NodeId id{100 + index};
      const Identity identity =
          environment.authority.issue_identity(environment, id, Role::kController, kPumpId);
      SessionInitiator initiator(environment.crypto, environment, identity);
      path.silent_ids.insert(id);
      pump.transport->handle_segment(id, initiator.make_hello({}));
      pump.transport->run_timers();
      const SessionKeys keys =
          initiator.open_reply(path.history.back().bytes, kPumpId).value().keys;
      const StateDigest& digest = pump.revocations->get_state().digest;
      const UpHeader header{.type = SegmentType::kUpControl, .counter = 1, .state_hint = digest[0]};
      answers.emplace_back(id, seal_up_segment(environment.crypto, keys, header, {digest}, {}));
    }
    run_for(30s);
    for (const auto& [id, segment] : answers) pump.transport->handle_segment(id, segment);
    path.history.clear();
  }
  void restart_with_reading() {
    path.settings.latency = 15s;
    controller.restart_node();
    controller.send_messages(1);
  }
  void drop_type(SegmentType type) {
    path.settings.drop_filter = [type](const Datagram& datagram) {
      return datagram.has_type(type);
    };
  }
};

TEST_F(SlowPathTest, ReadingFollowsThePageAtOnceWhileOtherHandshakesAreSlowToo) {
  complete_slow_handshakes(8);
  const WallTime sent_at = environment.get_wall_time();
  restart_with_reading();
  run_for(3 * 15s + 3s);
  ASSERT_THAT(pump.read_messages(), SizeIs(1));
  const InboxMessage message = pump.read_messages()[0];
  EXPECT_GE(message.sent_error, to_wall_time(message.sent_at).value() - sent_at);
}

TEST_F(SlowPathTest, FewSlowHandshakesAreNoEvidenceOfCongestion) {
  complete_slow_handshakes(7);
  restart_with_reading();
  run_for(3 * 15s + 3s);
  EXPECT_THAT(pump.read_messages(), IsEmpty());
}

TEST_F(SlowPathTest, CongestedPumpRepeatsAReplyOnlyAfterARoundTrip) {
  complete_slow_handshakes(8);
  drop_type(SegmentType::kHelloReply);
  controller.restart_node();
  controller.send_messages(1);
  run_for(1s);
  const Datagram hello = path.history.at(0);
  run_for(10s);
  deliver_datagram(hello);
  run_for(1s);
  EXPECT_EQ(path.count_segments(SegmentType::kHelloReply), 1U);
  path.settings.drop_filter = nullptr;
  run_for(1min);
  EXPECT_THAT(pump.read_numbers(), SizeIs(1));
}

TEST_F(SlowPathTest, CongestedPumpRepeatsNoCommandInTransit) {
  complete_slow_handshakes(8);
  path.settings.latency = 14s;
  pump.send_messages(1);
  run_for(1min);
  EXPECT_THAT(pump.acknowledged, SizeIs(1));
  EXPECT_EQ(path.count_segments(SegmentType::kDownApplication), 1U);
}

TEST_F(SlowPathTest, FirstPageIsNotRepeatedBeforeTheRoundTripOfTheHandshake) {
  restart_with_reading();
  path.settings.latency = 17s;  // The hello is repeated shortly before the reply arrives.
  run_for(4 * 17s - 3s);
  ASSERT_EQ(path.count_segments(SegmentType::kHello), 2U);
  EXPECT_EQ(path.count_segments(SegmentType::kUpControl), 1U);
}

TEST_F(SlowPathTest, RestartedPumpRepeatsNoValveQueryInTransit) {
  path.settings.latency = 15s;
  pump.restart_node();
  run_for(3min);
  EXPECT_EQ(path.count_segments(SegmentType::kDownValve), 1U);
}

TEST_F(SlowPathTest, TimeoutRepeatsTheMessageInsteadOfProbing) {
  drop_type(SegmentType::kUpApplication);
  controller.send_messages(1);
  run_for(1min);
  EXPECT_GE(path.count_segments(SegmentType::kUpApplication), 3U);
  EXPECT_EQ(path.count_segments(SegmentType::kProbe), 0U);
}

TEST_F(SlowPathTest, AnswerProvesALossSoonAfterTheQueuesHaveDrained) {
  const TransportContext context = controller.make_context();
  SendWindow window{context};
  window.record_round_trip(50s);
  window.record_send();
  environment.now += 45s;
  EXPECT_FALSE(window.is_loss_proven(30s));
  EXPECT_TRUE(window.is_loss_proven(10s));
}

TEST_F(SlowPathTest, AnswerToALaterSegmentRepeatsALostPage) {
  drop_type(SegmentType::kUpControl);
  controller.restart_node();
  controller.send_messages(1);
  run_for(10s);
  path.settings.drop_filter = nullptr;
  path.settings.is_congested = true;
  controller.transport->set_battery_percent(50);
  run_for(2s);
  EXPECT_THAT(pump.read_numbers(), SizeIs(1));
}

TEST_F(SlowPathTest, MessageThatOvertakesThePageOfANewSessionIsKept) {
  controller.send_messages(1);
  run_for(10s);
  // The reject of this message ends the session, although the pump keeps its position.
  drop_type(SegmentType::kUpApplication);
  controller.send_messages(1);
  run_for(100ms);
  controller.transport->handle_segment(kPumpId,
                                       encode_reject(make_reject(path.history.back().bytes)));
  path.settings.drop_filter = [](const Datagram& datagram) {
    return drop_upward(datagram) && !datagram.has_type(SegmentType::kHello);
  };
  path.history.clear();
  while (path.count_segments(SegmentType::kUpApplication) == 0) run_for(10ms);
  const std::vector<Datagram> segments(path.history.rbegin(), path.history.rbegin() + 2);
  ASSERT_TRUE(segments[1].has_type(SegmentType::kUpControl));
  for (const Datagram& datagram : segments) deliver_datagram(datagram);
  run_for(1s);
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 2));
}

TEST_F(SlowPathTest, WaitingPumpChallengesFewDistantControllers) {
  drop_type(SegmentType::kReject);
  controller.send_messages(1);
  const std::size_t index = path.history.size();
  run_for(1s);
  const Datagram reading = path.history.at(index);
  pump.transport->get_quarantine().start_quarantine(/*is_restored=*/false, {});
  for (int count = 0; count < 40; ++count) {
    deliver_datagram(reading);
    run_for(25ms);
  }
  EXPECT_GE(path.count_segments(SegmentType::kReject), Quarantine::kWitnessQuorum);
  EXPECT_LE(path.count_segments(SegmentType::kReject), Quarantine::kWitnessQuorum + 1);
}

}  // namespace
}  // namespace fieldmesh::test
