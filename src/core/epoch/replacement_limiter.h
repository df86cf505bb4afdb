// Bounds the key replacements within one state.
//
// An insider can generate keys of ever better rank, and a node cannot tell it from an honest relay.
// So a node shapes the rate at which it adopts keys, which is also the rate at which it passes them
// on, and lets each neighbour be the first to show only a fixed number. The insider uses up its
// quota at its own neighbours, while the shaping keeps honest links far below theirs.
#pragma once

#include "core/base/static_vector.h"
#include "core/base/types.h"
#include "core/limits.h"

namespace fieldmesh {

class ReplacementLimiter {
 public:
  /// Returns false if `sender` has already been the first to show kKeyQuota better keys.
  [[nodiscard]] bool try_consume_quota(NodeId sender) {
    Usage* usage = std::ranges::find(usages_, sender, &Usage::sender);
    if (usage == usages_.end()) {
      if (usages_.full()) usages_.erase(std::ranges::min_element(usages_, {}, &Usage::key_count));
      usage = &usages_.push_back({sender});
    }
    if (usage->key_count == kKeyQuota) return false;
    ++usage->key_count;
    return true;
  }

  Instant get_next_replacement_time() const { return shaper_.get_available_time(); }
  void record_replacement(Instant now) {
    shaper_.consume_token(now);
    ++replacement_count_;
  }
  /// True if the key has been replaced more often than concurrent hand-overs and heals explain.
  bool is_contested() const { return replacement_count_ > kReplacementRate.burst_count; }

 private:
  struct Usage {
    NodeId sender{};
    std::uint8_t key_count = 0;
  };

  RateLimiter<kReplacementRate> shaper_;
  int replacement_count_ = 0;
  /// By id, so that a new session brings no new quota.
  StaticVector<Usage, kNeighborCapacity> usages_;
};

}  // namespace fieldmesh
