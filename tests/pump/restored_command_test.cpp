// The commands that are queued in a pump's backup.
#include "support/transport/valve_fixture.h"

namespace fieldmesh::test {
namespace {

using testing::ElementsAre;

struct RestoredCommandTest : ValveTest {
  static constexpr NodeId kTemporaryPumpId{9};

  void assign_pumps(const AssignmentMap& table) {
    last_order = environment.authority.sign_assignments(table, {}).value();
    pump.apply_order(*last_order);
    controller.apply_order(*last_order);
    run_for(1s);
  }
  /// Returns a backup in which `queued_id` is a queued message. The path stays cut.
  Disk back_up_queued_message() {
    path.settings.is_reachable = false;
    queued_id = pump.send_message().value();
    return pump.disk;
  }
  /// Returns the store as an earlier release would have written it.
  static MemoryPumpStore drop_table_version(const Disk& backup) {
    MemoryPumpStore store;
    EXPECT_TRUE(store.commit_batch({.controllers = backup.pump_store.load_controllers(),
                                    .commands = backup.pump_store.load_queued_commands()}));
    return store;
  }
  void restore_pump(const Disk& backup) {
    pump.restart_node(backup);
    pump.transport->handle_restore();
    run_for(1s);
  }
  void reconnect_nodes() {
    if (last_order) pump.apply_order(*last_order);
    path.settings.is_reachable = true;
    run_for(3min);
  }
  Command get_command(MessageId id) const {
    return pump.disk.pump_store.find_command(kControllerId, id).value();
  }
  void expect_unknown_delivery(MessageId id) const {
    EXPECT_EQ(get_command(id).state, MessageState::kFailed);
    EXPECT_NE(get_command(id).valve_outcome, ValveOutcome::kRefused);
  }

