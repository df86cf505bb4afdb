#include "support/transport/testbed.h"

namespace fieldmesh::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using SecurityTest = SessionTest;

bool can_deliver_reading(Testbed& testbed) {
  testbed.controller.send_messages(1);
  testbed.run_for(1min);
  return !testbed.pump.read_numbers().empty();
}

TEST(AuthenticationTest, CertificateWithoutItsPrivateKeyIsRefused) {
  for (const bool is_pump : {false, true}) {
    Testbed testbed;
    (is_pump ? testbed.pump.identity : testbed.controller.identity).private_key[5] ^= 1U;
    EXPECT_FALSE(can_deliver_reading(testbed));
    EXPECT_THAT(testbed.pump.transport->list_controllers(), IsEmpty());
  }
}

TEST(AuthenticationTest, InvalidSignatureIsRefused) {
  for (const bool is_pump : {false, true}) {
    Testbed testbed;
    (is_pump ? testbed.pump.identity : testbed.controller.identity).certificate.signature[0] ^= 1U;
    EXPECT_FALSE(can_deliver_reading(testbed));
  }
}

TEST(AuthenticationTest, CertificateOfAnotherIdOrRoleIsRefused) {
  struct Case {
    bool is_pump;
    NodeId id;
    Role role;
  };
  for (const Case& test_case :
       {Case{true, NodeId{9}, Role::kPump}, Case{true, kPumpId, Role::kController},
        Case{false, NodeId{9}, Role::kController}, Case{false, kControllerId, Role::kPump}}) {
    Testbed testbed;
    (test_case.is_pump ? testbed.pump.identity : testbed.controller.identity) =
        testbed.environment.authority.issue_identity(testbed.environment, test_case.id,
                                                     test_case.role, kPumpId);
    EXPECT_FALSE(can_deliver_reading(testbed));
  }
}

TEST(TamperingTest, TruncatedAndCorruptedCopiesChangeNothing) {
  Testbed testbed;
  testbed.run_for(10s);
  testbed.pump.restart_node();  // Adds a stream request to the exchange.
  testbed.controller.send_messages(2);
  testbed.pump.send_messages(2);
  for (int step = 0; step < 200; ++step) {
    const std::size_t first_index = testbed.path.history.size();
    testbed.run_for(10ms);
    for (std::size_t index = first_index; index < testbed.path.history.size(); ++index) {
      const Datagram original = testbed.path.history[index];
      for (std::size_t offset = 0; offset < original.bytes.size(); ++offset) {
        Datagram copy = original;
        copy.bytes[offset] ^= 1U;
        testbed.deliver_datagram(copy);
        copy.bytes.resize(offset);
        testbed.deliver_datagram(copy);
      }
    }
  }
  testbed.run_for(1min);
  EXPECT_EQ(testbed.pump.read_numbers(), make_numbers(0, 2));
  EXPECT_EQ(testbed.controller.read_numbers(), make_numbers(0, 2));
}

TEST_F(SecurityTest, RejectMustQuoteARecentSegment) {
  for (std::uint16_t counter = 0; counter < 100; ++counter) {
    controller.transport->handle_segment(kPumpId, encode_reject({counter}));
  }
  run_for(30s);
  EXPECT_THAT(path.history, IsEmpty());
}

TEST_F(SecurityTest, RelayThatRejectsEverySegmentCausesBoundedHandshakes) {
  path.settings.drop_filter = [&](const Datagram& datagram) {
    if (datagram.is_receipt || !parse_up_header(datagram.bytes)) return false;
    path.send_datagram({kPumpId, kControllerId, false, encode_reject(make_reject(datagram.bytes))});
    return true;
  };
  controller.send_messages(1);
  run_for(10min);
  EXPECT_GT(path.count_segments(SegmentType::kHello), 1);
  EXPECT_LE(path.count_segments(SegmentType::kHello), 25);
}

TEST_F(SecurityTest, ReplayOfAllTrafficToARolledBackPumpKeepsTheOrder) {
  const Disk snapshot = pump.disk;
  for (int boot = 0; boot < 3; ++boot) {
    controller.send_messages(5);
    pump.send_messages(5);
    run_for(10s);
    controller.restart_node();
  }
  run_for(10s);
  pump.restart_node(snapshot);
  std::vector<Datagram> recording = path.history;
  for (int round = 0; round < 3; ++round) {
    std::shuffle(recording.begin(), recording.end(), environment.random);
    for (const Datagram& datagram : recording) deliver_datagram(datagram);
    run_for(40s);
  }
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 15));
  EXPECT_EQ(controller.read_numbers(), make_numbers(0, 15));
}

