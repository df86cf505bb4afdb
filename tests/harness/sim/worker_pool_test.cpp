#include "harness/sim/worker_pool.h"

#include <gmock/gmock.h>

#include "harness/sim/task_partition.h"

namespace fieldmesh::harness {
namespace {

TEST(WorkerPoolTest, EachCallRunsEveryTaskOnce) {
  for (const std::size_t thread_count : {1, 2, 9}) {
    std::vector<int> run_counts(5);
    WorkerPool pool(run_counts.size(), thread_count);
    for (int call_count = 1; call_count <= 2000; ++call_count) {
      pool.run_tasks([&](std::size_t task) {
        ++run_counts[task];
        return TaskStatus::kFinished;
      });
      ASSERT_THAT(run_counts, testing::Each(call_count));
    }
  }
}

TEST(WorkerPoolTest, ResumesATaskThatWaitsForALaterOne) {
  for (const std::size_t thread_count : {1, 3}) {
    WorkerPool pool(4, thread_count);
    for (int call_count = 0; call_count < 2000; ++call_count) {
      std::vector<std::size_t> order;
      pool.run_tasks([&](std::size_t task) {
        if (task < 3 && !pool.is_finished(task + 1)) return TaskStatus::kBlocked;
        order.push_back(task);
        return TaskStatus::kFinished;
      });
      ASSERT_THAT(order, testing::ElementsAre(3, 2, 1, 0));
    }
  }
}

TEST(WorkerPoolTest, RethrowsTheExceptionOfTheLowestTaskAndEndsBlockedOnes) {
  WorkerPool pool(6, 3);
  const auto resume_task = [](std::size_t task) {
    if (task >= 2) throw std::runtime_error(std::to_string(task));
    return task == 0 ? TaskStatus::kFinished : TaskStatus::kBlocked;
  };
  EXPECT_THAT([&] { pool.run_tasks(resume_task); },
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

TEST(ThreadGovernorTest, KeepsManyThreadsThatEachLoseAFewPercent) {
  ThreadGovernor governor(32);
  EXPECT_THAT(run_governor(governor, 31, 100), testing::Each(32U));
}

TEST(TaskPartitionTest, MinimizesTheHighestCostOfARange) {
  const std::vector<double> costs{1, 1, 1, 9, 2, 3, 4, 1};
  EXPECT_THAT(partition_tasks(costs, 1), testing::ElementsAre(0, 8));
  EXPECT_THAT(partition_tasks(costs, 2), testing::ElementsAre(0, 4, 8));
  EXPECT_EQ(find_max_range_cost(costs, partition_tasks(costs, 3)), 10);
  EXPECT_EQ(find_max_range_cost(costs, partition_tasks(costs, 6)), 9);
  EXPECT_EQ(partition_tasks(std::vector<double>(3), 2).back(), 3U);
}

}  // namespace
}  // namespace fieldmesh::harness
