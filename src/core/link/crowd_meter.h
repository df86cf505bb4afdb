#pragma once

#include <algorithm>
#include <bitset>

#include "core/platform/radio.h"

namespace fieldmesh {

/// Estimates how many nodes share the control channel, which may be far more than the neighbour
/// table holds.
class CrowdMeter {
 public:
  /// The level from which a neighbourhood is a crowd: about 48 nodes.
  static constexpr unsigned kCrowdLevel = 40;

  /// Also expires old records, so that departed nodes stop counting.
  void record_node(NodeId id, Instant now);

  /// The number of occupied hash buckets: 15 for 16 nodes, 78 for 120, at most 128.
  std::uint8_t get_level() const { return level_; }
  bool is_crowded() const { return level_ >= kCrowdLevel; }
  /// 0 up to about 32 nodes, rising to 64 at about 160.
  int get_excess() const { return std::clamp(level_ - 28, 0, 64); }

  /// The time between a node's hellos, and between its queries, that keeps the calls of the whole
  /// crowd within the control channel's capacity. Zero in an ordinary neighbourhood.
  Duration get_request_interval(const RadioProfile& profile) const;

 private:
  static constexpr std::size_t kBitCount = 128;

  std::bitset<kBitCount> heard_;
  std::uint8_t level_ = 0;
  std::uint8_t next_expired_index_ = 0;
  Instant expire_at_{};
};

}  // namespace fieldmesh
