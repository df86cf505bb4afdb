#pragma once

#include <atomic>
#include <mutex>
#include <thread>
#include <vector>

#include "radio/prefetch.h"
#include "radio/signal.h"

namespace fieldmesh::harness {

struct OwnedSignal {
  radio::Signal signal;
  FrameBuffer bytes;
};

/// The signals that other regions have prepared for one region. Any thread may add one, and one
/// thread at a time takes them.
class SignalInbox {
 public:
  void add_signal(const radio::Signal& signal) {
    const std::scoped_lock lock(mutex_);
    arrivals_.push_back({signal, FrameBuffer(signal.frame.bytes)});
    has_arrivals_.store(true, std::memory_order_relaxed);
  }

  /// Passes each signal that starts at or before `limit` to `consume`, and removes it.
  template <typename Consumer>
  void take_signals(radio::MediumTime limit, Consumer consume) {
    if (!has_arrivals_.load(std::memory_order_relaxed)) return;
    const std::scoped_lock lock(mutex_);
    std::erase_if(arrivals_, [&](const OwnedSignal& owned) {
      if (owned.signal.start_time > limit) return false;
      consume(owned);
      return true;
    });
    has_arrivals_.store(!arrivals_.empty(), std::memory_order_relaxed);
  }

 private:
  /// std::mutex would put a contending thread to sleep for longer than a whole step takes.
  class SpinLock {
   public:
    void lock() {
      while (is_locked_.test_and_set(std::memory_order_acquire)) std::this_thread::yield();
    }
    void unlock() { is_locked_.clear(std::memory_order_release); }

   private:
    std::atomic_flag is_locked_;
  };

  alignas(kCacheLineBytes) SpinLock mutex_;
  /// The sender's clock, which it publishes later, orders the accesses that matter.
  std::atomic<bool> has_arrivals_ = false;
  std::vector<OwnedSignal> arrivals_;
};

}  // namespace fieldmesh::harness
