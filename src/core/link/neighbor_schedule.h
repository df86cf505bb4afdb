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
  bool is_scheduled(NeighborIndex index) const { return deadlines_[index] != kNever; }
  std::size_t get_scheduled_count() const {
    return deadlines_.size() - std::ranges::count(deadlines_, kNever);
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
    const Duration delay = compute_backoff(initial_delay, retry_count, kBeaconInterval / 2);
    lower_deadline(index, environment_.get_time() + environment_.draw_delay(delay, delay * 3 / 2));
  }

  void cancel_timer(NeighborIndex index) {
    if (!is_scheduled(index)) return;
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

  /// Spaces requests in a crowd and on a congested channel. Returns false, and reschedules the
  /// attempt that pop_earliest() has just counted, if it is too early for another.
  [[nodiscard]] bool admit_request(const Neighbor& neighbor, Instant now) {
    if (now >= next_request_at_) {
      const Duration interval =
          std::max(environment_.crowd.get_request_interval(environment_.settings.profile),
                   environment_.channel.get_delay());
      next_request_at_ = now + environment_.draw_delay(interval / 2, interval * 3 / 2);
      return true;
    }
    // First attempts on working links go ahead, or the retries on dead ones would starve them.
    repeat_attempt(neighbor.index,
                   next_request_at_ + Duration{attempt_counts_[neighbor.index] +
                                               neighbor.quality.get_failure_count()});
    return false;
  }

  /// Schedules the attempt that pop_earliest() has counted again, without increasing the backoff.
  void repeat_attempt(NeighborIndex index, Instant deadline) {
    if (attempt_counts_[index] > 0) --attempt_counts_[index];
    lower_deadline(index, deadline);
  }

  /// Moves the next attempt forward without resetting the backoff.
  void lower_deadline(NeighborIndex index, Instant deadline) {
    deadlines_[index] = std::min(deadlines_[index], deadline);
    earliest_ = std::min(earliest_, deadline);
  }

 private:
  Instant earliest_ = kNever;
  Instant next_request_at_{};
  Environment& environment_;
  PerNeighbor<std::uint8_t> attempt_counts_{};
  PerNeighbor<Instant> deadlines_;
};

}  // namespace fieldmesh
