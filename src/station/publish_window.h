// Limits the unacknowledged publications to what the link to the broker carries in about a second.
// A longer queue would delay the answers that date each command, and so block commands.
#pragma once

#include <algorithm>
#include <chrono>

namespace fieldmesh::station {

class PublishWindow {
 public:
  struct Request {
    /// 0 unless it is a publication.
    std::size_t size = 0;
    /// It waited behind too little for the window to affect its round trip.
    bool measures_link = false;
  };

  bool has_capacity() const { return pending_bytes_ < window_bytes_; }
  Request record_request(std::size_t size) {
    pending_bytes_ += size;
    return {size, pending_bytes_ <= 2 * kMinWindowBytes};
  }

  void record_acknowledgement(Request request, std::chrono::steady_clock::duration round_trip) {
    const auto [size, measures_link] = request;
    base_round_trip_ = measures_link ? round_trip : std::min(base_round_trip_, round_trip);
    if (round_trip - base_round_trip_ > kMaxQueueDelay) {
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
  std::chrono::steady_clock::duration base_round_trip_{};
};

}  // namespace fieldmesh::station
