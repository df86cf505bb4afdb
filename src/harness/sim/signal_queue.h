#pragma once

#include <array>
#include <vector>

#include "radio/prefetch.h"
#include "radio/signal.h"

namespace fieldmesh::harness {

/// The signals from one region to another, in one bucket for each step in which they start. The
/// regions' clocks keep the writer and the reader in different buckets, so there is no lock.
class SignalQueue {
 public:
  void add_signal(std::int64_t step_index, const radio::Signal& signal) {
    Bucket& bucket = buckets_[step_index % buckets_.size()];
    if (bucket.step_index != step_index) {
      bucket.step_index = step_index;
      bucket.signals.clear();
      bucket.bytes.clear();
    }
    bucket.signals.push_back(signal);
    bucket.bytes.insert(bucket.bytes.end(), signal.frame.bytes.begin(), signal.frame.bytes.end());
  }

  void prefetch_bucket(std::int64_t step_index) const {
    prefetch_object(buckets_[step_index % buckets_.size()], 1);
  }
  void prefetch_signals(std::int64_t step_index) const {
    const Bucket& bucket = buckets_[step_index % buckets_.size()];
    if (bucket.step_index != step_index) return;
    prefetch_range<radio::Signal>(bucket.signals);
    prefetch_range<std::uint8_t>(bucket.bytes);
  }

  /// The bytes of each signal are valid during the call of `visit`.
  template <typename Visitor>
  void visit_signals(std::int64_t step_index, Visitor visit) const {
    const Bucket& bucket = buckets_[step_index % buckets_.size()];
    if (bucket.step_index != step_index) return;
    ByteView bytes = bucket.bytes;
    for (radio::Signal signal : bucket.signals) {
      signal.frame.bytes = bytes.first(signal.frame.bytes.size());
      bytes = bytes.subspan(signal.frame.bytes.size());
      visit(signal);
    }
  }

  /// While no region runs: dates the signals of `sender` so that they never start.
  void cancel_signals(radio::NodeIndex sender) {
    for (Bucket& bucket : buckets_) {
      for (radio::Signal& signal : bucket.signals) {
        if (signal.sender == sender) signal.start_time = radio::kMaxTime;
      }
    }
  }

 private:
  struct alignas(kCacheLineBytes) Bucket {
    std::int64_t step_index = -1;
    std::vector<radio::Signal> signals;
    ByteVector bytes;
  };

  /// While the reader runs a step, the writer can only run the same one, and fill the next bucket.
  std::array<Bucket, 2> buckets_;
};

}  // namespace fieldmesh::harness
