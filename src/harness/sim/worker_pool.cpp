#include "harness/sim/worker_pool.h"

#include <utility>

#include "harness/sim/task_partition.h"

namespace fieldmesh::harness {
namespace {

/// Spans several scheduler ticks, at which the kernel updates the CPU time of other threads.
constexpr Duration kSampleInterval = 50ms;
/// A worker that has seen no task for this long sleeps between its polls.
constexpr Duration kIdleTimeout = 100ms;
constexpr Duration kIdlePollInterval = 5ms;
/// After this many polls without progress, a thread lets another one on its core run.
constexpr unsigned kPollsPerYield = 256;
/// The weight of the earlier samples in a task's cost.
constexpr double kCostDecay = 0.7;
/// Tasks move to other threads only if that lowers the highest cost of a thread by this factor.
constexpr double kMinBalancingGain = 1.03;

void wait_after_poll(unsigned poll_count) {
  if (poll_count % kPollsPerYield == 0) return std::this_thread::yield();
#ifdef __x86_64__
  // Leaves the execution units to the core's other hardware thread.
  for (int count = 0; count < 2; ++count) __builtin_ia32_pause();
#endif
}

}  // namespace

WorkerPool::WorkerPool(std::size_t task_count, std::size_t max_thread_count)
    : tasks_(task_count),
      workers_(std::clamp<std::size_t>(std::min(max_thread_count, task_count), 1, kMaxThreadCount)),
      task_costs_(task_count),
      governor_(workers_.size()) {
  for (std::size_t index = 0; index <= workers_.size(); ++index)
    boundaries_.push_back(index * task_count / workers_.size());
  for (std::size_t index = 1; index < workers_.size(); ++index) {
    threads_.emplace_back(
        [this, index](const std::stop_token& token) { run_worker(token, index); });
  }
}

void WorkerPool::run_tasks(const TaskFunction& resume_task) {
  resume_task_ = &resume_task;
  ++run_count_;
  const std::span<Worker> workers = std::span(workers_).first(boundaries_.size() - 1).subspan(1);
  for (Worker& worker : workers) worker.has_work.store(true, std::memory_order_release);
  run_own_tasks(0);
  for (const Worker& worker : workers) {
    for (unsigned poll_count = 1; worker.has_work; ++poll_count) wait_after_poll(poll_count);
  }
  if (!threads_.empty()) update_assignment();
  if (!has_failed_.exchange(false)) return;
  std::exception_ptr first_exception;
  for (Task& task : tasks_) {
    const std::exception_ptr exception = std::exchange(task.exception, nullptr);
    if (!first_exception) first_exception = exception;
  }
  std::rethrow_exception(first_exception);
}

void WorkerPool::run_worker(const std::stop_token& stop_token, std::size_t thread_index) {
  Worker& worker = workers_[thread_index];
  HostClock::time_point idle_since = HostClock::now();
  for (unsigned poll_count = 1; !stop_token.stop_requested(); ++poll_count) {
    if (worker.has_work) {
      run_own_tasks(thread_index);
      worker.has_work.store(false, std::memory_order_release);
      idle_since = HostClock::now();
    } else if (worker.is_enabled && HostClock::now() - idle_since < kIdleTimeout) {
      wait_after_poll(poll_count);
    } else {
      std::this_thread::sleep_for(kIdlePollInterval);
    }
  }
}

void WorkerPool::run_own_tasks(std::size_t thread_index) {
  const std::size_t begin = boundaries_[thread_index];
  const std::size_t end = boundaries_[thread_index + 1];
  unsigned poll_count = 0;
  for (std::size_t unfinished_count = end - begin; unfinished_count > 0;) {
    bool has_advanced = false;
    HostClock::time_point start_time = HostClock::now();
    for (std::size_t index = begin; index < end; ++index) {
      if (is_finished(index)) continue;
      const TaskStatus status = resume_task(index);
      if (status == TaskStatus::kBlocked) continue;
      has_advanced = true;
      const HostClock::time_point end_time = HostClock::now();
      tasks_[index].busy_time += end_time - std::exchange(start_time, end_time);
      if (status != TaskStatus::kFinished) continue;
      tasks_[index].finished_run_count.store(run_count_, std::memory_order_release);
      --unfinished_count;
    }
    if (!has_advanced) wait_after_poll(++poll_count);
  }
}

TaskStatus WorkerPool::resume_task(std::size_t task_index) {
  try {
    const TaskStatus status = (*resume_task_)(task_index);
    return status == TaskStatus::kBlocked && has_failed_ ? TaskStatus::kFinished : status;
  } catch (...) {
    tasks_[task_index].exception = std::current_exception();
    has_failed_ = true;
    return TaskStatus::kFinished;
  }
}

void WorkerPool::update_assignment() {
  const HostClock::time_point now = HostClock::now();
  if (now - sampled_at_ < kSampleInterval) return;
  const std::chrono::duration<double> elapsed = now - std::exchange(sampled_at_, now);
  const std::clock_t cpu_time = std::clock();
  const auto cpu_ticks = static_cast<double>(cpu_time - std::exchange(sampled_cpu_time_, cpu_time));
  const std::size_t thread_count =
      governor_.update_thread_count(cpu_ticks / CLOCKS_PER_SEC / elapsed.count());
  for (std::size_t index = 0; index < workers_.size(); ++index)
    workers_[index].is_enabled = index < thread_count;

  for (std::size_t index = 0; index < tasks_.size(); ++index) {
    task_costs_[index] =
        kCostDecay * task_costs_[index] + std::exchange(tasks_[index].busy_time, {}) / elapsed;
  }
  std::vector<std::size_t> boundaries = partition_tasks(task_costs_, thread_count);
  if (boundaries.size() != boundaries_.size() ||
      kMinBalancingGain * find_max_range_cost(task_costs_, boundaries) <
          find_max_range_cost(task_costs_, boundaries_)) {
    boundaries_ = std::move(boundaries);
  }
}

}  // namespace fieldmesh::harness
