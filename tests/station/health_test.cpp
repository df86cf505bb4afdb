#include "station/health.h"

#include <gmock/gmock.h>

#include <cmath>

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

TEST_F(HealthTest, ClosedDutyKeyAndUnprovenIdsRaiseAnAlarm) {
  const auto get_message = [this](const client::DutyKeyStatus& key) {
    health.node = Json(client::Status{.duty_key = key}).get<client::Status>();
    return get_alarm_message("revocations_unproven");
  };
  EXPECT_EQ(get_message({.serial = 3, .used_count = 1}), "");
  EXPECT_THAT(get_message({.serial = 3, .closed_serial = 2}), HasSubstr("--void 2"));
  EXPECT_THAT(get_message({.serial = 3, .unproven_ids = {NodeId{9}}}), HasSubstr("revoked 9,"));
}

TEST_F(HealthTest, RouteSuspectsAreNamedWithTheirReporters) {
  EXPECT_EQ(get_alarm_message("route_suspect"), "");
  health.node = Json(client::Status{.route_suspects = {{NodeId{9}, {NodeId{4}, NodeId{5}}},
                                                       {NodeId{4}, {NodeId{9}}}}})
                    .get<client::Status>();
  EXPECT_THAT(get_alarm_message("route_suspect"),
              HasSubstr("(9 according to 2 nodes; 4 according to only 9); revoke"));
}

TEST_F(HealthTest, SilentAreaIsLocatedButScatteredSilenceIsNone) {
  // Ids 100 to 499 form a grid of 20 by 20 sites, 100 m apart.
  std::vector<Site> sites;
  for (int row = 0; row < 20; ++row) {
    for (int column = 0; column < 20; ++column) {
      sites.push_back({.id = static_cast<NodeId>(100 + 20 * row + column),
                       .position = SitePosition{100.0 * column, 100.0 * row}});
    }
  }
  health.sites.index = std::make_shared<SiteIndex>(sites);
  const auto set_silence = [&](Duration silence, auto is_silent) {
    for (const Site& site : sites) {
      health.controllers->entries[site.id] = {
          .state = ControllerState::kCurrent,
          .last_seen_at = std::chrono::time_point_cast<WallTime::duration>(
              health.time - (is_silent(site) ? silence : 30s))};
    }
  };
  const auto is_jammed = [](const Site& site) {
    return std::hypot(site.position->x_m - 600, site.position->y_m - 1200) < 450;
  };
  health.node->uptime_s = 3600;
  set_silence(1h, [](const Site& site) { return to_underlying(site.id) % 7 == 0; });
  EXPECT_EQ(get_alarm_message("silent_area"), "");
  set_silence(2min, is_jammed);
  EXPECT_EQ(get_alarm_message("silent_area"), "");
  set_silence(4min, is_jammed);
  EXPECT_THAT(get_alarm_message("silent_area"),
              HasSubstr("(69 within 447 m of x = 600 m, y = 1200 m, around 346)"));
  health.node->uptime_s = 60;
  EXPECT_EQ(get_alarm_message("silent_area"), "") << "the pump was down";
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
  health.interrupted_ids = std::vector{NodeId{17}, NodeId{18}};
  EXPECT_THAT(get_alarm_message("irrigation_interrupted"), HasSubstr(R"((17 "Long Acre", 18))"));
}

}  // namespace
}  // namespace fieldmesh::station
