// What a pump says about a valve's position is true, or else is `unknown`.
#include "support/transport/valve_fixture.h"

namespace fieldmesh::test {
namespace {

constexpr NodeId kTemporaryPumpId{9};

struct ValveStateTest : ValveTest {
  void restore_pump(const Disk& backup) {
    pump.restart_node(backup);
    pump.transport->handle_restore();
  }
  void assign_pumps(const AssignmentMap& table) {
    const SignedOrder order = environment.authority.sign_assignments(table, {}).value();
    pump.apply_order(order);
    controller.apply_order(order);
    if (second_pump) second_pump->apply_order(order);
  }
};

TEST_F(ValveStateTest, ValveIsUnknownAfterAnAssignmentThatAFullDiskHasNotRecorded) {
  path.settings.is_reachable = false;
  pump.disk.pump_store.set_disk_full(true);
  assign_pumps({{kPumpId, kTemporaryPumpId}});
  assign_pumps({});
  for (int boot_count = 0; boot_count < 2; ++boot_count) {
    run_for(1s);
    EXPECT_EQ(pump.transport->get_valve_state(kControllerId).position, ValvePosition::kUnknown);
    pump.restart_node();
  }
}

TEST_F(ValveStateTest, EndOfAnOpeningIsUnknownAfterAnAssignmentThatAFullDiskHasNotRecorded) {
  open_valve(1h);
  run_for(5s);
  path.settings.is_reachable = false;
  pump.disk.pump_store.set_disk_full(true);
  assign_pumps({{kPumpId, kTemporaryPumpId}});
  assign_pumps({});
  pump.restart_node();
  const ValveState state = pump.transport->get_valve_state(kControllerId);
  EXPECT_EQ(state.position, ValvePosition::kUnknown);
  EXPECT_FALSE(state.closes_at);
}

TEST_F(ValveStateTest, ReadingThatWaitedDuringAPauseIsNoNewContact) {
  run_for(10s);
  ASSERT_EQ(get_position(), ValvePosition::kClosed);
  const WallTime paused_at = environment.get_wall_time();
  pump.is_paused = true;
  controller.send_messages(1);
  run_for(1s);
  path.settings.drop_filter = drop_all;
  run_for(135s);
  pump.is_paused = false;
  run_for(3s);
  ASSERT_EQ(pump.read_messages().size(), 1U);
  EXPECT_EQ(get_position(), ValvePosition::kUnknown);
  EXPECT_LE(get_valve_state().observed_at, paused_at);
  path.settings = {};
  run_for(2min);
  EXPECT_EQ(get_position(), ValvePosition::kClosed);
}

TEST_F(ValveStateTest, EndOfAnOpeningIsUnknownAfterAnAssignment) {
  open_valve(1h);
  run_for(5s);
  ASSERT_TRUE(pump.transport->get_valve_state(kControllerId).closes_at);
  path.settings.is_reachable = false;
  assign_pumps({{kPumpId, kTemporaryPumpId}});
  assign_pumps({});
  for (int boot_count = 0; boot_count < 2; ++boot_count) {
    run_for(1s);
    EXPECT_FALSE(pump.transport->get_valve_state(kControllerId).closes_at);
    pump.restart_node();
  }
}

TEST_F(ValveStateTest, RolledBackPumpImageDoesNotShowAnOpenValveAsClosed) {
  const Disk image = pump.disk;
  close_valve();
  run_for(5s);
  const std::vector<Datagram> recording = path.history;
  open_valve(1h);
  run_for(5s);
  path.settings.drop_filter = drop_all;
  pump.restart_node(image);
  for (const Datagram& datagram : recording) deliver_datagram(datagram);
  run_for(1s);
  ASSERT_TRUE(controller.is_valve_open);
  EXPECT_EQ(get_position(), ValvePosition::kUnknown);
  path.settings.drop_filter = nullptr;
  run_for(2min);
  EXPECT_FALSE(controller.is_valve_open);
  EXPECT_EQ(get_position(), ValvePosition::kClosed);
}

TEST_F(ValveStateTest, PumpImageFromBeforeTheFirstContactCancelsNoRunningOpen) {
  pump.restart_node(Disk{});
  const MessageId id = open_valve(1h, 5min);
  const Disk image = pump.disk;
  run_for(1min);
  ASSERT_TRUE(controller.is_valve_open);
  path.settings.is_reachable = false;
  pump.restart_node(image);
  ASSERT_TRUE(cancel_commands());
  EXPECT_EQ(get_status(id).state, ValveCommandState::kUnknown);
  path.settings.is_reachable = true;
  run_for(2min);
  EXPECT_FALSE(controller.is_valve_open);
}

TEST_F(ValveStateTest, IdleControllerConfirmsItsPositionSoonAfterARestartOfThePump) {
  for (const ValvePosition position : {ValvePosition::kClosed, ValvePosition::kOpen}) {
    pump.restart_node();
    EXPECT_EQ(pump.transport->get_valve_state(kControllerId).position, ValvePosition::kUnknown);
    run_for(kMinPathRefreshSpread + 1s);
    for (int minute = 0; minute < 10; ++minute, run_for(1min)) EXPECT_EQ(get_position(), position);
    open_valve(1h);
    run_for(1s);
  }
}

TEST_F(ValveStateTest, ControllerWhoseHelloPrecedesARestartOfThePumpConfirmsItsPositionSoon) {
  pump.is_paused = true;
  controller.restart_node();
  run_for(10s);
  pump.restart_node();
  path.history.clear();
  while (path.count_segments(SegmentType::kHelloReply) == 0) run_for(100ms);
  run_for(kMinPathRefreshSpread + 1s);
  EXPECT_EQ(get_position(), ValvePosition::kClosed);
}

TEST_F(ValveStateTest, EndOfAnOpeningIsShownAgainOnceConfirmedAfterARestartOfThePump) {
  open_valve(1h);
  run_for(5s);
  const std::optional<WallTime> closes_at = get_valve_state().closes_at;
  ASSERT_TRUE(closes_at);
  pump.restart_node();
  run_for(kMinPathRefreshSpread + 1s);
  EXPECT_EQ(get_position(), ValvePosition::kOpen);
  EXPECT_EQ(get_valve_state().closes_at, closes_at);
}

TEST_F(ValveStateTest, RolledBackPumpImageDoesNotShowTheEndOfAReplacedOpening) {
  open_valve(1h);
  run_for(5s);
  const Disk image = pump.disk;
  open_valve(2h);
  run_for(5s);
  path.settings.is_reachable = false;
  pump.restart_node(image);
  for (const bool is_overdue : {false, true}) {
    const ValveState state = pump.transport->get_valve_state(kControllerId);
    EXPECT_EQ(state.position, ValvePosition::kUnknown);
    EXPECT_FALSE(state.closes_at);
    EXPECT_EQ(state.is_overdue, is_overdue);
    run_for(90min);
  }
}

TEST_F(ValveStateTest, RestartAfterARestoreDoesNotShowTheBackupsOpening) {
  open_valve(1h);
  run_for(5s);
  path.settings.is_reachable = false;
  restore_pump(Disk(pump.disk));
  for (int boot_count = 0; boot_count < 2; ++boot_count) {
    run_for(1s);
    EXPECT_EQ(get_position(), ValvePosition::kUnknown);
    pump.restart_node();
  }
}

TEST_F(ValveStateTest, LostQueryForThePositionIsRepeatedAfterTheLastReading) {
  pump.restart_node();
  path.settings.drop_filter = [](const Datagram& datagram) {
    return datagram.has_type(SegmentType::kDownValve);
  };
  controller.send_messages(1);
  run_for(3s);
  ASSERT_EQ(get_position(), ValvePosition::kUnknown);
  path.settings.drop_filter = nullptr;
  run_for(5s);
  EXPECT_EQ(get_position(), ValvePosition::kClosed);
}

TEST_F(ValveStateTest, NewSessionShowsAClosedValveWithoutAQuery) {
  pump.restart_node(Disk{});
  controller.restart_node(Disk{});
  run_for(5min);
  EXPECT_EQ(get_position(), ValvePosition::kClosed);
  EXPECT_EQ(get_valve_state().version, controller.transport->get_valve().get_version());
  EXPECT_EQ(path.count_segments(SegmentType::kDownValve), 0);
}

TEST_F(ValveStateTest, InventoryOfAnEmptyHomePumpDoesNotProveAClosedValve) {
  second_pump.emplace(environment, kTemporaryPumpId);
  controller.send_messages(1);
  run_for(10s);
  assign_pumps({{kPumpId, kTemporaryPumpId}});
  pump.restart_node(Disk{});
  assign_pumps({{kPumpId, kTemporaryPumpId}});
  run_for(5min);
  ASSERT_TRUE(pump.disk.pump_store.find_controller(kControllerId));
  path.settings.is_reachable = false;
  assign_pumps({});
  run_for(1s);
  EXPECT_EQ(get_position(), ValvePosition::kUnknown);
}

TEST_F(ValveStateTest, SteadyReadingsDoNotKeepAClosedValveOpen) {
  open_valve(1h);
  run_for(10s);
  pump.disk.pump_store.set_disk_full(true);
  ASSERT_FALSE(pump.transport->send_valve_command(kControllerId, kCloseCommand));
  pump.disk.pump_store.set_disk_full(false);
  for (int count = 0; count < 600; ++count) {
    controller.send_messages(1);
    run_for(100ms);
  }
  EXPECT_EQ(get_position(), ValvePosition::kClosed);
}

TEST_F(ValveStateTest, ValveIsUnknownFromALostDiskOrAnAssignmentUntilTheNextContact) {
  const Disk backup = pump.disk;
  const std::vector<std::function<void()>> faults{[&] { restore_pump(backup); },
                                                  [this] { pump.restart_node(Disk{}); },
                                                  [this] {
                                                    assign_pumps({{kPumpId, kTemporaryPumpId}});
                                                    assign_pumps({});
                                                  }};
  for (const auto& inject_fault : faults) {
    path.settings.is_reachable = false;
    inject_fault();
    run_for(1min);
    EXPECT_EQ(get_position(), ValvePosition::kUnknown);
    path.settings.is_reachable = true;
    run_for(2min);
    EXPECT_EQ(get_position(), ValvePosition::kClosed);
  }
}

TEST_F(ValveStateTest, StoredOpenIsNotUnknownWhileARefillDelaysItsReport) {
  second_pump.emplace(environment, kTemporaryPumpId);
  for (const AssignmentMap& table :
       {AssignmentMap{}, AssignmentMap{{kPumpId, kTemporaryPumpId}}, AssignmentMap{}}) {
    assign_pumps(table);
    controller.send_messages(200);
    run_for(3min);
  }
  pump.restart_node(Disk{});
  assign_pumps({});
  const MessageId id = open_valve(1h, 5min);
  for (int step = 0; step < 1000; ++step) {
    run_for(100ms);
    ASSERT_NE(get_status(id).state, ValveCommandState::kUnknown);
  }
  EXPECT_EQ(get_status(id).state, ValveCommandState::kApplied);
}

TEST_F(ValveStateTest, RestoredControllerDoesNotChangeHowAnOpeningEnded) {
  const MessageId id = open_valve(10s);
  run_for(5s);
  const Disk backup = controller.disk;
  run_for(20s);
  controller.restart_node(backup);
  run_for(1min);
  EXPECT_EQ(get_status(id).outcome, ValveOutcome::kElapsed);
}

TEST_F(ValveStateTest, EndOfAnOpeningSurvivesARestartWithAFullOutbox) {
  for (const bool opens_again : {false, true}) {
    path.settings.drop_filter = [](const Datagram& datagram) {
      return datagram.has_type(SegmentType::kUpApplication);
    };
    while (controller.transport->send_message(kPumpId, {})) {
    }
    MessageId id = open_valve(5s);
    run_for(20s);
    if (opens_again) id = open_valve(1h);
    run_for(10s);
    controller.restart_node();
    path.settings.drop_filter = nullptr;
    run_for(20min);
    EXPECT_EQ(get_status(id).outcome,
              opens_again ? ValveOutcome::kInterrupted : ValveOutcome::kElapsed);
  }
}

TEST_F(ValveStateTest, ManyCommandsWithoutEffectNeitherHideNorEndAnOpening) {
  open_valve(2h);
  run_for(10s);
  path.settings.is_reachable = false;
  for (int count = 0; count < 600; ++count) open_valve(1h, 1s);
  run_for(10s);
  path.settings.is_reachable = true;
  run_for(10min);
  EXPECT_EQ(get_position(), ValvePosition::kOpen);
  pump.restart_node();
  run_for(5min);
  EXPECT_TRUE(controller.is_valve_open);
  EXPECT_EQ(get_position(), ValvePosition::kOpen);
}

TEST_F(ValveStateTest, CancelThatCannotBeStoredHasNoEffect) {
  path.settings.is_reachable = false;
  const MessageId id = open_valve(1h);
  pump.disk.pump_store.set_disk_full(true);
  ASSERT_FALSE(cancel_commands());
  pump.disk.pump_store.set_disk_full(false);
  path.settings.is_reachable = true;
  run_for(10s);
  EXPECT_EQ(get_status(id).state, ValveCommandState::kApplied);
}

TEST_F(ValveStateTest, LaterCommandDoesNotClearOverdue) {
  open_valve(5s);
  run_for(2s);
  path.settings.is_reachable = false;
  run_for(1min);
  close_valve();
  EXPECT_TRUE(get_valve_state().is_overdue);
  path.settings.is_reachable = true;
  run_for(30s);
  EXPECT_FALSE(get_valve_state().is_overdue);

  path.settings.is_reachable = false;
  close_valve();
  run_for(2min);
  close_valve();
  EXPECT_TRUE(get_valve_state().is_overdue);
}

TEST_F(ValveStateTest, StepBackOfTheWallClockDoesNotHideOverdue) {
  for (const bool sends_close : {false, true}) {
    open_valve(1min);
    run_for(5s);
    path.settings.is_reachable = false;
    if (sends_close) close_valve();
    environment.wall_origin -= 1h;
    run_for(3min);
    EXPECT_TRUE(get_valve_state().is_overdue);
    path.settings.is_reachable = true;
    run_for(2min);
    EXPECT_FALSE(get_valve_state().is_overdue);
    EXPECT_EQ(get_position(), ValvePosition::kClosed);
  }
}

TEST(ValveOutcomeTest, FinalStateAndEndOfAnOpeningNeverChange) {
  const auto get_state = [](ValveOutcome outcome) {
    return make_valve_status({.valve_outcome = outcome}).state;
  };
  constexpr std::uint8_t kOutcomeCount = to_underlying(ValveOutcome::kLateAbandoned) + 1;
  for (std::uint8_t current_value = 0; current_value < kOutcomeCount; ++current_value) {
    const ValveOutcome current{current_value};
    if (is_outcome_pending(current)) continue;
    const bool has_end = is_end_of_opening(current) || is_end_of_opening(get_late_outcome(current));
    for (std::uint8_t reported = 0; reported < kOutcomeCount; ++reported) {
      const ValveOutcome next = advance_outcome(current, ValveOutcome{reported});
      EXPECT_EQ(get_state(next), get_state(current));
      EXPECT_TRUE(next == current || !(has_end || is_without_effect(get_state(current))));
    }
  }
}

}  // namespace
}  // namespace fieldmesh::test