  std::optional<SignedOrder> last_order;
  MessageId queued_id;
};

TEST_F(RestoredCommandTest, MessageThatHadFailedUnsentIsNotDelivered) {
  const Disk backup = back_up_queued_message();
  assign_pumps({{kPumpId, kTemporaryPumpId}});
  ASSERT_EQ(get_command(queued_id).valve_outcome, ValveOutcome::kRefused);
  assign_pumps({});
  restore_pump(backup);
  pump.restart_node();
  pump.send_messages(1);
  reconnect_nodes();
  EXPECT_THAT(controller.read_numbers(), ElementsAre(1));
  expect_unknown_delivery(queued_id);
}

TEST_F(RestoredCommandTest, MessageThatHadFailedUnsentIsNotDeliveredFromARestoredDatabase) {
  const Disk backup = back_up_queued_message();
  assign_pumps({{kControllerId, kTemporaryPumpId}});
  assign_pumps({});
  assign_pumps({{NodeId{50}, kTemporaryPumpId}});
  restore_pump({pump.disk.flash, backup.pump_store});
  reconnect_nodes();
  EXPECT_THAT(controller.read_numbers(), ElementsAre());
  expect_unknown_delivery(queued_id);
}

TEST_F(RestoredCommandTest, MessageSurvivesAnEarlierAssignmentAndTheAssignmentsOfOtherControllers) {
  assign_pumps({{kPumpId, kTemporaryPumpId}});
  assign_pumps({});
  run_for(3min);
  const Disk backup = back_up_queued_message();
  assign_pumps({{NodeId{50}, kTemporaryPumpId}});
  assign_pumps({});
  const std::vector<MemoryFlash> images{backup.flash, pump.disk.flash, MemoryFlash{}};
  const Disk controller_disk = controller.disk;
  for (const MemoryFlash& flash : images) {
    path.settings.is_reachable = false;
    controller.restart_node(controller_disk);
    restore_pump({flash, backup.pump_store});
    reconnect_nodes();
    EXPECT_THAT(controller.read_numbers(), ElementsAre(0));
    EXPECT_EQ(get_command(queued_id).state, MessageState::kAcknowledged);
  }
}

TEST_F(RestoredCommandTest, MessageSurvivesLaterRevocations) {
  assign_pumps({{kPumpId, kTemporaryPumpId}});
  assign_pumps({});
  const Disk backup = back_up_queued_message();
  for (std::uint32_t id = 100; id < 120; ++id) revoke_node(NodeId{id});
  restore_pump({pump.disk.flash, backup.pump_store});
  EXPECT_EQ(get_command(queued_id).state, MessageState::kQueued);
  reconnect_nodes();
  EXPECT_THAT(controller.read_numbers(), ElementsAre(0));
}

TEST_F(RestoredCommandTest, MessageSurvivesTheTablesThatThePumpSeesAfterTheRestore) {
  restore_pump(back_up_queued_message());
  for (int count = 0; count < 6; ++count) {
    assign_pumps({{NodeId{50}, kTemporaryPumpId}});
    assign_pumps({});
  }
  reconnect_nodes();
  EXPECT_THAT(controller.read_numbers(), ElementsAre(0));
}

TEST_F(RestoredCommandTest, FailedMessageIsNotDeliveredAfterItsAssignmentHasLeftTheHistory) {
  const Disk backup = back_up_queued_message();
  assign_pumps({{kPumpId, kTemporaryPumpId}});
  ASSERT_EQ(get_command(queued_id).valve_outcome, ValveOutcome::kRefused);
  for (int count = 0; count < 6; ++count) {
    assign_pumps({{NodeId{50}, kTemporaryPumpId}});
    assign_pumps({});
  }
  restore_pump(backup);
  reconnect_nodes();
  EXPECT_THAT(controller.read_numbers(), ElementsAre());
  expect_unknown_delivery(queued_id);
}

// A limit: the pump gets the same backup and the same table as in the test above.
TEST_F(RestoredCommandTest, OwedMessageFailsOpenlyIfTheHistoryCannotRuleOutAnAssignment) {
  const Disk backup = back_up_queued_message();
  assign_pumps({{NodeId{51}, kTemporaryPumpId}});
  for (int count = 0; count < 6; ++count) {
    assign_pumps({{NodeId{50}, kTemporaryPumpId}});
    assign_pumps({});
  }
  restore_pump(backup);
  reconnect_nodes();
  EXPECT_THAT(controller.read_numbers(), ElementsAre());
  expect_unknown_delivery(queued_id);
}

TEST_F(RestoredCommandTest, BackupWithoutATableVersionDeliversOnlyIfNoTableHasMovedTheController) {
  const MemoryPumpStore released_store = drop_table_version(back_up_queued_message());
  assign_pumps({{NodeId{50}, kTemporaryPumpId}});
  restore_pump({pump.disk.flash, released_store});
  EXPECT_EQ(get_command(queued_id).state, MessageState::kQueued);
  assign_pumps({{kPumpId, kTemporaryPumpId}});
  assign_pumps({});
  restore_pump({pump.disk.flash, released_store});
  reconnect_nodes();
  EXPECT_THAT(controller.read_numbers(), ElementsAre());
  expect_unknown_delivery(queued_id);
}

TEST_F(RestoredCommandTest, BackupWithoutATableVersionDeliversAfterAnAssignmentThatPrecedesIt) {
  assign_pumps({{kPumpId, kTemporaryPumpId}});
  assign_pumps({});
  run_for(3min);
  const Disk backup = back_up_queued_message();
  restore_pump({backup.flash, drop_table_version(backup)});
  revoke_node(NodeId{100});
  reconnect_nodes();
  EXPECT_THAT(controller.read_numbers(), ElementsAre(0));
}

// A limit: the backup is the same as that of a pump which still owes the close.
TEST_F(RestoredCommandTest, CloseThatWasCancelledAfterTheBackupIsAppliedAndReported) {
  path.settings.is_reachable = false;
  const MessageId id = close_valve();
  const Disk backup = pump.disk;
  ASSERT_TRUE(pump.transport->stage_valve_cancel(kControllerId));
  run_for(1s);
  ASSERT_EQ(get_status(id).state, ValveCommandState::kCancelled);
  restore_pump(backup);
  reconnect_nodes();
  EXPECT_EQ(get_status(id).state, ValveCommandState::kApplied);
  EXPECT_EQ(controller.read_messages(MessageKind::kValve).at(0).id, id);
}

TEST_F(RestoredCommandTest, CloseThatWasAppliedAfterTheBackupEndsAsApplied) {
  const MessageId id = close_valve();
  const Disk backup = pump.disk;
  run_for(10s);
  restore_pump(backup);
  reconnect_nodes();
  EXPECT_EQ(get_status(id).state, ValveCommandState::kApplied);
}

TEST_F(RestoredCommandTest, UndeliveredCloseIsApplied) {
  open_valve(1h);
  run_for(10s);
  path.settings.is_reachable = false;
  const MessageId id = close_valve();
  restore_pump(Disk(pump.disk));
  EXPECT_EQ(get_position(), ValvePosition::kClosing);
  reconnect_nodes();
  EXPECT_FALSE(controller.is_valve_open);
  EXPECT_EQ(get_status(id).state, ValveCommandState::kApplied);
  EXPECT_EQ(get_position(), ValvePosition::kClosed);
}

TEST_F(RestoredCommandTest, OpenThatRanBeforeARevocationIsNotRefused) {
  pump.restart_node(Disk{});
  const MessageId id = open_valve(1h, 1h);
  const Disk backup = pump.disk;
  run_for(2min);
  ASSERT_TRUE(controller.is_valve_open);
  revoke_node(kControllerId);
  restore_pump({pump.disk.flash, backup.pump_store});
  EXPECT_EQ(get_status(id).state, ValveCommandState::kUnknown);
}

TEST_F(RestoredCommandTest, MessageBeforeACancelledValveCommandIsAcknowledgedOnce) {
  const Disk backup = back_up_queued_message();
  open_valve(1h);
  ASSERT_TRUE(cancel_commands());
  pump.send_messages(1);
  reconnect_nodes();
  restore_pump(backup);
  pump.send_messages(1);
  reconnect_nodes();
  EXPECT_THAT(controller.read_numbers(), ElementsAre(0, 1, 2));
  EXPECT_EQ(get_command(queued_id).state, MessageState::kAcknowledged);
}

TEST_F(RestoredCommandTest, DeliveredMessagesAreAcknowledgedAfterFailedWritesAndAKill) {
  pump.send_messages(16);
  pump.disk.pump_store.set_disk_full(true);
  run_for(5s);
  ASSERT_EQ(controller.read_numbers(), make_numbers(0, 16));
  // Each failed message starts a stream, which a close or a handshake must not open.
  for (std::size_t count = 0; count < 2 * kInboxMarkCount; ++count) {
    ASSERT_FALSE(pump.transport->send_message(kControllerId, {}));
    ASSERT_FALSE(pump.transport->send_valve_command(kControllerId, kCloseCommand));
    controller.restart_node();
    run_for(1min);
  }
  pump.disk.pump_store.set_disk_full(false);
  pump.restart_node();
  run_for(2min);
  EXPECT_THAT(pump.acknowledged, testing::SizeIs(16));
  EXPECT_EQ(controller.read_numbers(), make_numbers(0, 16));
}

}  // namespace
}  // namespace fieldmesh::test
