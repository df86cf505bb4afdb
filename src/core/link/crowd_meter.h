#pragma once

#include <algorithm>
#include <bitset>

#include "core/base/mix_bits.h"
#include "core/platform/radio.h"

namespace fieldmesh {

/// Estimates how many nodes are in range, which may be far more than the neighbour table holds.
class CrowdMeter {
 public:
  void record_node(NodeId id) { heard_[mix_bits(to_underlying(id)) % kBitCount] = true; }

  /// Forgets a few nodes, so that departed ones stop counting.
  void age_records() {
    for (int count = 0; count < 8; ++count) heard_[next_aged_index_++ % kBitCount] = false;
  }

  /// The time between a node's hellos, and between its queries, that keeps the calls of the whole
  /// crowd within the control channel's capacity. Zero in an ordinary neighbourhood.
  Duration get_request_interval(const RadioProfile& profile) const {
    return get_excess() * 16 * profile.get_call_period();
  }

  /// 0 up to about 32 nodes, rising to 64 at about 160.
  int get_excess() const { return std::clamp(static_cast<int>(heard_.count()) - 28, 0, 64); }

  /// Returns 1 below about 48 nodes, 2 below about 80, and 3 beyond.
  int get_factor() const { return std::clamp(static_cast<int>(heard_.count()) / 20, 1, 3); }

 private:
  static constexpr std::size_t kBitCount = 128;

  std::bitset<kBitCount> heard_;
  std::uint8_t next_aged_index_ = 0;
};

}  // namespace fieldmesh
