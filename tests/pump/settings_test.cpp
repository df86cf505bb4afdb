#include "pump/settings_merge.h"
#include "support/transport/holder_testbed.h"

namespace fieldmesh::test {
namespace {

using SettingValues = std::map<std::string, std::int32_t>;

SettingValues list_values(const Settings& settings) {
  SettingValues values;
  for (const Setting& entry : settings.entries) {
    if (entry.value) values.emplace(entry.get_name(), *entry.value);
  }
  return values;
}

struct SettingsTestbed : HolderTestbed {
  using HolderTestbed::HolderTestbed;

  static bool change_settings(Pump& node, const SettingChanges& changes) {
    return node.transport->get_settings_sender()
        .change_settings({kControllerId}, changes)
        .has_value();
  }
  static SettingsStatus get_status(Pump& node) {
    return node.transport->get_settings_sender().get_status(kControllerId);
  }
  SettingValues get_values() const { return list_values(controller.transport->get_settings()); }
  void expect_applied(Pump& node, const SettingValues& expected) {
    const SettingsStatus status = get_status(node);
    EXPECT_EQ(get_values(), expected);
    EXPECT_EQ(status.state, SettingsState::kApplied);
    EXPECT_EQ(list_values(status.desired), expected);
    EXPECT_EQ(list_values(status.reported.value()), expected);
  }
  void deliver_changes(Pump& node, const SettingChanges& changes) {
    ASSERT_TRUE(change_settings(node, changes));
    run_for(5s);
  }
};

struct SettingsTest : testing::Test, SettingsTestbed {};

TEST_F(SettingsTest, ChangeTakesOneRoundTripAndThenNoSegment) {
  deliver_changes(pump, {{"a", -1}, {"b", 2}});
  expect_applied(pump, {{"a", -1}, {"b", 2}});
  controller.restart_node();
  EXPECT_EQ(get_values(), (SettingValues{{"a", -1}, {"b", 2}}));
  run_for(5h);
  EXPECT_EQ(path.count_segments(SegmentType::kSettingsRequest), 1);
  EXPECT_EQ(path.count_segments(SegmentType::kSettingsReport), 1);
}

TEST_F(SettingsTest, ChangeForADeadControllerSurvivesARestartAndCostsFewSegments) {
  controller.is_paused = true;
  deliver_changes(pump, {{"a", 1}});
  run_for(1h);
  EXPECT_LE(path.count_segments(SegmentType::kSettingsRequest), 5);
  pump.restart_node();
  EXPECT_EQ(get_status(pump).state, SettingsState::kPending);
  controller.restart_node();
  run_for(2min);
  expect_applied(pump, {{"a", 1}});
}

TEST_F(SettingsTest, OldOrEmptyDiskAtEitherEndCatchesUp) {
  deliver_changes(pump, {{"a", 1}, {"b", 1}});
  const Disk old_pump_disk = pump.disk;
  const Disk old_controller_disk = controller.disk;
  deliver_changes(pump, {{"a", 2}, {"b", std::nullopt}});
  for (const Disk& disk : {old_controller_disk, Disk{}}) {
    controller.restart_node(disk);
    run_for(3min);
    expect_applied(pump, {{"a", 2}});
  }
  for (const Disk& disk : {old_pump_disk, Disk{}}) {
    pump.restart_node(disk);
    EXPECT_EQ(get_status(pump).state, SettingsState::kUnknown);
    run_for(3min);
    expect_applied(pump, {{"a", 2}});
  }
}

TEST_F(SettingsTest, ChangeOnAnEmptyPumpKeepsTheOtherValues) {
  deliver_changes(pump, {{"a", 1}, {"b", 1}, {"c", 1}});
  pump.restart_node(Disk{});
  ASSERT_TRUE(change_settings(pump, {{"b", 2}, {"c", std::nullopt}}));
  run_for(3min);
  expect_applied(pump, {{"a", 1}, {"b", 2}});
}

TEST_F(SettingsTest, ChangeOnAnEmptyPumpWithASlowClockWins) {
  deliver_changes(pump, {{"a", 1}, {"b", 1}});
  environment.wall_origin -= 1h;
  pump.restart_node(Disk{});
  ASSERT_TRUE(change_settings(pump, {{"a", 0}, {"b", std::nullopt}}));
  run_for(3min);
  expect_applied(pump, {{"a", 0}});
}

TEST_F(SettingsTest, EmptyPumpEvictsNoValueOfTheController) {
  deliver_changes(pump, {{"a", 1}, {"b", 1}, {"c", 1}, {"d", 1}});
  pump.restart_node(Disk{});
  ASSERT_TRUE(change_settings(pump, {{"a", 2}, {"x", 1}, {"y", 1}, {"z", 1}}));
  EXPECT_FALSE(change_settings(pump, {{"t", {}}, {"u", {}}, {"v", {}}}));
  run_for(3min);
  EXPECT_EQ(get_values(), (SettingValues{{"a", 2}, {"b", 1}, {"c", 1}, {"d", 1}}));
  pump.restart_node();
  run_for(3min);
  EXPECT_EQ(get_status(pump).state, SettingsState::kRefused);
  deliver_changes(pump, {{"x", 1}, {"d", {}}, {"t", {}}, {"u", {}}});
  expect_applied(pump, {{"a", 2}, {"b", 1}, {"c", 1}, {"x", 1}});
}

TEST_F(SettingsTest, SettingsFollowAnAssignmentAndItsReturn) {
  deliver_changes(pump, {{"a", 1}, {"b", 1}});
  move_controller(*pumps[1]);
  run_for(2min);
  expect_applied(*pumps[1], {{"a", 1}, {"b", 1}});
  deliver_changes(*pumps[1], {{"b", 2}});
  move_controller(pump);
  EXPECT_EQ(get_status(pump).state, SettingsState::kUnknown);
  run_for(2min);
  expect_applied(pump, {{"a", 1}, {"b", 2}});
}

TEST_F(SettingsTest, OtherPumpsEvictionsUnsetOnlyDeliveredValues) {
  deliver_changes(pump, {{"delivered", 1}});
  controller.is_paused = true;
  deliver_changes(pump, {{"pending", 2}});
  move_controller(*pumps[1]);
  pump.restart_node();
  controller.restart_node();
  run_for(2min);
  deliver_changes(*pumps[1], {{"delivered", {}}});
  for (char name = 'a'; name < 'h'; ++name) deliver_changes(*pumps[1], {{{name}, {}}});
  move_controller(pump);
  run_for(2min);
  expect_applied(pump, {{"pending", 2}});
}

TEST_F(SettingsTest, PendingValueDoesNotReturnAfterAnotherPumpHasUnsetAndEvictedIt) {
  controller.is_paused = true;
  deliver_changes(pump, {{"pending", 2}});
  move_controller(*pumps[1]);
  controller.restart_node();
  run_for(2min);
  deliver_changes(*pumps[1], {{"pending", {}}});
  for (char name = 'a'; name < 'h'; ++name) deliver_changes(*pumps[1], {{{name}, {}}});
  controller.restart_node();
  move_controller(pump);
  run_for(2min);
  EXPECT_EQ(get_values(), SettingValues{});
  EXPECT_EQ(get_status(pump).state, SettingsState::kRefused);
  deliver_changes(pump, {{"pending", 3}});
  expect_applied(pump, {{"pending", 3}});
}

TEST(SettingsFormatTest, ReleasedCopyWithAFloorKeepsItsBytes) {
  const Bytes<16> released{0, 0, 0, 0, 7, 0x81, 'a', 0, 0, 0, 0, 9, 0, 0, 0, 5};
  const Settings settings = parse_settings(released).value();
  EXPECT_EQ(settings.floor, PumpTime{7});
  EXPECT_EQ(settings.find_value("a"), 5);
  EXPECT_THAT(encode_settings(settings), testing::ElementsAreArray(released));
}

TEST_F(SettingsTest, EvictionsOfACutOffPumpUnsetNoValueOfTheNewOwner) {
  deliver_changes(pump, {{"kept", 1}});
  path.unreachable_ids = {kPumpId};
  const SignedOrder move = sign_move(*pumps[1]);
  pumps[1]->apply_order(move);
  controller.apply_order(move);
  run_for(2min);
  deliver_changes(*pumps[1], {{"added", 2}});
  for (char name = 'a'; name < 'f'; ++name) deliver_changes(pump, {{{name}, {}}});
  EXPECT_FALSE(change_settings(pump, {{"f", {}}}));
  path.unreachable_ids = {};
  move_controller(pump);
  run_for(3min);
  expect_applied(pump, {{"added", 2}, {"kept", 1}});
}

TEST_F(SettingsTest, LaterChangeWinsOverOneThatPrecedesTheControllersArrival) {
  const SignedOrder move = sign_move(*pumps[1]);
  pumps[1]->apply_order(move);
  deliver_changes(*pumps[1], {{"a", 20}, {"b", 20}});
  deliver_changes(pump, {{"a", 30}});
  apply_order(move);
  run_for(2min);
  expect_applied(*pumps[1], {{"a", 30}, {"b", 20}});
}

TEST_F(SettingsTest, ReportIsStoredOnceTheDiskRecovers) {
  deliver_changes(pump, {{"a", 1}});
  ASSERT_TRUE(change_settings(pump, {{"a", 2}}));
  pump.disk.pump_store.set_disk_full(true);
  run_for(30s);
  pump.disk.pump_store.set_disk_full(false);
  run_for(30s);
  pump.restart_node();
  EXPECT_EQ(list_values(get_status(pump).reported.value()), (SettingValues{{"a", 2}}));
}

TEST_F(SettingsTest, StandbyCannotChangeThem) {
  enable_failover({pumps[1]->identity.get_id()});
  run_for(1min);
  deliver_changes(pump, {{"a", 1}});
  path.unreachable_ids = {kPumpId};
  controller.send_messages(1);
  run_for(2min);
  ASSERT_EQ(controller.transport->get_standby_id(), pumps[1]->identity.get_id());
  deliver_changes(*pumps[1], {{"a", 2}});
  deliver_changes(pump, {{"b", 1}});
  run_for(2min);
  EXPECT_EQ(get_values(), (SettingValues{{"a", 1}}));
  path.unreachable_ids = {};
  run_for(3min);
  expect_applied(pump, {{"a", 1}, {"b", 1}});
}

TEST_F(SettingsTest, ReplayedSegmentsChangeNothing) {
  deliver_changes(pump, {{"a", 1}});
  const std::vector<Datagram> recording = path.history;
  deliver_changes(pump, {{"a", 2}});
  for (const Datagram& datagram : recording) {
    deliver_datagram(datagram);
    expect_applied(pump, {{"a", 2}});
  }
}

TEST_F(SettingsTest, SuccessorOverridesTheHighestRevision) {
  const WallTime origin = std::exchange(environment.wall_origin, WallTime{1'500'000h});
  deliver_changes(pump, {{"a", 1}, {"b", 1}});
  environment.wall_origin = origin;
  move_controller(*pumps[1]);
  run_for(2min);
  deliver_changes(*pumps[1], {{"a", 2}});
  expect_applied(*pumps[1], {{"a", 2}, {"b", 1}});
  const Disk old_disk = controller.disk;
  deliver_changes(*pumps[1], {{"a", 3}});
  controller.restart_node(old_disk);
  run_for(3min);
  expect_applied(*pumps[1], {{"a", 3}, {"b", 1}});
}

TEST_F(SettingsTest, FullSetRefusesAnotherValueAndEvictsOnlyTombstones) {
  SettingChanges changes;
  for (char letter = 'a'; changes.size() < kMaxSettingCount; ++letter)
    changes[std::string(kMaxSettingNameBytes, letter)] = INT32_MIN;
  deliver_changes(pump, changes);
  const Disk old_disk = controller.disk;
  SettingValues expected = get_values();
  ASSERT_EQ(expected.size(), kMaxSettingCount);
  EXPECT_FALSE(change_settings(pump, {{"x", 1}}));
  deliver_changes(pump, {{changes.rbegin()->first, std::nullopt}, {"x", 1}});
  deliver_changes(pump, {{"x", std::nullopt}});
  expected.erase(changes.rbegin()->first);
  controller.restart_node(old_disk);
  run_for(3min);
  expect_applied(pump, expected);
}

TEST_F(SettingsTest, RecordOutlivesTheEvictionOfItsPage) {
  deliver_changes(pump, {{"a", 1}});
  for (int count = 0; count < 300; ++count) {
    ASSERT_TRUE(pump.transport->send_valve_command(kControllerId, kCloseCommand));
    run_for(2s);
  }
  controller.restart_node();
  EXPECT_EQ(get_values(), (SettingValues{{"a", 1}}));
}

TEST_F(SettingsTest, FullPumpDiskRefusesAChange) {
  pump.disk.pump_store.set_disk_full(true);
  EXPECT_FALSE(change_settings(pump, {{"a", 1}}));
  run_for(1min);
  EXPECT_EQ(get_values(), SettingValues{});
}

/// Between two faults the ends reconcile, so one of them always has the latest changes.
TEST(RandomSettingsTest, LatestChangeOfEachNameSurvivesLossDiskFaultsAndMoves) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    SettingsTestbed bed(seed);
    std::mt19937_64 random(seed);
    bed.path.settings.drop_filter = [&random](const Datagram&) { return random() % 8 == 0; };
    SettingValues expected;
    HolderTestbed::Pump* owner = &bed.pump;
    Disk controller_backup;
    std::map<HolderTestbed::Pump*, Disk> pump_backups;
    for (std::int32_t step = 0; step < 25; ++step) {
      if (random() % 3 == 0) controller_backup = bed.controller.disk;
      if (random() % 3 == 0) pump_backups[owner] = owner->disk;
      const std::uint64_t fault = random() % 4;
      if (fault == 0) bed.replace_disk(bed.controller, controller_backup);
      if (fault == 1) bed.replace_disk(*owner, pump_backups[owner]);
      if (fault == 2) bed.move_controller(*(owner = bed.pumps[random() % 3]));
      const std::string name(1, static_cast<char>('a' + random() % kMaxSettingCount));
      const bool is_unset = random() % 3 == 0;
      ASSERT_TRUE(
          bed.change_settings(*owner, {{name, is_unset ? std::nullopt : std::optional(step)}}));
      expected[name] = step;
      if (is_unset) expected.erase(name);
      bed.run_for(15min);
      bed.expect_applied(*owner, expected);
    }
  }
}

}  // namespace
}  // namespace fieldmesh::test
