// Requests that are retried with their id at a pump that does not know it.
#include "support/transport/valve_fixture.h"

namespace fieldmesh::test {
namespace {

using testing::ElementsAre;

struct RequestRetryTest : ValveTest {
  static constexpr NodeId kNewPumpId{9};

  /// The request id is `number` in decimal.
  static MessageId send_request(TestNode<PumpTransport>& sender, MessageNumber number) {
    return sender.transport
        ->send_message(kControllerId, make_payload(number), std::to_string(number))
        .value();
  }
  static MessageState get_state(const TestNode<PumpTransport>& sender, MessageId id) {
    return sender.transport->get_message_state(kControllerId, id);
  }
  MessageId send_close(std::string_view request_id) {
    return pump.transport->send_valve_command(kControllerId, kCloseCommand, request_id).value();
  }
  /// Uses the same request ids in each call.
  std::vector<MessageId> send_numbered_closes() {
    std::vector<MessageId> ids(20);
    for (std::size_t index = 0; index < ids.size(); ++index)
      ids[index] = send_close(std::to_string(index));
    return ids;
  }
  /// Leaves the valve open under a pump disk that lacks the close "a".
  void open_after_forgotten_close() {
    send_close("a");
    run_for(10s);
    controller.restart_node();
    erase_pump_disk();
    open_valve(1h);
    run_for(10s);
    ASSERT_TRUE(controller.is_valve_open);
  }
  void fill_inbox() {
    controller.reads_inbox = false;
    pump.send_messages(200);
    run_for(2min);
  }
  /// The closes "0", "1" and so on run behind a full inbox. Leaves the valve open.
  void apply_closes_and_erase_pump_disk(int close_count) {
    fill_inbox();
    for (int index = 0; index < close_count; ++index) {
      const MessageId id = send_close(std::to_string(index));
      run_for(1min);
      ASSERT_EQ(get_status(id).state, ValveCommandState::kApplied);
    }
    controller.restart_node();
    erase_pump_disk();
    controller.reads_inbox = true;
    open_valve(1h);
    run_for(30s);
    ASSERT_TRUE(controller.is_valve_open);
  }
  void erase_pump_disk() {
    pump.restart_node(Disk{});
    run_for(2min);
  }
};

TEST_F(RequestRetryTest, MessageIsStoredOnceAcrossALostPumpDiskAndAControllerRestart) {
  for (MessageNumber number = 0; number < 100; ++number) send_request(pump, number);
  run_for(1min);
  controller.restart_node();
  erase_pump_disk();
  const MessageId retry_id = send_request(pump, 0);
  send_request(pump, 100);
  send_request(pump, 99);
  run_for(1min);
  EXPECT_EQ(get_state(pump, retry_id), MessageState::kAcknowledged);
  EXPECT_EQ(pump.transport->get_queued_count(), 0U);
  EXPECT_EQ(controller.read_numbers(), make_numbers(0, 101));
}

// A limit: a retry with such an id looks like the first request of another client.
TEST_F(RequestRetryTest, IdsThatAnotherPumpHasUsedDropNoMessageAndNoClose) {
  TestNode<PumpTransport>& new_pump = second_pump.emplace(environment, kNewPumpId);
  send_request(pump, 0);
  send_close("a");
  run_for(10s);
  const SignedOrder order =
      environment.authority.sign_assignments({{kPumpId, kNewPumpId}}, {}).value();
  for (auto* node : list_pumps()) node->apply_order(order);
  controller.apply_order(order);
  send_request(new_pump, 0);
  ASSERT_TRUE(new_pump.transport->send_valve_command(kControllerId, {ValveAction::kOpen, 1h, 1h}));
  run_for(2min);
  EXPECT_THAT(controller.read_numbers(), ElementsAre(0, 0));
  ASSERT_TRUE(controller.is_valve_open);
  ASSERT_TRUE(new_pump.transport->send_valve_command(kControllerId, kCloseCommand, "a"));
  run_for(10s);
  EXPECT_FALSE(controller.is_valve_open);
}

TEST_F(RequestRetryTest, IdThatStartsWithAUuidIsKnownAtEveryPump) {
  const std::string request_id = "0b9f3c1e-52A7-4d08-9c6e-7a1d44e0f2b3/7";
  TestNode<PumpTransport>& new_pump = second_pump.emplace(environment, kNewPumpId);
  ASSERT_TRUE(pump.transport->send_message(kControllerId, make_payload(0), request_id));
  send_close(request_id);
  run_for(10s);
  const SignedOrder order =
      environment.authority.sign_assignments({{kPumpId, kNewPumpId}}, {}).value();
  for (auto* node : list_pumps()) node->apply_order(order);
  controller.apply_order(order);
  const MessageId retry_id =
      new_pump.transport->send_message(kControllerId, make_payload(0), request_id).value();
  ASSERT_TRUE(new_pump.transport->send_valve_command(kControllerId, {ValveAction::kOpen, 1h, 1h}));
  run_for(2min);
  ASSERT_TRUE(new_pump.transport->send_valve_command(kControllerId, kCloseCommand, request_id));
  run_for(10s);
  EXPECT_TRUE(controller.is_valve_open);
  ASSERT_EQ(get_state(new_pump, retry_id), MessageState::kAcknowledged);
  EXPECT_THAT(controller.read_numbers(), ElementsAre(0));
}

TEST_F(RequestRetryTest, MessagesThatDifferInTheirIdOrPayloadAreAllStored) {
  send_request(pump, 0);
  run_for(10s);
  erase_pump_disk();
  ASSERT_TRUE(pump.transport->send_message(kControllerId, make_payload(1), "0"));
  ASSERT_TRUE(pump.transport->send_message(kControllerId, make_payload(0), "another id"));
  ASSERT_TRUE(pump.transport->send_message(kControllerId, make_payload(0)));
  run_for(1min);
  EXPECT_THAT(controller.read_numbers(), ElementsAre(0, 1, 0, 0));
}

TEST_F(RequestRetryTest, MessageThatOvertakesItsTagIsEarly) {
  path.settings.drop_filter = drop_downward;
  send_request(pump, 0);
  run_for(100ms);
  ASSERT_EQ(path.history.size(), 2U);
  const Datagram tag = path.history[0];
  const Datagram message = path.history[1];
  EXPECT_TRUE(controller.transport->is_segment_early(message.bytes));
  deliver_datagram(message);
  EXPECT_THAT(controller.read_numbers(), ElementsAre());
  EXPECT_FALSE(controller.transport->is_segment_early(tag.bytes));
  deliver_datagram(tag);
  EXPECT_FALSE(controller.transport->is_segment_early(message.bytes));
  deliver_datagram(message);
  EXPECT_THAT(controller.read_numbers(), ElementsAre(0));
  EXPECT_FALSE(controller.transport->is_segment_early(message.bytes));
}

TEST_F(RequestRetryTest, MessageIsSentThroughAQueueWithRoomForOneSegment) {
  path.settings.drop_filter = [this](const Datagram& datagram) {
    if (datagram.origin == kPumpId) path.settings.has_capacity = false;
    return false;
  };
  send_request(pump, 0);
  for (int step = 0; step < 100; ++step) {
    path.settings.has_capacity = true;
    run_for(100ms);
  }
  EXPECT_THAT(controller.read_numbers(), ElementsAre(0));
}

TEST_F(RequestRetryTest, InboxHoldsAsManyTaggedMessagesAsOthers) {
  controller.reads_inbox = false;
  for (MessageNumber number = 0; number < 200; ++number) send_request(pump, number);
  run_for(2min);
  EXPECT_EQ(controller.read_numbers(), make_numbers(0, 8 * 17));
}

// Each round retries every request so far, at a pump with an empty disk.
TEST_F(RequestRetryTest, MessagesAreStoredOnceDespiteLossAndFailingWrites) {
  constexpr MessageNumber kMessageCount = 60;
  path.settings.loss_probability = path.settings.duplicate_probability = 0.2;
  path.settings.jitter = 100ms;
  for (MessageNumber end = 1; end <= kMessageCount; ++end) {
    pump.restart_node(Disk{});
    for (MessageNumber number = 0; number < end; ++number) send_request(pump, number);
    run_for(Duration{environment.random() % Duration{5min}.count()});
    controller.disk.flash.inject_io_errors(environment.random() % 80, environment.random() % 4);
    run_for(20s);
    if (end % 3 == 0) controller.restart_node();
  }
  path.settings = {};
  run_for(10min);
  EXPECT_EQ(pump.transport->get_queued_count(), 0U);
  EXPECT_EQ(controller.read_numbers(), make_numbers(0, kMessageCount));
}

TEST_F(RequestRetryTest, CloseDoesNotEndALaterOpening) {
  open_after_forgotten_close();
  for (const bool needs_request : {false, true}) {
    if (needs_request) pump.restart_node();
    const MessageId retry_id = send_close("a");
    run_for(1min);
    EXPECT_EQ(get_status(retry_id).state, ValveCommandState::kDuplicate);
    EXPECT_TRUE(controller.is_valve_open);
    EXPECT_EQ(get_position(), ValvePosition::kOpen);
  }
}

TEST_F(RequestRetryTest, CloseWithTheIdOfAnOpenIsApplied) {
  open_valve(1h, 60s, "a");
  run_for(10s);
  erase_pump_disk();
  open_valve(1h);
  run_for(10s);
  const MessageId id = send_close("a");
  run_for(10s);
  EXPECT_EQ(get_status(id).state, ValveCommandState::kApplied);
  EXPECT_FALSE(controller.is_valve_open);
}

TEST_F(RequestRetryTest, DuplicateCloseDoesNotHideANewOneBehindAFullInbox) {
  open_after_forgotten_close();
  fill_inbox();
  send_close("b");
  send_close("a");
  run_for(1min);
  EXPECT_FALSE(controller.is_valve_open);
}

TEST_F(RequestRetryTest, SeveralRetriedClosesDoNotEndALaterOpening) {
  send_numbered_closes();
  open_after_forgotten_close();
  pump.restart_node();
  const std::vector<MessageId> retry_ids = send_numbered_closes();
  run_for(1min);
  EXPECT_TRUE(controller.is_valve_open);
  for (const MessageId id : retry_ids)
    EXPECT_EQ(get_status(id).state, ValveCommandState::kDuplicate);
}

TEST_F(RequestRetryTest, NewCloseIsAppliedInPlaceOfTheRetriesThatFollowIt) {
  send_numbered_closes();
  open_after_forgotten_close();
  fill_inbox();
  const MessageId new_id = send_close("b");
  const std::vector<MessageId> retry_ids = send_numbered_closes();
  run_for(5min);
  EXPECT_FALSE(controller.is_valve_open);
  EXPECT_EQ(get_status(new_id).state, ValveCommandState::kApplied);

  controller.reads_inbox = true;
  run_for(10min);
  for (const MessageId id : retry_ids)
    EXPECT_EQ(get_status(id).state, ValveCommandState::kDuplicate);
}

TEST_F(RequestRetryTest, DuplicateClosesDoNotHideANewOneWithoutAnUpwardPath) {
  send_numbered_closes();
  open_after_forgotten_close();
  pump.restart_node();
  path.settings.drop_filter = drop_upward;
  send_close("b");
  send_numbered_closes();
  run_for(1min);
  EXPECT_FALSE(controller.is_valve_open);
}

TEST_F(RequestRetryTest, CloseIsAppliedAfterAnUnansweredRequestHasMovedThePosition) {
  open_valve(1h);
  run_for(10s);
  pump.restart_node();
  path.settings.drop_filter = drop_upward;
  send_request(pump, 0);
  run_for(1s);
  ASSERT_TRUE(controller.is_valve_open);
  send_close("a");
  run_for(10s);
  EXPECT_FALSE(controller.is_valve_open);
}

TEST_F(RequestRetryTest, CloseThatRanBehindAFullInboxDoesNotRunAgain) {
  apply_closes_and_erase_pump_disk(20);
  for (const bool needs_request : {false, true}) {
    if (needs_request) pump.restart_node();
    const MessageId retry_id = send_close(needs_request ? "3" : "0");
    run_for(1min);
    EXPECT_EQ(get_status(retry_id).state, ValveCommandState::kDuplicate);
    EXPECT_TRUE(controller.is_valve_open);
  }
}

TEST_F(RequestRetryTest, AnyNumberOfQueuedClosesIsAppliedAfterARestartOfThePump) {
  for (int close_count = 1; close_count <= 20; ++close_count) {
    path.settings.is_reachable = false;
    std::vector<MessageId> ids(close_count);
    for (int index = 0; index < close_count; ++index)
      ids[index] = send_close(std::to_string(100 * close_count + index));
    pump.restart_node();
    path.settings.is_reachable = true;
    run_for(2min);
    for (const MessageId id : ids) EXPECT_EQ(get_status(id).state, ValveCommandState::kApplied);
  }
}

TEST_F(RequestRetryTest, DuplicateCloseDoesNotReplaceThatOfACancel) {
  open_after_forgotten_close();
  run_unconfirmed_open();
  send_close("a");
  ASSERT_TRUE(cancel_commands());
  path.settings = {};
  run_for(1min);
  EXPECT_FALSE(controller.is_valve_open);
}

TEST_F(RequestRetryTest, FullQueueThatEndsWithADuplicateCloseTakesANewOne) {
  open_after_forgotten_close();
  path.settings.is_reachable = false;
  while (pump.transport->get_queued_count() < kMaxQueuedCommandsPerController) send_close("a");
  send_close("b");
  EXPECT_EQ(pump.transport->send_valve_command(kControllerId, kCloseCommand).error(),
            SendError::kOutboxFull);
  path.settings.is_reachable = true;
  run_for(5min);
  EXPECT_FALSE(controller.is_valve_open);
}

TEST_F(RequestRetryTest, OpenRunsOnceAcrossPumpDisksAlthoughTheInboxHasEvictedIt) {
  open_valve(1s, 1min, "monday");
  for (int round = 0; round < 400; ++round) {
    run_for(3s);
    open_valve(1s, 1min, std::to_string(round));
  }
  run_for(5s);
  controller.restart_node();
  erase_pump_disk();
  run_for(10min);
  const MessageId retry_id = open_valve(1h, 5min, "monday");
  run_for(1min);
  EXPECT_EQ(get_status(retry_id).state, ValveCommandState::kDuplicate);
  EXPECT_FALSE(controller.is_valve_open);
}

// A limit: a bounded flash cannot tell a forgotten id from a new one. A version needs no flash.
TEST_F(RequestRetryTest, OpenWhoseIdBothLogsHaveEvictedRunsAgainOnlyWithoutAVersion) {
  const ValveCommand open{.action = ValveAction::kOpen,
                          .duration = 1s,
                          .expiry = 60s,
                          .if_version = get_valve_state().version};
  ASSERT_TRUE(pump.transport->send_valve_command(kControllerId, open, "old"));
  for (int round = 0; round < 400; ++round) {
    run_for(4s);
    open_valve(1s, 60s, std::to_string(round));
    controller.send_messages(4);
  }
  run_for(1min);
  for (int round = 0; round < 15; ++round) {
    controller.send_messages(100);
    run_for(1min);
  }
  controller.restart_node();
  erase_pump_disk();
  run_for(10min);
  const MessageId conditional_id =
      pump.transport->send_valve_command(kControllerId, open, "old").value();
  run_for(1min);
  EXPECT_EQ(get_status(conditional_id).outcome, ValveOutcome::kVersionConflict);
  const MessageId id = open_valve(1h, 60s, "old");
  run_for(1min);
  EXPECT_EQ(get_status(id).state, ValveCommandState::kApplied);
}

// A limit: after the loss, the retry of a cancel without an id equals a first request.
TEST_F(RequestRetryTest, CancelRetriedAfterALostPumpDiskWithdrawsALaterOpenUnlessItNamesOne) {
  path.settings.is_reachable = false;
  const MessageId first_id = open_valve(1h);
  ASSERT_TRUE(cancel_commands(first_id));
  erase_pump_disk();
  const MessageId id = open_valve(1h);
  ASSERT_TRUE(cancel_commands(first_id));
  EXPECT_EQ(get_status(id).state, ValveCommandState::kQueued);
  ASSERT_TRUE(cancel_commands());
  EXPECT_EQ(get_status(id).state, ValveCommandState::kCancelled);
  path.settings.is_reachable = true;
  run_for(2min);
  EXPECT_EQ(controller.valve_open_count, 0);
}

}  // namespace
}  // namespace fieldmesh::test
