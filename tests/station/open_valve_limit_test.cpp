#include "daemon/open_valve_limit.h"

#include "support/transport/valve_fixture.h"

namespace fieldmesh::test {
namespace {

struct OpenValveLimitTest : ValveTest {
  HostClocks read_clocks() {
    return {environment.get_wall_time(), /*boot_id=*/1,
            std::chrono::floor<std::chrono::milliseconds>(environment.now.time_since_epoch())};
  }
  daemon::OpenValveLimit make_limit() {
    return {*pump.transport,
            pump.disk.pump_store,
            {[this] { return read_clocks(); }, [this] { return events; },
             [this](WallTime time) { return environment.get_wall_time() - time; }},
            /*max_count=*/1};
  }

  static constexpr NodeId kOtherId{999};
  std::vector<ValveEvent> events;
};

TEST_F(OpenValveLimitTest, OpenThatTheDiskHasRefusedDoesNotReplaceARunningOne) {
  daemon::OpenValveLimit limit = make_limit();
  limit.check_open(kControllerId, std::nullopt);
  limit.record_open(kControllerId, open_valve(30min), 31min);
  run_for(5s);
  pump.disk.pump_store.set_disk_full(true);
  const auto id = pump.transport->stage_valve_command(kControllerId, {ValveAction::kOpen, 5s, 5s});
  limit.record_open(kControllerId, id.value(), 10s);
  ASSERT_FALSE(pump.transport->commit_commands());
  pump.disk.pump_store.set_disk_full(false);
  run_for(1min);
  ASSERT_TRUE(controller.is_valve_open);
  EXPECT_THROW(limit.check_open(kOtherId, std::nullopt), client::RequestFailure);
}

TEST_F(OpenValveLimitTest, ExpiredOpenDoesNotRenewAnEndedOneAtARestart) {
  open_valve(30min);
  run_for(5s);
  path.settings.drop_filter = drop_all;
  EXPECT_THROW(make_limit().check_open(kOtherId, std::nullopt), client::RequestFailure);
  run_for(1h);
  open_valve(30min, 5s);
  events = {{kControllerId, ValveEventKind::kProgramOpen, read_clocks()}};
  run_for(10s);
  pump.restart_node();
  EXPECT_NO_THROW(make_limit().check_open(kOtherId, std::nullopt));
}

}  // namespace
}  // namespace fieldmesh::test
