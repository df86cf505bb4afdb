// Takes every alarm through the faults that hide its cause.
#include <gmock/gmock.h>

#include <fstream>

#include "host/file.h"
#include "station/alarm_monitor.h"
#include "station/alarm_notifier.h"
#include "station/health.h"
#include "support/temporary_directory.h"

namespace fieldmesh::station {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr WallTime kNow = kEarliestValidWallTime + std::chrono::days(1000);
constexpr NodeId kPump{1};
constexpr NodeId kSuspect{9};
constexpr int kSilentCount = 6;

std::shared_ptr<const SiteIndex> make_sites() {
  std::vector<Site> sites{{.id = NodeId{2}, .replaced_ids = {NodeId{77}}}};
  for (int index = 0; index < kSilentCount; ++index)
    sites.push_back({.id = static_cast<NodeId>(100 + index), .position = SitePosition{}});
  return std::make_shared<SiteIndex>(sites);
}

/// Every query has succeeded, and has found nothing.
Health make_good_health() {
  return {.time = kNow,
          .node = client::Status{.uptime_s = 3600, .neighbor_count = 1},
          .node_boot = client::BootId{1},
          .controllers = ControllerTable{.pump_id = kPump, .revoked_ids = {NodeId{77}}},
          .sites = {make_sites()},
          .interrupted_ids = std::vector<NodeId>{},
          .unlisted_ids = std::vector<NodeId>{},
          .overdue_ids = std::vector<NodeId>{},
          .unconfirmed_close_ids = std::vector<NodeId>{},
          .other_pumps = client::PumpReachability{},
          .losses = ReadingLosses{},
          .is_recovery_known = true,
          .is_clock_known = true,
          .available_bytes = UINT64_MAX};
}

/// Every alarm but `node_down` has a cause.
Health make_bad_health() {
  Health health = make_good_health();
  health.node = {.uptime_s = 3600,
                 .key_suspect = kSuspect,
                 .route_suspects = {{kSuspect, {NodeId{4}}}},
                 .is_missing_orders = true,
                 .is_quarantined = true,
                 .duty_key = client::DutyKeyStatus{.serial = 2, .closed_serial = 1}};
  ControllerTable& table = *health.controllers;
  table.revoked_ids = {kPump};
  table.pending_move_ids = {NodeId{5}};
  for (int index = 0; index < kSilentCount; ++index) {
    table.entries[static_cast<NodeId>(100 + index)] = {.state = ControllerState::kCurrent,
                                                       .last_seen_at = kNow - 3h};
  }
  table.entries[NodeId{2}] = {
      .state = ControllerState::kCurrent,
      .last_seen_at = kNow - 30s,
      .diagnostics = Diagnostics{.cloned_at = to_pump_time(kNow.time_since_epoch())},
      .is_on_standby = true};
  health.interrupted_ids = health.unlisted_ids = health.overdue_ids = health.unconfirmed_close_ids =
      health.other_pumps->unreachable_ids = {NodeId{6}};
  health.losses = {.refill_counts = {{NodeId{2}, 1}},
                   .ids_with_loss = {NodeId{2}},
                   .ids_with_unverified_gap = {NodeId{2}}};
  health.recovery = Recovery{};
  health.write_ahead_log_bytes = UINT32_MAX;
  health.available_bytes = 0;
  health.bridge = BridgeStatus{};
  health.backup.is_on_same_disk = true;
  health.storage_error = health.sites.error = health.clock_fault = health.retention_error =
      health.codecs.error = health.programs.failure = health.programs.incomplete_run =
          health.backup.error = health.alarm_command_error = "invalid UTF-8: \xb0";
  return health;
}

void stop_daemon(Health& health) {
  health.node_error = "stopped";
  health.node_boot = {};
  health.node.reset();
  health.controllers.reset();
  health.other_pumps.reset();
  health.storage_error.reset();
  health.overdue_ids = health.unconfirmed_close_ids = std::nullopt;
}

/// The node has lost its RAM, and has heard nobody for a while.
void restart_daemon(Health& health) {
  health.node_boot = client::BootId{2};
  client::Status& node = *health.node;
  node.uptime_s = 2;
  node.key_suspect = kNoNode;
  node.route_suspects.clear();
  health.storage_error.reset();
  health.other_pumps = {.has_unheard_pump = true};
  health.controllers->entries.at(NodeId{2}).is_on_standby = false;
}

/// No task has a result yet, and the last usable site list is forgotten.
void restart_station(Health& health) {
  health.pending_tasks = {StationTask::kPrograms, StationTask::kBridge, StationTask::kBackups,
                          StationTask::kRetention, StationTask::kAlarmCommand};
  health.programs = {};
  health.backup = {};
  health.retention_error = health.alarm_command_error = std::nullopt;
  health.sites.index = std::make_shared<SiteIndex>();
  health.unlisted_ids = std::vector<NodeId>{};
  health.controllers->pending_move_ids.clear();
}

void fail_database_queries(Health& health) {
  health.controllers.reset();
  health.interrupted_ids = health.unlisted_ids = health.overdue_ids = health.unconfirmed_close_ids =
      std::nullopt;
  health.losses.reset();
  health.recovery.reset();
  health.clock_fault.reset();
  health.is_recovery_known = health.is_clock_known = false;
  health.write_ahead_log_bytes = 0;
  health.available_bytes.reset();
  health.programs.incomplete_run.reset();
  health.backup.is_on_same_disk = false;
}

void step_clock_back(Health& health) { health.time -= 4h; }

void omit_damaged_rows(Health& health) {
  health.controllers->has_storage_error = true;
  health.controllers->entries.clear();
  health.overdue_ids = health.unconfirmed_close_ids = std::vector<NodeId>{};
}

class AlarmContinuityTest : public testing::Test {
 protected:
  AlarmContinuityTest() {
    EXPECT_TRUE(write_file_atomically(log_path_, ""));
    start_station();
  }

