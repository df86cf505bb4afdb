#include "harness/sim/worker_pool.h"

#include <utility>

namespace fieldmesh::harness {
namespace {

/// Spans several scheduler ticks, at which the kernel updates the CPU time of other threads.
constexpr Duration kSampleInterval = 50ms;
/// A worker that has seen no task for this long sleeps between its polls.
constexpr Duration kIdleTimeout = 100ms;
constexpr Duration kIdlePollInterval = 5ms;
/// After this many polls of its own tasks without progress, a thread tries those of the others.
constexpr unsigned kPollsPerSteal = 64;

/// Leaves the execution units to the core's other hardware thread.
void pause_cpu() {
#ifdef __x86_64__
  for (int count = 0; count < 4; ++count) __builtin_ia32_pause();
#endif
}

}  // namespace

WorkerPool::WorkerPool(std::size_t task_count, std::size_t max_thread_count)
    : tasks_(task_count),
      thread_count_(
          std::clamp<std::size_t>(std::min(max_thread_count, task_count), 1, kMaxThreadCount)),
      governor_(thread_count_) {
  for (std::size_t index = 1; index < thread_count_; ++index) {
    workers_.emplace_back(
        [this, index](const std::stop_token& token) { run_worker(token, index); });
  }
}

void WorkerPool::run_tasks(const TaskFunction& resume_task) {
  resume_task_ = &resume_task;
  has_failed_ = false;
  unfinished_count_ = tasks_.size();
  // is_finished() must be false for all tasks before a worker can start one.
  for (Task& task : tasks_) {
    task.exception = nullptr;
    task.state.store(TaskState::kRunning, std::memory_order_relaxed);
  }
  for (Task& task : tasks_) task.state.store(TaskState::kSuspended, std::memory_order_release);
  run_until_finished(0);
  if (!workers_.empty()) update_thread_count();
  for (const Task& task : tasks_) {
    if (task.exception) std::rethrow_exception(task.exception);
  }
}

void WorkerPool::run_worker(const std::stop_token& stop_token, std::size_t thread_index) {
  HostClock::time_point idle_since = HostClock::now();
  while (!stop_token.stop_requested()) {
    const bool is_enabled = thread_index < thread_count_;
    if (is_enabled && unfinished_count_ > 0) {
      run_until_finished(thread_index);
      idle_since = HostClock::now();
    } else if (is_enabled && HostClock::now() - idle_since < kIdleTimeout) {
      std::this_thread::yield();
    } else {
      std::this_thread::sleep_for(kIdlePollInterval);
    }
  }
}

/// A thread prefers an equal range of the tasks, so that its cache holds their data. Two threads
/// share a task at the border of their ranges.
void WorkerPool::run_until_finished(std::size_t thread_index) {
  unsigned poll_count = 0;
  while (unfinished_count_ > 0) {
    const std::size_t thread_count = thread_count_;
    if (thread_index >= thread_count) return;
    const std::size_t begin = thread_index * tasks_.size() / thread_count;
    const std::size_t end = ((thread_index + 1) * tasks_.size() + thread_count - 1) / thread_count;
    if (try_resume_tasks(begin, end)) {
      poll_count = 0;
    } else if (++poll_count % kPollsPerSteal != 0) {
      pause_cpu();
    } else if (!try_steal_task(end, begin + tasks_.size())) {
      std::this_thread::yield();
    }
  }
}

bool WorkerPool::try_resume_tasks(std::size_t begin, std::size_t end) {
  bool has_advanced = false;
  for (std::size_t index = begin; index < end; ++index) has_advanced |= try_resume_task(index);
  return has_advanced;
}

bool WorkerPool::try_steal_task(std::size_t begin, std::size_t end) {
  for (std::size_t index = begin; index < end; ++index) {
    if (try_resume_task(index % tasks_.size())) return true;
  }
  return false;
}

bool WorkerPool::try_resume_task(std::size_t task_index) {
  Task& task = tasks_[task_index];
  TaskState state = task.state;
  if (state != TaskState::kSuspended ||
      !task.state.compare_exchange_strong(state, TaskState::kRunning)) {
    return false;
  }
  TaskStatus status = TaskStatus::kFinished;
  try {
    status = (*resume_task_)(task_index);
  } catch (...) {
    task.exception = std::current_exception();
    has_failed_ = true;
  }
  const bool has_ended =
      status == TaskStatus::kFinished || (status == TaskStatus::kBlocked && has_failed_);
  task.state.store(has_ended ? TaskState::kFinished : TaskState::kSuspended,
                   std::memory_order_release);
  if (has_ended) --unfinished_count_;
  return status != TaskStatus::kBlocked;
}

void WorkerPool::update_thread_count() {
  const HostClock::time_point now = HostClock::now();
  if (now - sampled_at_ < kSampleInterval) return;
  const std::chrono::duration<double> elapsed = now - std::exchange(sampled_at_, now);
  const std::clock_t cpu_time = std::clock();
  const auto cpu_ticks = static_cast<double>(cpu_time - std::exchange(sampled_cpu_time_, cpu_time));
  thread_count_ = governor_.update_thread_count(cpu_ticks / CLOCKS_PER_SEC / elapsed.count());
}

}  // namespace fieldmesh::harness
