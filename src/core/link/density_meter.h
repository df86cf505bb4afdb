#pragma once

#include <algorithm>
#include <bitset>

#include "core/platform/radio.h"

namespace fieldmesh {

/// Estimates how many nodes share the control channel, which may be far more than the neighbour
/// table holds.
class DensityMeter {
 public:
  /// The level from which a neighbourhood is dense: about 48 nodes.
  static constexpr unsigned kDenseLevel = 40;
  /// About 180 nodes. The buckets cannot tell these from a depot of 1,000.
  static constexpr unsigned kVeryDenseLevel = 97;

  /// Also expires old records, so that departed nodes stop counting.
  void record_node(NodeId id, Instant now);

  /// A node that has just booted has heard few beacons, so it uses the `level` that a node nearby
  /// has measured.
  void record_reported_level(std::uint8_t level, std::int8_t snr_db, Instant now);

  /// The number of occupied hash buckets: 15 for 16 nodes, 78 for 120, at most 128.
  std::uint8_t get_measured_level() const { return level_; }
  std::uint8_t get_level() const { return std::max(level_, reported_level_); }
  bool is_dense() const { return get_level() >= kDenseLevel; }
  /// The contenders beyond those of an ordinary neighbourhood: 0 up to about 32 nodes, rising to 64
  /// at about 160.
  int get_contender_count() const { return std::clamp(get_level() - 28, 0, 64); }

 private:
  static constexpr std::size_t kBitCount = 128;

  std::bitset<kBitCount> heard_;
  std::uint8_t level_ = 0;
  std::uint8_t reported_level_ = 0;
  std::uint8_t next_expired_index_ = 0;
  Instant expire_at_{};
};

}  // namespace fieldmesh
