// The rules of compare-and-set, one test for each. ValveFaultTest checks the invariants that
// follow.
#include "support/transport/valve_fixture.h"

namespace fieldmesh::test {
namespace {

struct ValveVersionTest : ValveTest {
  ValveToken read_token() {
    ValveToken token = pump.transport->make_valve_token();
    token.version = pump.transport->get_valve_state(kControllerId).version;
    return token;
  }
  tl::expected<MessageId, SendError> open_with_token(const ValveToken& token) {
    return pump.transport->send_valve_command(kControllerId, {ValveAction::kOpen, 1h, 1min}, {},
                                              {.token = token});
  }
  tl::expected<MessageId, SendError> send_with_version(ValveAction action, ValveVersion version) {
    const ValveCommand command{.action = action,
                               .duration = action == ValveAction::kOpen ? 1h : 0s,
                               .expiry = 1min,
                               .if_version = version};
    return pump.transport->send_valve_command(kControllerId, command);
  }
  ValveOutcome await_outcome(const tl::expected<MessageId, SendError>& id) {
    run_for(1min);
    return get_status(id.value()).outcome;
  }
};

TEST_F(ValveVersionTest, VersionChangesOnlyWithACommandOrABoot) {
  const ValveVersion first = get_valve_state().version.value();
  open_valve(5s);
  run_for(1s);
  const ValveVersion second = get_valve_state().version.value();
  EXPECT_NE(second, first);
  pump.restart_node();
  EXPECT_FALSE(pump.transport->get_valve_state(kControllerId).version);
  run_for(1min);
  EXPECT_EQ(get_valve_state().version, second);
  controller.restart_node();
  run_for(1min);
  EXPECT_NE(get_valve_state().version.value().boot, second.boot);
}

TEST_F(ValveVersionTest, OpenRunsOnlyAtItsVersion) {
  const ValveVersion version = get_valve_state().version.value();
  const auto first_id = send_with_version(ValveAction::kOpen, version);
  const auto second_id = send_with_version(ValveAction::kOpen, version);
  EXPECT_EQ(await_outcome(first_id), ValveOutcome::kApplied);
  EXPECT_EQ(await_outcome(second_id), ValveOutcome::kVersionConflict);
  EXPECT_EQ(send_with_version(ValveAction::kOpen, version).error(), SendError::kVersionConflict);
  controller.restart_node();
  run_for(1min);
  EXPECT_EQ(await_outcome(send_with_version(ValveAction::kOpen, version)),
            ValveOutcome::kVersionConflict);
  EXPECT_EQ(controller.valve_open_count, 1);
}

TEST_F(ValveVersionTest, CloseRunsAtItsVersionOrAfterOneOpen) {
  const ValveVersion version = get_valve_state().version.value();
  await_outcome(open_valve(1h));
  EXPECT_EQ(await_outcome(send_with_version(ValveAction::kClose, version)), ValveOutcome::kApplied);
  const MessageId open_id = open_valve(1h);
  EXPECT_EQ(send_with_version(ValveAction::kClose, version).error(), SendError::kVersionConflict);
  EXPECT_EQ(await_outcome(open_id), ValveOutcome::kApplied);
}

TEST_F(ValveVersionTest, TokenServesRightAfterACommandAPumpStartOrAReboot) {
  const std::vector<std::function<void()>> events{
      [this] { close_valve(); }, [this] { open_valve(1s); }, [this] { pump.restart_node(); },
      [this] { pump.restart_node(Disk{}); },
      [this] {
        controller.restart_node();
        run_for(path.settings.latency + 2ms);
      }};
  for (const auto& cause_event : events) {
    cause_event();
    const ValveToken token = read_token();
    EXPECT_EQ(await_outcome(open_with_token(token)), ValveOutcome::kApplied);
    EXPECT_EQ(open_with_token(token).error(), SendError::kVersionConflict);
  }
}

TEST_F(ValveVersionTest, TokenEndsWithACloseACancelOrAReboot) {
  for (const bool is_cancel : {false, true}) {
    const ValveToken token = read_token();
    if (is_cancel) {
      ASSERT_TRUE(cancel_commands());
    } else {
      close_valve();
    }
    EXPECT_EQ(open_with_token(token).error(), SendError::kVersionConflict);
    run_for(1s);
  }
  const ValveToken token = read_token();
  controller.restart_node();
  run_for(1min);
  EXPECT_EQ(await_outcome(open_with_token(token)), ValveOutcome::kPrecedesBoot);
}

TEST_F(ValveVersionTest, TokenOfAnEarlierBootOfThePumpCountsAsItsVersion) {
  const ValveToken token = read_token();
  pump.restart_node();
  const ValveToken token_without_version = read_token();
  for (const ValveOutcome outcome : {ValveOutcome::kApplied, ValveOutcome::kVersionConflict}) {
    pump.restart_node(Disk{});
    EXPECT_EQ(open_with_token(token_without_version).error(), SendError::kVersionConflict);
    EXPECT_EQ(await_outcome(open_with_token(token)), outcome);
  }
}

TEST_F(ValveVersionTest, OpenFromBeforeTheControllersBootIsCancelled) {
  controller.is_paused = true;
  const MessageId id = open_valve(1h, 1h);
  run_for(5s);
  controller.restart_node();
  EXPECT_EQ(await_outcome(id), ValveOutcome::kPrecedesBoot);
  EXPECT_EQ(controller.valve_open_count, 0);
}

// A limit: the same statuses would date an open from just before the boot.
TEST_F(ValveVersionTest, OpenWithinATransitTimeOfTheBootIsCancelledAndTheNextRuns) {
  path.settings.latency = 300ms;
  controller.restart_node();
  run_for(100ms);
  EXPECT_EQ(await_outcome(open_valve(1h)), ValveOutcome::kPrecedesBoot);
  EXPECT_EQ(controller.valve_open_count, 0);
  EXPECT_EQ(await_outcome(open_valve(1h)), ValveOutcome::kApplied);
}

TEST_F(ValveVersionTest, OneSlowStatusDoesNotCancelAnOpenSoonAfterTheBoot) {
  controller.restart_node();
  run_for(500ms);
  // Only the first status is delayed, by more than the time since the boot.
  path.settings.drop_filter = [this, is_first = true](const Datagram& datagram) mutable {
    if (!datagram.has_type(SegmentType::kValveStatus) || !std::exchange(is_first, false))
      return false;
    path.in_flight.emplace(environment.now + 600ms, datagram);
    return true;
  };
  EXPECT_EQ(await_outcome(open_valve(1h)), ValveOutcome::kApplied);
}

TEST_F(ValveVersionTest, CloseDefeatsAnOpenInFlightWithoutAnUpwardPath) {
  MessageId id;
  const Datagram open = hold_open(id);
  close_valve();
  path.settings.drop_filter = drop_upward;
  run_for(100ms);
  deliver_datagram(open);
  EXPECT_EQ(controller.valve_open_count, 0);
  path.settings.drop_filter = nullptr;
  EXPECT_EQ(await_outcome(id), ValveOutcome::kCancelled);
}

TEST_F(ValveVersionTest, RestartOfThePumpExpiresAnOpenOnlyIfTheControllerProvesItUnused) {
  for (const bool restarts_controller : {false, true}) {
    MessageId id;
    hold_open(id);
    pump.restart_node();
    if (restarts_controller) controller.restart_node();
    path.settings.drop_filter = nullptr;
    EXPECT_EQ(await_outcome(id),
              restarts_controller ? ValveOutcome::kUnknown : ValveOutcome::kExpired);
  }
  EXPECT_EQ(controller.valve_open_count, 0);
}

TEST_F(ValveVersionTest, OpenThatRanBeforeARollbackOfTheControllerIsUnknownAndRunsOnce) {
  const Disk image = controller.disk;
  const MessageId id = run_unconfirmed_open();
  controller.restart_node(image);
  path.settings.drop_filter = nullptr;
  EXPECT_EQ(await_outcome(id), ValveOutcome::kUnknown);
  EXPECT_EQ(controller.valve_open_count, 1);
  EXPECT_EQ(get_position(), ValvePosition::kClosed);
}

// A limit: until the close arrives, the open looks valid to the controller.
TEST_F(ValveVersionTest, OpenOnItsWayRunsAfterACloseAndThePumpShowsClosing) {
  MessageId id;
  const Datagram open = hold_open(id);
  const MessageId close_id = close_valve();
  run_for(1s);
  deliver_datagram(open);
  EXPECT_TRUE(controller.is_valve_open);
  EXPECT_EQ(get_position(), ValvePosition::kClosing);
  EXPECT_EQ(get_status(id).state, ValveCommandState::kQueued);
  path.settings.drop_filter = nullptr;
  EXPECT_EQ(await_outcome(close_id), ValveOutcome::kApplied);
  EXPECT_EQ(get_status(id).state, ValveCommandState::kApplied);
  EXPECT_FALSE(controller.is_valve_open);
}

// A limit: the image is the disk of a pump that lost power just before the close.
TEST_F(ValveVersionTest, PumpImageThatLacksAnUndeliveredCloseShowsTheValveAsOpen) {
  await_outcome(open_valve(1h));
  const Disk image = pump.disk;
  path.settings.is_reachable = false;
  close_valve();
  pump.restart_node(image);
  EXPECT_EQ(pump.transport->get_valve_state(kControllerId).position, ValvePosition::kUnknown);
  path.settings.is_reachable = true;
  run_for(5min);
  EXPECT_TRUE(controller.is_valve_open);
  EXPECT_EQ(get_position(), ValvePosition::kOpen);
  run_for(1h);
  EXPECT_FALSE(controller.is_valve_open);
}

// A limit: an unheard controller of another pump looks like an own one that is switched off.
TEST_F(ValveVersionTest, OpenForAnUnheardControllerExpiresAndACloseIsOverdue) {
  constexpr NodeId kUnheardId{99};
  ASSERT_TRUE(pump.transport->send_valve_command(kUnheardId, kCloseCommand));
  const MessageId id =
      pump.transport->send_valve_command(kUnheardId, {ValveAction::kOpen, 1h, 1min}).value();
  run_for(3min);
  EXPECT_EQ(pump.disk.pump_store.find_command(kUnheardId, id).value().valve_outcome,
            ValveOutcome::kExpired);
  const ValveState state = pump.transport->get_valve_state(kUnheardId);
  EXPECT_EQ(state.position, ValvePosition::kClosing);
  EXPECT_TRUE(state.is_overdue);
}

}  // namespace
}  // namespace fieldmesh::test
