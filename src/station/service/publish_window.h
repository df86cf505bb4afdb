// Limits the unacknowledged publications to what the link to the broker carries in about a second.
// A longer queue would delay the answers that date each command, and so block commands.
#pragma once

#include <algorithm>
#include <chrono>

namespace fieldmesh::station {

class PublishWindow {
 public:
  bool has_capacity() const { return pending_bytes_ < window_bytes_; }
  void record_publication(std::size_t size) { pending_bytes_ += size; }

  /// `size` is 0 for a request that is no publication.
  void record_acknowledgement(std::size_t size, std::chrono::steady_clock::duration round_trip) {
    min_round_trip_ = std::min(min_round_trip_, round_trip);
    if (round_trip - min_round_trip_ > kMaxQueueDelay) {
      window_bytes_ -= std::min(size / 2, window_bytes_ - kMinWindowBytes);
    } else if (2 * pending_bytes_ >= window_bytes_) {
      window_bytes_ = std::min(window_bytes_ + size, kMaxWindowBytes);
    }
    pending_bytes_ -= size;
  }

 private:
  static constexpr std::chrono::seconds kMaxQueueDelay{1};
  static constexpr std::size_t kMinWindowBytes = 2048;
  static constexpr std::size_t kMaxWindowBytes = 262'144;

  std::size_t pending_bytes_ = 0;
  std::size_t window_bytes_ = 8 * kMinWindowBytes;
  std::chrono::steady_clock::duration min_round_trip_ = std::chrono::steady_clock::duration::max();
};

}  // namespace fieldmesh::station
