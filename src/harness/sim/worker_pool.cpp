#include "harness/sim/worker_pool.h"

#include <utility>

namespace fieldmesh::harness {
namespace {

/// Spans several scheduler ticks, at which the kernel updates the CPU time of other threads.
constexpr Duration kSampleInterval = 50ms;
/// A worker that has seen no batch for this long sleeps between its polls.
constexpr Duration kIdleTimeout = 100ms;
constexpr Duration kIdlePollInterval = 5ms;

/// Polls for a few microseconds, and then offers the core to any other thread.
template <typename Condition>
bool poll_briefly(Condition condition) {
  constexpr int kPollCount = 20'000;
  for (int count = 0; count < kPollCount; ++count) {
    if (condition()) return true;
  }
  std::this_thread::yield();
  return false;
}

}  // namespace

WorkerPool::WorkerPool(std::size_t task_count, std::size_t max_thread_count, TaskFunction run_task)
    : run_task_(std::move(run_task)),
      tasks_(task_count),
      thread_count_(std::clamp<std::size_t>(max_thread_count, 1, task_count)),
      governor_(thread_count_) {
  for (std::size_t index = 1; index < thread_count_; ++index) {
    workers_.emplace_back(
        [this, index](const std::stop_token& token) { run_worker(token, index); });
  }
}

void WorkerPool::run_batch() {
  if (workers_.empty()) {
    for (std::size_t index = 0; index < tasks_.size(); ++index) run_task_(index);
    return;
  }
  const std::uint64_t batch = ++batch_;
  run_unclaimed_tasks(batch, 0);
  update_thread_count();
  const std::uint64_t final_count = batch * tasks_.size();
  while (!poll_briefly([&] { return finished_task_count_ == final_count; })) {
  }
  if (!has_failed_) return;
  for (const Task& task : tasks_) {
    if (task.exception) std::rethrow_exception(task.exception);
  }
}

void WorkerPool::run_worker(const std::stop_token& stop_token, std::size_t thread_index) {
  std::uint64_t batch = 0;
  HostClock::time_point idle_since = HostClock::now();
  while (!stop_token.stop_requested()) {
    const bool is_enabled = thread_index < thread_count_;
    if (is_enabled && batch != batch_) {
      batch = batch_;
      run_unclaimed_tasks(batch, thread_index);
      idle_since = HostClock::now();
    } else if (is_enabled && HostClock::now() - idle_since < kIdleTimeout) {
      poll_briefly([&] { return batch != batch_; });
    } else {
      std::this_thread::sleep_for(kIdlePollInterval);
    }
  }
}

/// A thread starts with its own share, whose data is in its cache, and then takes tasks from the
/// ends of the other shares. A batch therefore never waits for a worker to start.
void WorkerPool::run_unclaimed_tasks(std::uint64_t batch, std::size_t thread_index) {
  const std::size_t task_count = tasks_.size();
  const std::size_t thread_count = std::max(thread_count_.load(), thread_index + 1);
  const std::size_t begin = thread_index * task_count / thread_count;
  const std::size_t end = (thread_index + 1) * task_count / thread_count;
  std::size_t finished_count = 0;
  for (std::size_t index = begin; index < end; ++index) {
    if (try_run_task(batch, index)) ++finished_count;
  }
  finished_task_count_ += finished_count;
  for (std::size_t index = begin + task_count; index-- > end;) {
    if (try_run_task(batch, index % task_count)) ++finished_task_count_;
  }
}

bool WorkerPool::try_run_task(std::uint64_t batch, std::size_t task_index) {
  Task& task = tasks_[task_index];
  std::uint64_t expected = batch - 1;
  if (task.claimed_batch != expected ||
      !task.claimed_batch.compare_exchange_strong(expected, batch)) {
    return false;
  }
  try {
    run_task_(task_index);
  } catch (...) {
    task.exception = std::current_exception();
    has_failed_ = true;
  }
  return true;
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
