// Runs batches of tasks that last only tens of microseconds, which is less than a thread takes to
// wake up. Workers therefore poll, and the pool uses only as many as have a core to themselves.
#pragma once

#include <atomic>
#include <ctime>
#include <functional>
#include <thread>
#include <vector>

#include "core/base/prefetch.h"
#include "harness/sim/thread_governor.h"

namespace fieldmesh::harness {

class WorkerPool {
 public:
  using TaskFunction = std::function<void(std::size_t task_index)>;

  /// `max_thread_count` includes the caller of run_batch().
  WorkerPool(std::size_t task_count, std::size_t max_thread_count, TaskFunction run_task);

  /// Runs every task once. Rethrows the exception of the lowest task that has failed.
  void run_batch();

 private:
  using HostClock = std::chrono::steady_clock;

  struct alignas(kCacheLineBytes) Task {
    std::atomic<std::uint64_t> claimed_batch = 0;
    std::exception_ptr exception;
  };

  void run_worker(const std::stop_token& stop_token, std::size_t thread_index);
  void run_unclaimed_tasks(std::uint64_t batch, std::size_t thread_index);
  bool try_run_task(std::uint64_t batch, std::size_t task_index);
  void update_thread_count();

  TaskFunction run_task_;
  std::vector<Task> tasks_;
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> batch_ = 0;
  std::atomic<std::size_t> thread_count_;
  std::atomic<bool> has_failed_ = false;
  /// Over all batches.
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> finished_task_count_ = 0;
  alignas(kCacheLineBytes) ThreadGovernor governor_;
  HostClock::time_point sampled_at_ = HostClock::now();
  std::clock_t sampled_cpu_time_ = std::clock();
  std::vector<std::jthread> workers_;
};

}  // namespace fieldmesh::harness
