#include "support/transport/testbed.h"

namespace fieldmesh::test {
namespace {

struct DiagnosticsTest : SessionTest {
  ControllerRecord load_record() const {
    return parse_controller_row(pump.disk.pump_store.load_controllers().at(0));
  }
  template <typename Function>
  void send_readings_for(Duration duration, Function change_state) {
    for (; duration > 0s; duration -= 30s) {
      change_state();
      controller.send_messages(1);
      run_for(30s);
    }
  }
};

TEST_F(DiagnosticsTest, CountsRestartsWithoutContactAndSuspectsNoClone) {
  const Disk backup = controller.disk;
  for (int count = 0; count < 3; ++count) controller.restart_node();
  run_for(1min);
  EXPECT_EQ(load_record().report.boot_count, 4);
  controller.restart_node(backup);
  run_for(1min);
  for (const Datagram& datagram : std::vector(path.history)) deliver_datagram(datagram);
  run_for(1min);
  EXPECT_EQ(load_record().cloned_at, PumpTime{});
}

TEST_F(DiagnosticsTest, BusyControllerReportsItsNewNextHop) {
  send_readings_for(5min, [this] { path.settings.uplink = {NodeId{9}, -3, 80}; });
  EXPECT_THAT(load_record().report.uplink, testing::FieldsAre(NodeId{9}, -3, 80));
  EXPECT_EQ(path.count_segments(SegmentType::kKeepalive), 1);
}

TEST_F(DiagnosticsTest, ConstantChangeCostsFarControllerFewSegments) {
  path.settings.uplink.cost = 10 * LinkReport::kUnitCost;
  std::uint32_t change_count = 0;
  send_readings_for(24h, [&] {
    path.settings.uplink.neighbor = NodeId{++change_count};
    controller.transport->set_battery_percent(change_count % 2);
  });
  EXPECT_LT(path.count_segments(SegmentType::kKeepalive), change_count * 4 / 100);
}

TEST_F(DiagnosticsTest, FarmStatusListsABatteryBelowTwentyPercentAsTheMetricDoes) {
  for (const std::uint8_t percent : Bytes<2>{20, 19}) {
    controller.transport->set_battery_percent(percent);
    send_readings_for(5min, [] {});
    ASSERT_EQ(load_record().battery_percent, percent);
    const PumpStatus status = pump.transport->get_summary_exchange().get_publisher().build_status();
    EXPECT_EQ(status.low_batteries.size(), percent == 19 ? 1U : 0U);
  }
}

TEST_F(DiagnosticsTest, BusyControllerRepeatsALostBatteryReportUntilItIsConfirmed) {
  path.settings.uplink.cost = 10 * LinkReport::kUnitCost;
  send_readings_for(5min, [] {});
  path.settings.drop_filter = [](const Datagram& datagram) {
    return datagram.has_type(SegmentType::kKeepalive);
  };
  controller.transport->set_battery_percent(5);
  send_readings_for(30s, [] {});
  ASSERT_NE(load_record().battery_percent, 5);
  path.settings.drop_filter = {};
  send_readings_for(2min, [] {});
  EXPECT_EQ(load_record().battery_percent, 5);
  const auto keepalive_count = path.count_segments(SegmentType::kKeepalive);
  send_readings_for(1h, [] {});
  EXPECT_EQ(path.count_segments(SegmentType::kKeepalive), keepalive_count);
}

TEST_F(DiagnosticsTest, ReplacedBootsAreStored) {
  const std::uint32_t first_boot_id = load_record().report.boot_id;
  controller.restart_node();
  run_for(1min);
  pump.restart_node();
  run_for(1min);
  ControllerRecord record = load_record();
  EXPECT_TRUE(record.clones.record_boot(first_boot_id, record.report.boot_id));
}

TEST_F(DiagnosticsTest, ReportsTheOutboxLevel) {
  path.settings.drop_filter = [](const Datagram& datagram) {
    return datagram.has_type(SegmentType::kUpApplication);
  };
  controller.send_messages(620);
  run_for(5min);
  EXPECT_EQ(load_record().report.queued_count, 620);
  EXPECT_NEAR(load_record().report.outbox_percent, 50, 2);
}

TEST_F(DiagnosticsTest, PingMeasuresTheRoundTripAndListsLinks) {
  ASSERT_TRUE(pump.transport->send_ping(kControllerId));
  run_for(1s);
  const PingResult result = pump.transport->find_ping_result(kControllerId).value();
  EXPECT_NEAR(static_cast<double>(result.round_trip / 1ms), 100, 1);
  EXPECT_THAT(result.reply.links, testing::ElementsAre(testing::FieldsAre(NodeId{7}, 12, 48)));
  EXPECT_FALSE(pump.transport->send_ping(NodeId{99}));
}

}  // namespace
}  // namespace fieldmesh::test
