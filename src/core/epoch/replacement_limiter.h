// Bounds the key replacements within one state.
//
// An insider can generate keys of ever better rank, and a node cannot tell it from an honest relay.
// Honest keys compete within a few seconds, so a node adopts better keys in short episodes with a
// pause after each. After the first episode, each neighbour may be the first to show only a few.
// During a pause no honest node shows a new key, and the insider uses up its quota everywhere.
#pragma once

#include "core/base/static_vector.h"
#include "core/base/types.h"
#include "core/limits.h"

namespace fieldmesh {

class ReplacementLimiter {
 public:
  /// `sender` is the first to show a better key. Returns false if it has used up its quota.
  [[nodiscard]] bool admit_key(NodeId sender, std::size_t session_count, Instant now);
  Instant get_next_replacement_time(Instant now) const;
  void record_replacement(Instant now, Duration reply_timeout);
  bool is_contested() const;

 private:
  struct Usage {
    NodeId sender{};
    std::uint8_t key_count = 0;
  };

  bool is_in_episode(Instant now) const;

  Instant episode_ends_at_{};
  int episode_key_count_ = 0;
  int episode_count_ = 0;
  /// By id, so that a new session brings no new quota.
  StaticVector<Usage, kNeighborCapacity> usages_;
};

}  // namespace fieldmesh
