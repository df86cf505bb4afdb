// Runs batches of tasks that last only tens of microseconds, which is less than a thread takes to
// wake up. Workers therefore poll, and the pool uses only as many as have a core to themselves.
#pragma once

#include <atomic>
#include <ctime>
#include <functional>
#include <thread>
#include <vector>

#include "harness/sim/thread_governor.h"
#include "radio/prefetch.h"

namespace fieldmesh::harness {

class WorkerPool {
 public:
  using TaskFunction = std::function<void(std::size_t task_index)>;

  static constexpr std::size_t kMaxThreadCount = 32;

  /// `max_thread_count` includes the caller of run_batch().
  WorkerPool(std::size_t task_count, std::size_t max_thread_count, TaskFunction run_task);

  /// Runs every task once. Rethrows the exception of the lowest task that has failed.
  void run_batch();

 private:
  using HostClock = std::chrono::steady_clock;

  struct Batch {
    std::uint64_t number : 56 = 0;
    std::uint64_t thread_count : 8 = 0;
  };

  /// The consecutive tasks of one thread, whose cache therefore holds their data.
  struct alignas(kCacheLineBytes) Share {
    std::atomic<std::uint64_t> claimed_batch = 0;
    std::atomic<std::uint64_t> finished_batch = 0;
    std::exception_ptr exception;
  };

  void run_worker(const std::stop_token& stop_token, std::size_t thread_index);
  void try_run_share(Batch batch, std::size_t share_index);
  void update_thread_count();

  TaskFunction run_task_;
  std::size_t task_count_;
  std::vector<Share> shares_;
  alignas(kCacheLineBytes) std::atomic<Batch> batch_;
  alignas(kCacheLineBytes) std::size_t thread_count_;
  ThreadGovernor governor_;
  HostClock::time_point sampled_at_ = HostClock::now();
  std::clock_t sampled_cpu_time_ = std::clock();
  std::vector<std::jthread> workers_;
};

}  // namespace fieldmesh::harness
