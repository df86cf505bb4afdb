#include "pump_store/clock_spans.h"

#include <gtest/gtest.h>

#include "support/pump_store_fixture.h"

namespace fieldmesh {
namespace {

struct ClockSpansTest : testing::Test, SqliteFixture {};

TEST_F(ClockSpansTest, AgeIsTheUptimeThatTheSpansProve) {
  Database database(path, Database::Access::kReadWrite);
  // In hours: boot 1 has run for 10, with a step of 100 after 5. Boot 2 has run for 3, on a clock
  // that has stepped back. Boot 3 is running.
  database.execute_statement("DELETE FROM clock_spans");
  database.execute_statement(
      "INSERT INTO clock_spans SELECT column1, column2, column3 * ?1, column4 * ?1, column5 * ?1 "
      "FROM (VALUES (1, 1, 0, 0, 5), (2, 1, 100, 105, 110), (3, 2, 107, 108, 110), "
      "(4, 3, 200, 200, 201))",
      1h / 1ms);
  const auto compute_hours = [&](std::chrono::minutes time) {
    return compute_min_age(database, WallTime{time}, {3, WallTime{200h}}, WallTime{204h}) / 1h;
  };
  EXPECT_EQ(compute_hours(203h), 0) << "no span has this time";
  EXPECT_EQ(compute_hours(201h), 3);
  EXPECT_EQ(compute_hours(109h), 1 + 4) << "the later of two readings";
  EXPECT_EQ(compute_hours(107h + 58min), 2 + 3 + 4) << "just before a later boot's span";
  EXPECT_EQ(compute_hours(106h), 4 + 3 + 4);
  EXPECT_EQ(compute_hours(2h), 8 + 3 + 4);
}

}  // namespace
}  // namespace fieldmesh
