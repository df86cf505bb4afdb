#pragma once

#include "core/environment.h"
#include "core/link/neighbor_table.h"

namespace fieldmesh {

/// One timer per neighbour, with exponential backoff between attempts.
class NeighborSchedule {
 public:
  explicit NeighborSchedule(Environment& environment) : environment_(environment) {
    deadlines_.fill(kNever);
  }

  Instant get_deadline() const { return earliest_; }
  bool is_scheduled(NeighborIndex index) const {
    return deadlines_[index] != kNever || deferred_.contains(index);
  }
  std::size_t get_scheduled_count() const {
    return deadlines_.size() - std::ranges::count(deadlines_, kNever) + deferred_.size();
  }
  unsigned get_attempt_count(NeighborIndex index) const { return attempt_counts_[index]; }

  /// Starts a new series of attempts. An earlier deadline is kept.
  void schedule_first(NeighborIndex index, Instant deadline) {
    attempt_counts_[index] = 0;
    lower_deadline(index, deadline);
  }

  /// Schedules the next attempt after `initial_delay`, doubled for each earlier retry.
  void schedule_retry(NeighborIndex index, Duration initial_delay) {
    const unsigned retry_count = std::max(get_attempt_count(index), 1U) - 1;
    const Duration delay = compute_backoff(initial_delay, retry_count, kMaxRetryInterval);
    lower_deadline(index, environment_.get_time() + environment_.draw_delay(delay, delay * 3 / 2));
  }

  void cancel_timer(NeighborIndex index) {
    deferred_.erase(index);
    if (deadlines_[index] == kNever) return;
    deadlines_[index] = kNever;
    earliest_ = std::ranges::min(deadlines_);
  }

  /// Stops the earliest timer and counts an attempt for its neighbour.
  NeighborIndex pop_earliest() {
    const auto index =
        static_cast<NeighborIndex>(std::ranges::min_element(deadlines_) - deadlines_.begin());
    cancel_timer(index);
    if (attempt_counts_[index] < UINT8_MAX) ++attempt_counts_[index];
    return index;
  }

  /// Makes the attempt that pop_earliest() has counted wait for TrafficClass::kBackground.
  void defer_attempt(NeighborIndex index) { deferred_.insert(index); }
  bool has_deferred() const { return !deferred_.empty(); }
  bool is_deferred(NeighborIndex index) const { return deferred_.contains(index); }
  void remove_deferred(NeighborIndex index) { deferred_.erase(index); }
  /// First attempts on working links go ahead, or the retries on dead ones would starve them.
  NeighborIndex pop_deferred(const NeighborTable& neighbors) {
    const auto count_attempts = [&](NeighborIndex index) {
      return attempt_counts_[index] + neighbors[index].quality.get_failure_count();
    };
    const NeighborIndex index = deferred_.find_minimum(count_attempts).value_or(0);
    deferred_.erase(index);
    return index;
  }

  /// Schedules the attempt that pop_earliest() has counted again, without increasing the backoff.
  void repeat_attempt(NeighborIndex index, Instant deadline) {
    if (attempt_counts_[index] > 0) --attempt_counts_[index];
    lower_deadline(index, deadline);
  }

  /// Moves the next attempt forward without resetting the backoff.
  void lower_deadline(NeighborIndex index, Instant deadline) {
    deferred_.erase(index);
    deadlines_[index] = std::min(deadlines_[index], deadline);
    earliest_ = std::min(earliest_, deadline);
  }

 private:
  static constexpr Duration kMaxRetryInterval = 4s;

  Instant earliest_ = kNever;
  NeighborSet deferred_;
  Environment& environment_;
  PerNeighbor<std::uint8_t> attempt_counts_{};
  PerNeighbor<Instant> deadlines_;
};

}  // namespace fieldmesh
