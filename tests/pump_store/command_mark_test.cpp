#include "pump_store/command_mark.h"

#include <gtest/gtest.h>

#include <random>

#include "support/pump_store_fixture.h"

namespace fieldmesh {
namespace {

struct CommandMarkTest : testing::Test, SqliteFixture {};

Command make_marked_command(std::uint32_t destination, std::uint32_t sequence, bool is_failed) {
  return {.destination = NodeId{destination},
          .id = {kStream, SequenceNumber{sequence}},
          .state = is_failed ? MessageState::kFailed : MessageState::kQueued};
}

TEST_F(CommandMarkTest, MaintainedCountsEqualThoseOfTheTables) {
  const Database reader(path, Database::Access::kReadOnly);
  std::mt19937 random(1);
  const auto draw_id = [&random] { return static_cast<std::uint32_t>(1 + random() % 12); };
  for (int round = 0; round < 20; ++round) {
    ASSERT_EQ(store->query_command_mark(), query_command_mark(reader)) << round;
    PumpBatch batch;
    for (int index = 0; index < 4; ++index) {
      batch.controllers.push_back({NodeId{draw_id()}, {1}});
      batch.commands.push_back(make_marked_command(7, draw_id(), random() % 2 == 0));
    }
    ASSERT_TRUE(store->commit_batch(batch));
  }
}

TEST_F(CommandMarkTest, CostOfACommitDoesNotGrowWithTheHistory) {
  store.reset();
  Database database = open_station_database(path).value();
  InstructionCounter instructions(database);
  store.emplace(std::move(database), clock, 0);
  PumpBatch history;
  for (std::uint32_t id = 1; id <= 2000; ++id)
    history.commands.push_back(make_marked_command(id, 0, /*is_failed=*/true));
  ASSERT_TRUE(store->commit_batch(history));
  EXPECT_EQ(store->query_command_mark().failed_count, 2000);

  instructions.take_count();
  ASSERT_TRUE(store->commit_batch({.commands = {make_marked_command(1, 1, /*is_failed=*/true)}}));
  EXPECT_EQ(store->query_command_mark().failed_count, 2001);
  EXPECT_LT(instructions.take_count(), 1000);
  store.reset();  // Its connection calls `instructions`.
}

}  // namespace
}  // namespace fieldmesh