TEST_F(SecurityTest, PumpIgnoresARevokedControllerEvenAfterARestart) {
  pump.send_messages(1);
  pump.apply_order(environment.authority.sign_revocation({&kControllerId, 1}).value());
  for (int boot = 0; boot < 2; ++boot) {
    controller.send_messages(1);
    run_for(1min);
    EXPECT_EQ(pump.send_message().error(), SendError::kDestinationRevoked);
    pump.restart_node();
    controller.restart_node();
  }
  EXPECT_THAT(pump.failed, ElementsAre(0));
  EXPECT_THAT(pump.read_numbers(), IsEmpty());
  EXPECT_THAT(path.history, testing::Each(testing::Field(&Datagram::origin, kControllerId)));
}

TEST_F(SecurityTest, ControllerIgnoresARevokedPumpEvenAfterARestart) {
  controller.send_messages(1);
  controller.apply_order(environment.authority.sign_revocation({&kPumpId, 1}).value());
  for (int boot = 0; boot < 2; ++boot) {
    pump.send_messages(1);
    run_for(1min);
    controller.send_messages(1);
    controller.restart_node();
  }
  EXPECT_EQ(controller.transport->get_queued_count(), 3U);
  EXPECT_THAT(controller.read_numbers(), IsEmpty());
  EXPECT_THAT(path.history, testing::Each(testing::Field(&Datagram::origin, kPumpId)));
}

TEST_F(SecurityTest, RevokedSenderRefusesMessages) {
  revoke_node(kControllerId);
  EXPECT_EQ(controller.send_message().error(), SendError::kSenderRevoked);
}

TEST_F(SecurityTest, RestartedControllerSendsNoPayloadWhileEitherEndIsBehind) {
  for (const bool is_pump_ahead : {true, false}) {
    const SignedOrder order = environment.authority.sign_rotation().value();
    is_pump_ahead ? pump.apply_order(order) : controller.apply_order(order);
    controller.restart_node();
    path.history.clear();
    controller.send_messages(1);
    run_for(2min);
    EXPECT_EQ(path.count_segments(SegmentType::kUpApplication), 0);
    is_pump_ahead ? controller.apply_order(order) : pump.apply_order(order);
    run_for(1min);
    EXPECT_EQ(controller.transport->get_queued_count(), 0);
  }
}

TEST_F(SecurityTest, PumpLearnsOfTheAdoptionFromOrdinaryTraffic) {
  const SignedOrder order = environment.authority.sign_rotation().value();
  pump.apply_order(order);
  controller.send_messages(1);
  run_for(2s);
  EXPECT_THAT(controller.acknowledged, SizeIs(1));
  EXPECT_FALSE(pump.transport->list_controllers().at(0).has_current_key);
  EXPECT_EQ(pump.transport->list_controllers().at(0).epoch, Epoch{0});

  path.settings.drop_filter = [](const Datagram& datagram) {
    return datagram.has_type(SegmentType::kStateConfirmations) ||
           datagram.has_type(SegmentType::kPingReply);
  };
  controller.apply_order(order);
  controller.send_messages(1);
  run_for(2s);
  EXPECT_TRUE(pump.transport->list_controllers().at(0).has_current_key);
  EXPECT_EQ(pump.transport->list_controllers().at(0).epoch, Epoch{1});
  EXPECT_EQ(path.count_segments(SegmentType::kStateConfirmations), 1U);
  EXPECT_EQ(path.count_segments(SegmentType::kPingReply), 2U);
  EXPECT_THAT(path.history, SizeIs(9));  // Those three, the pings, and the readings with receipts.
}

TEST_F(SecurityTest, ReadingSealedUnderAStateThatThePumpSkipsIsSentAgainAtOnce) {
  const SignedOrder first = environment.authority.sign_revocation(std::array{NodeId{7}}).value();
  const SignedOrder second = environment.authority.sign_revocation(std::array{NodeId{8}}).value();
  pump.apply_order(second);
  pump.apply_order(first);
  controller.apply_order(first);
  controller.send_messages(3);
  run_for(100ms);
  ASSERT_THAT(pump.read_numbers(), IsEmpty());
  controller.apply_order(second);
  run_for(100ms);
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 3));
}

TEST_F(SecurityTest, DifferentStateOfTheSameEpochIsNotReportedAsCurrent) {
  const std::array ids{NodeId{7}, NodeId{8}};
  pump.apply_order(environment.authority.sign_revocation({&ids[0], 1}).value());
  controller.apply_order(environment.authority.sign_revocation({&ids[1], 1}).value());
  run_for(5min);
  EXPECT_FALSE(pump.transport->list_controllers().at(0).has_current_key);
}

}  // namespace
}  // namespace fieldmesh::test
