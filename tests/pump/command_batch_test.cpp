#include "support/transport/valve_fixture.h"

namespace fieldmesh::test {
namespace {

using testing::ElementsAre;

class CommandBatchTest : public SessionTest {
 protected:
  MessageId stage_message(MessageNumber number) {
    const MessageId id = pump.transport->stage_message(kControllerId, make_payload(number)).value();
    pump.transport->get_staged_commands().await_commit(
        [this](bool is_stored) { outcomes.push_back(is_stored); });
    return id;
  }

  std::vector<bool> outcomes;
};

TEST_F(CommandBatchTest, StagedCommandsAreConfirmedTogetherOnceDurable) {
  for (MessageNumber number = 0; number < 3; ++number) stage_message(number);
  EXPECT_TRUE(outcomes.empty());
  EXPECT_TRUE(pump.disk.pump_store.load_queued_commands().empty());
  pump.run_timers();
  EXPECT_THAT(outcomes, ElementsAre(true, true, true));
  pump.restart_node();
  run_for(10s);
  EXPECT_EQ(controller.read_numbers(), make_numbers(0, 3));
}

TEST_F(CommandBatchTest, FailedBatchIsNeverTransmittedAndItsIdsAreNotReused) {
  pump.disk.pump_store.set_disk_full(true);
  const MessageId failed_id = stage_message(0);
  stage_message(1);
  run_for(1s);
  pump.disk.pump_store.set_disk_full(false);
  EXPECT_NE(stage_message(2).stream, failed_id.stream);
  run_for(10s);
  EXPECT_THAT(outcomes, ElementsAre(false, false, true));
  EXPECT_THAT(controller.read_numbers(), ElementsAre(2));
}

TEST_F(CommandBatchTest, StagedCommandsCountAgainstTheQueueLimit) {
  for (MessageNumber number = 0; number < kMaxQueuedCommandsPerController; ++number)
    stage_message(number);
  EXPECT_EQ(pump.send_message(), tl::unexpected(SendError::kOutboxFull));
}

TEST_F(CommandBatchTest, StagedCommandOfARevokedControllerFails) {
  const MessageId id = stage_message(0);
  revoke_node(kControllerId);
  run_for(10s);
  EXPECT_EQ(pump.transport->get_message_state(kControllerId, id), MessageState::kFailed);
  EXPECT_EQ(path.count_segments(SegmentType::kDownApplication), 0U);
}

TEST_F(CommandBatchTest, CloseSupersedesAnOpenOfTheSameBatch) {
  ASSERT_TRUE(pump.transport->stage_valve_command(kControllerId, {ValveAction::kOpen, 60s, 60s}));
  ASSERT_TRUE(pump.transport->stage_valve_command(kControllerId, kCloseCommand));
  run_for(10s);
  EXPECT_EQ(controller.valve_open_count, 0U);
  EXPECT_EQ(pump.transport->get_queued_count(), 0U);
}

TEST_F(ValveTest, ClosesForDeadControllersLeaveRoomForAnOpen) {
  for (std::uint32_t index = 0; index < kMaxQueuedCommandCount; ++index)
    ASSERT_TRUE(pump.transport->send_valve_command(NodeId{100 + index % 128}, kCloseCommand));
  ASSERT_TRUE(pump.transport->send_valve_command(kControllerId, {ValveAction::kOpen, 1h, 1h}));
  run_for(1s);
  EXPECT_TRUE(controller.is_valve_open);
}

TEST_F(ValveTest, FullQueueTakesTheFirstCloseOfAnUnheardController) {
  for (std::size_t index = 0; index < kMaxQueuedCommandCount; ++index) {
    const NodeId destination{static_cast<std::uint32_t>(100 + index / 1024)};
    ASSERT_TRUE(pump.transport->send_message(destination, {}));
  }
  constexpr NodeId kUnheardId{99};
  ASSERT_FALSE(pump.transport->send_message(kUnheardId, {}));
  EXPECT_TRUE(pump.transport->send_valve_command(kUnheardId, kCloseCommand));
  EXPECT_FALSE(pump.transport->send_valve_command(kUnheardId, kCloseCommand));
}

}  // namespace
}  // namespace fieldmesh::test
