// Runs tasks that wait for each other every few microseconds, which is less than a thread takes to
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

enum class TaskStatus : std::uint8_t {
  /// The call did nothing, because the task waits for another one.
  kBlocked,
  kAdvanced,
  kFinished,
};

class WorkerPool {
 public:
  /// Runs a task until it would have to wait. Calls for one task never overlap.
  using TaskFunction = std::function<TaskStatus(std::size_t task_index)>;

  static constexpr std::size_t kMaxThreadCount = 32;

  /// `max_thread_count` includes the caller of run_tasks().
  WorkerPool(std::size_t task_count, std::size_t max_thread_count);

  /// Calls `resume_task` for every task until it has finished. An exception ends its own task and
  /// then any that is blocked. That of the lowest task is rethrown.
  void run_tasks(const TaskFunction& resume_task);
  /// For a task that waits for another one to finish.
  bool is_finished(std::size_t task_index) const {
    return tasks_[task_index].state == TaskState::kFinished;
  }

 private:
  using HostClock = std::chrono::steady_clock;

  enum class TaskState : std::uint8_t { kFinished, kSuspended, kRunning };

  struct alignas(kCacheLineBytes) Task {
    std::atomic<TaskState> state = TaskState::kFinished;
    std::exception_ptr exception;
  };

  void run_worker(const std::stop_token& stop_token, std::size_t thread_index);
  void run_until_finished(std::size_t thread_index);
  /// Each returns true if a task has advanced.
  bool try_resume_tasks(std::size_t begin, std::size_t end);
  bool try_steal_task(std::size_t begin, std::size_t end);
  bool try_resume_task(std::size_t task_index);
  void update_thread_count();

  std::vector<Task> tasks_;
  const TaskFunction* resume_task_ = nullptr;
  std::atomic<bool> has_failed_ = false;
  std::atomic<std::size_t> thread_count_;
  alignas(kCacheLineBytes) std::atomic<std::size_t> unfinished_count_ = 0;
  alignas(kCacheLineBytes) ThreadGovernor governor_;
  HostClock::time_point sampled_at_ = HostClock::now();
  std::clock_t sampled_cpu_time_ = std::clock();
  std::vector<std::jthread> workers_;
};

}  // namespace fieldmesh::harness
