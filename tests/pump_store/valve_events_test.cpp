#include "pump_store/valve_events.h"

#include <gtest/gtest.h>

#include "support/pump_store_fixture.h"

namespace fieldmesh {
namespace {

struct ValveEventsTest : testing::Test, SqliteFixture {};

TEST_F(ValveEventsTest, EventOfAnEarlierBootAgesByTheProvenUptime) {
  Database database(path, Database::Access::kReadWrite);
  // Boot 1 has run for 100 s, with a step of its clock, and boot 2 for 30 s. Boot 3 is running.
  database.execute_statement("DELETE FROM clock_spans");
  database.execute_statement(
      "INSERT INTO clock_spans VALUES (1, 1, 0, 0, 50000), (2, 1, 900000, 960000, 1000000), "
      "(3, 2, 5000000, 5001000, 5030000), (4, 3, 6000000, 6001000, 6500000)");
  // The last boot id has no span.
  const std::vector<std::pair<std::uint64_t, std::chrono::milliseconds>> times{
      {1, 40s}, {2, 45s}, {3, 20s}, {9, 20s}};
  for (const auto& [boot_id, uptime] : times) {
    write_valve_event(
        database,
        {static_cast<NodeId>(boot_id), ValveEventKind::kOperatorOpen, {{}, boot_id, uptime}});
  }
  std::vector<std::int64_t> uptimes_s;
  for (const ValveEvent& event : load_rebased_valve_events(database, 3)) {
    EXPECT_EQ(event.time.boot_id, 3U);
    uptimes_s.push_back(event.time.uptime / 1s);
  }
  EXPECT_EQ(uptimes_s, (std::vector<std::int64_t>{-90, 0, 20, 0}));
}

}  // namespace
}  // namespace fieldmesh