  void start_station() {
    notifier_.emplace(
        directory_, fmt::format("echo $FIELDMESH_ALARM_STATE $FIELDMESH_ALARM_CODE >> {} && {}",
                                log_path_.native(), "[ $FIELDMESH_ALARM_CODE != undeliverable ]"));
    StationContext station(directory_, "");
    restore_alarms(station);
    alarms_ = station.last_alarms.get_value();
  }

  /// Returns the inactive alarms, once `health` has lasted long enough to be delivered.
  std::vector<std::string> evaluate_health(Health health) {
    for (int index = 0; index < 2; ++index) {
      health.last_alarms = alarms_;
      const AlarmSnapshot snapshot = make_alarm_snapshot(health);
      EXPECT_TRUE(save_alarm_file(directory_.get_alarm_path(), {snapshot}));
      notifier_->queue_changes(snapshot);
      alarms_ = snapshot.alarms;
    }
    std::vector<std::string> codes;
    for (const Alarm& alarm : evaluate_alarms(health)) {
      if (!alarm.message && alarm.code != std::string_view("node_down"))
        codes.emplace_back(alarm.code);
    }
    return codes;
  }

  void queue_lasting_alarms(std::initializer_list<const char*> codes) {
    AlarmSnapshot snapshot;
    for (const char* code : codes) snapshot.alarms[code] = {"warning", "text"};
    for (int index = 0; index < 2; ++index) notifier_->queue_changes(snapshot);
  }

  /// Returns the runs of the command since the previous call.
  std::vector<std::string> deliver_changes() {
    while (notifier_->deliver_next_change()) continue;
    std::vector<std::string> lines;
    std::ifstream log(log_path_);
    for (std::string line; std::getline(log, line);) {
      if (!line.ends_with("node_down")) lines.push_back(line);
    }
    EXPECT_TRUE(write_file_atomically(log_path_, ""));
    return lines;
  }

