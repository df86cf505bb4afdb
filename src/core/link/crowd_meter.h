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

  /// A node that has just booted has heard few beacons, so it uses the `level` that a node nearby
  /// has measured.
  void record_reported_level(std::uint8_t level, std::int8_t snr_db, Instant now);

  /// The number of occupied hash buckets: 15 for 16 nodes, 78 for 120, at most 128.
  std::uint8_t get_measured_level() const { return level_; }
  std::uint8_t get_level() const { return std::max(level_, reported_level_); }
  bool is_crowded() const { return get_level() >= kCrowdLevel; }
  /// 0 up to about 32 nodes, rising to 64 at about 160.
  int get_excess() const { return std::clamp(get_level() - 28, 0, 64); }

  /// The time between a node's hellos, and between its queries, that keeps the calls of the whole
  /// crowd within the control channel's capacity. Zero in an ordinary neighbourhood.
  Duration get_request_interval(const RadioProfile& profile) const;
  /// What a controller adds to its beacon interval. The announcements of 100 nodes at the normal
  /// rate would leave no room for calls.
  Duration get_beacon_delay() const;

 private:
  static constexpr std::size_t kBitCount = 128;

  std::bitset<kBitCount> heard_;
  std::uint8_t level_ = 0;
  std::uint8_t reported_level_ = 0;
  std::uint8_t next_expired_index_ = 0;
  Instant expire_at_{};
};

}  // namespace fieldmesh
