#include <gtest/gtest.h>

#include <thread>

#include "support/pump_store_fixture.h"

namespace fieldmesh {
namespace {

TEST(DeferredScriptTest, SlowScriptDoesNotRunAgainWithEachTransaction) {
  // On a disk, space that another process frees would make a retry due.
  Database database(":memory:", Database::Access::kReadWrite);
  int run_count = 0;
  sqlite3_create_function(
      database.get_handle(), "run_slowly", 0, SQLITE_UTF8, &run_count,
      [](sqlite3_context* context, int /*count*/, sqlite3_value** /*values*/) {
        ++*static_cast<int*>(sqlite3_user_data(context));
        std::this_thread::sleep_for(300ms);
      },
      nullptr, nullptr);
  // A nonzero result makes each commit fail.
  sqlite3_commit_hook(
      database.get_handle(), [](void* /*argument*/) { return 1; }, nullptr);
  database.commit_or_defer_script("CREATE TABLE added AS SELECT 7, run_slowly()");

  const int initial_run_count = run_count;
  for (int attempt = 0; attempt < 3; ++attempt)
    EXPECT_THROW(database.run_transaction([] {}), DatabaseError);
  EXPECT_EQ(run_count, initial_run_count);
  EXPECT_EQ(database.query_integer<int>("SELECT * FROM added"), 7);
}

}  // namespace
}  // namespace fieldmesh
