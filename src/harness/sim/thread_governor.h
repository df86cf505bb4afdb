#pragma once

#include <algorithm>
#include <cstddef>

#include "core/base/time.h"

namespace fieldmesh::harness {

/// Chooses the number of polling threads from the CPU time that they get. That covers other
/// processes, an affinity mask and a container's quota alike.
class ThreadGovernor {
 public:
  explicit ThreadGovernor(std::size_t max_thread_count)
      : max_thread_count_(max_thread_count), thread_count_(max_thread_count) {}

  /// Takes the mean number of cores that the process used during one sample, and returns the thread
  /// count for the next. Attempts to add a thread back off exponentially while they fail.
  std::size_t update_thread_count(double used_core_count) {
    const auto core_count = static_cast<double>(thread_count_);
    if (used_core_count < core_count - std::max(kCoreTolerance, kShareTolerance * core_count)) {
      thread_count_ = std::max<std::size_t>(thread_count_ - 1, 1);
      remaining_backoff_ = backoff_ = std::min(2 * backoff_, kMaxBackoff);
    } else if (remaining_backoff_ > 0) {
      if (--remaining_backoff_ == 0) add_thread();
    } else {
      backoff_ = std::max(backoff_ / 2, 1U);
      add_thread();
    }
    return thread_count_;
  }

 private:
  /// A thread that shares its core loses at least half of it.
  static constexpr double kCoreTolerance = 0.4;
  /// A hypervisor takes a few percent from all cores alike, which fewer threads do not avoid.
  static constexpr double kShareTolerance = 0.07;
  static constexpr unsigned kMaxBackoff = 64;

  void add_thread() { thread_count_ = std::min(thread_count_ + 1, max_thread_count_); }

  std::size_t max_thread_count_;
  std::size_t thread_count_;
  /// In samples.
  unsigned backoff_ = 1;
  unsigned remaining_backoff_ = 0;
};

}  // namespace fieldmesh::harness
