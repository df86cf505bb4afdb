#include "harness/sim/worker_pool.h"

#include <gmock/gmock.h>

namespace fieldmesh::harness {
namespace {

TEST(WorkerPoolTest, EachBatchRunsEveryTaskOnce) {
  for (const std::size_t thread_count : {1, 2, 9}) {
    std::vector<int> run_counts(5);
    WorkerPool pool(run_counts.size(), thread_count, [&](std::size_t task) { ++run_counts[task]; });
    for (int batch = 1; batch <= 2000; ++batch) {
      pool.run_batch();
      ASSERT_THAT(run_counts, testing::Each(batch));
    }
  }
}

TEST(WorkerPoolTest, RethrowsTheExceptionOfTheLowestTask) {
  WorkerPool pool(6, 3, [](std::size_t task) {
    if (task >= 2) throw std::runtime_error(std::to_string(task));
  });
  EXPECT_THAT([&] { pool.run_batch(); },
              testing::ThrowsMessage<std::runtime_error>(testing::StrEq("2")));
}

/// Returns the thread counts of `sample_count` samples on a host with `free_core_count` cores.
std::vector<std::size_t> run_governor(ThreadGovernor& governor, std::size_t free_core_count,
                                      std::size_t sample_count) {
  std::vector<std::size_t> counts(sample_count);
  for (std::size_t& count : counts) {
    count = governor.update_thread_count(static_cast<double>(free_core_count));
  }
  return counts;
}

TEST(ThreadGovernorTest, RarelyExceedsTheFreeCoresAndRecovers) {
  for (const std::size_t free_core_count : {1, 2, 3}) {
    ThreadGovernor governor(4);
    const std::vector<std::size_t> counts = run_governor(governor, free_core_count, 1000);
    EXPECT_GE(std::ranges::count(counts, free_core_count), 970);
    EXPECT_EQ(run_governor(governor, 4, 70).back(), 4U);
  }
}

}  // namespace
}  // namespace fieldmesh::harness
