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
  constexpr int kPollCount = 500;
  for (int count = 0; count < kPollCount; ++count) {
    if (condition()) return true;
#ifdef __x86_64__
    __builtin_ia32_pause();  // Leaves the execution units to the core's other hardware thread.
#endif
  }
  std::this_thread::yield();
  return false;
}

}  // namespace

WorkerPool::WorkerPool(std::size_t task_count, std::size_t max_thread_count, TaskFunction run_task)
    : run_task_(std::move(run_task)),
      task_count_(task_count),
      shares_(std::clamp<std::size_t>(std::min(max_thread_count, task_count), 1, kMaxThreadCount)),
      batch_({.thread_count = static_cast<std::uint8_t>(shares_.size())}),
      thread_count_(shares_.size()),
      governor_(thread_count_) {
  for (std::size_t index = 1; index < thread_count_; ++index) {
    workers_.emplace_back(
        [this, index](const std::stop_token& token) { run_worker(token, index); });
  }
}

void WorkerPool::run_batch() {
  Batch batch = batch_;
  ++batch.number;
  batch.thread_count = static_cast<std::uint8_t>(thread_count_);
  batch_.store(batch, std::memory_order_release);
  // This thread takes over the share of a worker that is asleep or preempted.
  for (std::size_t index = 0; index < batch.thread_count; ++index) try_run_share(batch, index);
  if (!workers_.empty()) update_thread_count();

  const std::span<Share> shares = std::span(shares_).first(batch.thread_count);
  for (const Share& share : shares) {
    while (!poll_briefly([&] { return share.finished_batch == batch.number; })) continue;
  }
  for (const Share& share : shares) {
    if (share.exception) std::rethrow_exception(share.exception);
  }
}

void WorkerPool::run_worker(const std::stop_token& stop_token, std::size_t thread_index) {
  std::uint64_t batch_number = 0;
  HostClock::time_point idle_since = HostClock::now();
  while (!stop_token.stop_requested()) {
    const Batch batch = batch_;
    const bool is_enabled = thread_index < batch.thread_count;
    if (is_enabled && batch.number != batch_number) {
      batch_number = batch.number;
      try_run_share(batch, thread_index);
      idle_since = HostClock::now();
    } else if (is_enabled && HostClock::now() - idle_since < kIdleTimeout) {
      poll_briefly([&] { return batch_.load().number != batch_number; });
    } else {
      std::this_thread::sleep_for(kIdlePollInterval);
    }
  }
}

void WorkerPool::try_run_share(Batch batch, std::size_t share_index) {
  Share& share = shares_[share_index];
  std::uint64_t claimed_batch = share.claimed_batch;
  if (claimed_batch >= batch.number ||
      !share.claimed_batch.compare_exchange_strong(claimed_batch, batch.number)) {
    return;
  }
  const std::size_t begin = share_index * task_count_ / batch.thread_count;
  const std::size_t end = (share_index + 1) * task_count_ / batch.thread_count;
  try {
    share.exception = nullptr;
    for (std::size_t index = begin; index < end; ++index) run_task_(index);
  } catch (...) {
    share.exception = std::current_exception();
  }
  share.finished_batch.store(batch.number, std::memory_order_release);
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
