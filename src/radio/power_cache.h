#pragma once

#include <bitset>
#include <vector>

#include "radio/link_table.h"
#include "radio/prefetch.h"

namespace fieldmesh::radio {

/// Converts to a multiple of the noise power.
float to_power(float snr_db);
float to_snr_db(float power);
inline float attenuate_power(float power, std::uint8_t attenuation_db) {
  return attenuation_db == 0 ? power : power / to_power(attenuation_db);
}

/// The interference power between any two nodes of a LinkTable. Computing one takes less time than
/// a cache miss in a complete table would, and two filters avoid most computations.
class PowerCache {
 public:
  /// A Bloom filter of the senders that interfere. Six of seven within the radius do not.
  class alignas(kCacheLineBytes) SenderFilter {
   public:
    void add_sender(NodeIndex sender) { bits_.set(sender % bits_.size()); }
    bool may_contain(NodeIndex sender) const { return bits_[sender % bits_.size()]; }

   private:
    std::bitset<1024> bits_;
  };

  /// `table` must outlive the cache.
  explicit PowerCache(const LinkTable& table);

  /// Returns 0 for a link that is weaker than kInterferenceSnrDb.
  float find_power(NodeIndex sender, NodeIndex receiver) {
    return filters_[receiver].may_contain(sender) ? find_or_compute(sender, receiver) : 0;
  }
  const SenderFilter& get_filter(NodeIndex receiver) const { return filters_[receiver]; }
  /// Call after LinkTable::move_node().
  void handle_move(NodeIndex node);
  void prefetch_receiver(NodeIndex receiver) const {
    prefetch_range(std::span(&filters_[receiver], 1));
  }

 private:
  /// A recent result. A train of calls or announcements disturbs the same radios a hundred times.
  struct Entry {
    NodeIndex sender = UINT32_MAX;
    NodeIndex receiver = 0;
    float power = 0;
  };

  void rebuild_filter(NodeIndex receiver);
  float find_or_compute(NodeIndex sender, NodeIndex receiver);
  float compute_power(NodeIndex sender, NodeIndex receiver) const;

  const LinkTable& table_;
  std::vector<SenderFilter> filters_;  // By receiver.
  std::vector<Entry> entries_;         // Direct-mapped; the size is a power of 2.
};

}  // namespace fieldmesh::radio
