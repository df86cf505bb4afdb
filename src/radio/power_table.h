#pragma once

#include <array>
#include <bit>
#include <vector>

#include "radio/link_table.h"

namespace fieldmesh::radio {

/// The power of every sender that interferes at one receiver. Six of seven senders within the
/// interference radius are too weak, and a bitmap rejects most of those without a further load.
class alignas(64) PowerTable {
 public:
  struct Entry {
    NodeIndex sender;
    float power;
  };

  PowerTable() = default;
  explicit PowerTable(std::vector<Entry> entries) : entries_(std::move(entries)) {
    entries_.shrink_to_fit();
    std::ranges::sort(entries_, {}, [](const Entry& entry) { return get_bucket(entry.sender); });
    for (const Entry& entry : entries_) {
      const std::size_t word = get_bucket(entry.sender) / kWordBits;
      occupied_buckets_[word] |= get_bit(entry.sender);
      for (std::size_t later = word + 1; later < kWordCount; ++later) ++first_indices_[later];
    }
  }

  /// Returns 0 if `sender` has no entry.
  float find_power(NodeIndex sender) const {
    const std::size_t word = get_bucket(sender) / kWordBits;
    if ((occupied_buckets_[word] & get_bit(sender)) == 0) return 0;
    // A lower bound, which is exact unless an earlier bucket of the word has several entries.
    std::size_t index =
        first_indices_[word] + std::popcount(occupied_buckets_[word] & (get_bit(sender) - 1));
    for (; index < entries_.size(); ++index) {
      if (entries_[index].sender == sender) return entries_[index].power;
      if (get_bucket(entries_[index].sender) > get_bucket(sender)) break;
    }
    return 0;
  }

 private:
  static constexpr std::size_t kWordBits = 64;
  static constexpr std::size_t kWordCount = 8;

  static std::size_t get_bucket(NodeIndex sender) { return sender % (kWordCount * kWordBits); }
  static std::uint64_t get_bit(NodeIndex sender) { return std::uint64_t{1} << sender % kWordBits; }

  std::array<std::uint64_t, kWordCount> occupied_buckets_{};
  /// The index in `entries_` of the first entry of each word of `occupied_buckets_`.
  std::array<std::uint32_t, kWordCount> first_indices_{};
  std::vector<Entry> entries_;  // In ascending order of bucket.
};

}  // namespace fieldmesh::radio