  TemporaryDirectory temporary_directory_;
  PumpDirectory directory_{temporary_directory_.get_path()};
  std::filesystem::path log_path_ = directory_.get_root() / "log";
  std::optional<AlarmNotifier> notifier_;
  ActiveAlarms alarms_;
};

TEST_F(AlarmContinuityTest, NoRestartOrStorageErrorClearsAnyAlarm) {
  ASSERT_THAT(evaluate_health(make_bad_health()), IsEmpty()) << "give each new alarm a cause";
  // The command gets neither `node_down` here, nor `alarm_command_failed`.
  const std::size_t delivered_count = evaluate_alarms({}).size() - 2;
  EXPECT_EQ(deliver_changes().size(), delivered_count);

  for (const auto apply_fault : {stop_daemon, restart_daemon, restart_station,
                                 fail_database_queries, omit_damaged_rows, step_clock_back}) {
    Health health = make_bad_health();
    apply_fault(health);
    for (const bool is_station_restarted : {false, true}) {
      if (is_station_restarted) start_station();
      EXPECT_THAT(evaluate_health(health), IsEmpty());
      EXPECT_THAT(deliver_changes(), IsEmpty());
    }
    EXPECT_THAT(evaluate_health(make_bad_health()), IsEmpty());
    EXPECT_THAT(deliver_changes(), IsEmpty());
  }

  evaluate_health(make_good_health());
  EXPECT_THAT(alarms_, IsEmpty());
  EXPECT_THAT(deliver_changes(), testing::AllOf(testing::SizeIs(delivered_count),
                                                testing::Each(testing::StartsWith("cleared "))));
}

TEST_F(AlarmContinuityTest, SuspectOfAnEarlierBootEndsWithItsRevocationOrTimeout) {
  for (const bool is_revoked : {false, true}) {
    evaluate_health(make_bad_health());
    Health health = make_good_health();
    health.node_boot = client::BootId{2};
    health.node->uptime_s = 600;
    evaluate_health(health);
    EXPECT_THAT(alarms_, ElementsAre(testing::Key("key_contested"), testing::Key("route_suspect")));
    if (is_revoked) health.controllers->revoked_ids.insert(kSuspect);
    if (!is_revoked) health.node->uptime_s = 901;
    evaluate_health(health);
    EXPECT_THAT(alarms_, IsEmpty());
  }
}

TEST_F(AlarmContinuityTest, UndeliveredChangesOutlastARestartAndAFailingAlarm) {
  queue_lasting_alarms({"undeliverable"});
  queue_lasting_alarms({"disk_low"});
  queue_lasting_alarms({});
  start_station();
  EXPECT_THAT(deliver_changes(),
              ElementsAre("raised undeliverable", "raised disk_low", "cleared disk_low"));
  EXPECT_THAT(notifier_->get_failure().value(), testing::HasSubstr("undeliverable"));
}

TEST_F(AlarmContinuityTest, QueueOfAFlappingAlarmIsBoundedAndEndsInItsState) {
  for (std::size_t index = 0; index < AlarmNotifier::kMaxQueuedCount; ++index) {
    queue_lasting_alarms({});
    queue_lasting_alarms({"disk_low"});
  }
  const std::vector<std::string> lines = deliver_changes();
  ASSERT_EQ(lines.size(), AlarmNotifier::kMaxQueuedCount - 1);
  for (std::size_t index = 0; index < lines.size(); ++index)
    EXPECT_EQ(lines[index], index % 2 == 0 ? "raised disk_low" : "cleared disk_low");
}

TEST_F(AlarmContinuityTest, FileOfTheReleasedVersionRepeatsNoDelivery) {
  ASSERT_TRUE(write_file_atomically(
      directory_.get_delivered_alarm_path(),
      R"({"alarms":[{"code":"disk_low","severity":"warning","message":"text"}],)"
      R"("unknown_alarms":[]})"));
  start_station();
  queue_lasting_alarms({"disk_low"});
  EXPECT_THAT(deliver_changes(), IsEmpty());
  queue_lasting_alarms({});
  EXPECT_THAT(deliver_changes(), ElementsAre("cleared disk_low"));
}

}  // namespace
}  // namespace fieldmesh::station
