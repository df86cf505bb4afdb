#include "station/service/health.h"

#include <gmock/gmock.h>

namespace fieldmesh::station {
namespace {

using testing::HasSubstr;

struct HealthTest : testing::Test {
  /// Returns an empty string unless the alarm is active.
  std::string get_alarm_message(std::string_view code) const {
    for (const Alarm& alarm : evaluate_alarms(health)) {
      if (alarm.code == code) return alarm.message.value_or("");
    }
    return "no such alarm";
  }

  Health health{
      .time = kEarliestValidWallTime, .node = client::Status{}, .controllers = ControllerTable{}};
  ControllerEntry& controller = health.controllers->entries[NodeId{17}];
};

TEST_F(HealthTest, ContestedKeyRaisesAnAlarm) {
  EXPECT_EQ(get_alarm_message("key_contested"), "");
  health.node = Json(client::Status{}).get<client::Status>();
  controller = {.state = ControllerState::kCurrent,
                .diagnostics = Diagnostics{.report = {.key_suspect = NodeId{9}}}};
  EXPECT_THAT(get_alarm_message("key_contested"), HasSubstr("(9 according to 1 node(s))"));
  health.node = Json(client::Status{.key_suspect = NodeId{9}}).get<client::Status>();
  EXPECT_THAT(get_alarm_message("key_contested"), HasSubstr("(9 according to 2 node(s)); revoke"));
  controller.state = ControllerState::kRevoked;
  EXPECT_THAT(get_alarm_message("key_contested"), HasSubstr("(9 according to 1 node(s))"));
  health.controllers->revoked_ids.insert(NodeId{9});
  EXPECT_EQ(get_alarm_message("key_contested"), "");
}

TEST_F(HealthTest, SilenceRaisesAnAlarmHoursBeforeTheOutboxFills) {
  EXPECT_EQ(get_alarm_message("outbox_filling"), "") << "the controller is not installed yet";
  controller = {.state = ControllerState::kCurrent, .last_seen_at = health.time - 119min};
  EXPECT_EQ(get_alarm_message("outbox_filling"), "");
  health.time += 2min;
  EXPECT_THAT(get_alarm_message("outbox_filling"), HasSubstr("(17)"));
}

TEST_F(HealthTest, RevocationEndsTheAlarmOfAClone) {
  controller.diagnostics = Diagnostics{.cloned_at = to_pump_time(health.time.time_since_epoch())};
  EXPECT_THAT(get_alarm_message("identity_cloned"), HasSubstr("(17)"));
  controller.state = ControllerState::kRevoked;
  EXPECT_EQ(get_alarm_message("identity_cloned"), "");
}

TEST_F(HealthTest, AlarmsNameSites) {
  health.sites.index =
      std::make_shared<SiteIndex>(std::vector<Site>{{.id = NodeId{17}, .name = "Long Acre"}});
  health.interrupted_ids = {NodeId{17}, NodeId{18}};
  EXPECT_THAT(get_alarm_message("irrigation_interrupted"), HasSubstr(R"((17 "Long Acre", 18))"));
}

}  // namespace
}  // namespace fieldmesh::station
