#pragma once

#include <atomic>

#include "core/mac/receive_queue.h"

namespace fieldmesh::firmware {

/// A ring for one producer and one consumer. One of them may be an interrupt, without masking.
class FrameQueue {
 public:
  std::size_t get_frame_count() const { return pushed_count_ - popped_count_; }
  bool is_full() const { return get_frame_count() == frames_.size(); }

  /// The queue is not full.
  void push_frame(const ReceivedFrame& frame) {
    QueuedFrame& slot = frames_[pushed_count_ % frames_.size()];
    slot.bytes.assign(frame.bytes);
    slot.snr_db = frame.snr_db;
    slot.received_at = frame.received_at;
    ++pushed_count_;
  }
  /// `index` is below get_frame_count(), and 0 is the oldest frame.
  const QueuedFrame& get_frame(std::size_t index) const {
    return frames_[(popped_count_ + index) % frames_.size()];
  }
  /// The queue is not empty.
  void remove_frame() { ++popped_count_; }
  std::optional<QueuedFrame> pop_frame() {
    std::optional<QueuedFrame> frame;
    if (get_frame_count() == 0) return frame;
    frame = get_frame(0);
    remove_frame();
    return frame;
  }

 private:
  std::array<QueuedFrame, kReceiveQueueCapacity> frames_;
  // Both may wrap, because the capacity is a power of two.
  std::atomic<std::size_t> pushed_count_ = 0;
  std::atomic<std::size_t> popped_count_ = 0;
};

}  // namespace fieldmesh::firmware
