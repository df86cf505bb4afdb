// Runs tasks that wait for each other every few microseconds, which is less than a thread takes to
// wake up. Workers therefore poll, and the pool uses only as many as have a core to themselves.
//
// Each thread runs a range of the tasks, and the ranges follow the tasks' measured costs. No thread
// steals: moving a task's data to another core's cache takes longer than the wait that it saves.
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
  /// Runs a short part of a task. Calls for one task never overlap.
  using TaskFunction = std::function<TaskStatus(std::size_t task_index)>;

  static constexpr std::size_t kMaxThreadCount = 32;

  /// `max_thread_count` includes the caller of run_tasks().
  WorkerPool(std::size_t task_count, std::size_t max_thread_count);

  /// Calls `resume_task` for every task until it has finished. An exception ends its own task and
  /// then any that is blocked. That of the lowest task is rethrown.
  void run_tasks(const TaskFunction& resume_task);
  /// For a task that waits for another one to finish.
  bool is_finished(std::size_t task_index) const {
    return tasks_[task_index].finished_run_count == run_count_;
  }

 private:
  using HostClock = std::chrono::steady_clock;

  struct alignas(kCacheLineBytes) Task {
    std::atomic<std::uint64_t> finished_run_count = 0;
    /// Since the last sample.
    HostClock::duration busy_time{};
    std::exception_ptr exception;
  };

  struct alignas(kCacheLineBytes) Worker {
    std::atomic<bool> is_enabled = true;
    /// Set by run_tasks(), and cleared by the worker when its tasks have finished.
    std::atomic<bool> has_work = false;
  };

  void run_worker(const std::stop_token& stop_token, std::size_t thread_index);
  void run_own_tasks(std::size_t thread_index);
  TaskStatus resume_task(std::size_t task_index);
  void update_assignment();

  std::vector<Task> tasks_;
  /// By thread index. The caller of run_tasks() has index 0.
  std::vector<Worker> workers_;
  /// Smoothed over several samples.
  std::vector<double> task_costs_;
  /// Of the ranges of tasks of the enabled threads.
  std::vector<std::size_t> boundaries_;
  const TaskFunction* resume_task_ = nullptr;
  std::uint64_t run_count_ = 0;
  std::atomic<bool> has_failed_ = false;
  ThreadGovernor governor_;
  HostClock::time_point sampled_at_ = HostClock::now();
  std::clock_t sampled_cpu_time_ = std::clock();
  std::vector<std::jthread> threads_;
};

}  // namespace fieldmesh::harness
