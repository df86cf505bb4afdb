// A set of ids below kIndexedIdLimit, with one bit for each.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <memory>
#include <optional>

#include "core/base/types.h"
#include "core/limits.h"

namespace fieldmesh {

class IdBitmap {
 public:
  /// Part of the protocol, because the state digest hashes each block separately.
  static constexpr std::size_t kBlockCount = 64;
  static constexpr std::uint32_t kBlockIdCount = kIndexedIdLimit / kBlockCount;
  using Block = std::array<std::uint32_t, kBlockIdCount / 32>;
  static_assert(8 * sizeof(Block) * kBlockCount == kIndexedIdLimit);

  static bool can_hold_id(NodeId id) { return to_underlying(id) < kIndexedIdLimit; }
  static std::size_t get_block_index(NodeId id) { return to_underlying(id) / kBlockIdCount; }
  /// Sets the bit of `id` in the block that holds it. Returns false if it was set.
  static bool set_bit(Block& block, NodeId id) {
    std::uint32_t& word = block[get_word_index(id)];
    const bool is_new = (word & get_mask(id)) == 0;
    word |= get_mask(id);
    return is_new;
  }

  /// These two require can_hold_id().
  bool contains_id(NodeId id) const {
    const Block* block = find_block(get_block_index(id));
    return block != nullptr && ((*block)[get_word_index(id)] & get_mask(id)) != 0;
  }
  /// Returns false if the set has `id` already.
  bool insert_id(NodeId id) {
    const std::size_t block_index = get_block_index(id);
    if (!is_used_[block_index]) {
      is_used_[block_index] = true;
      reset_block(block_index);
    }
    return set_bit((*blocks_)[block_index], id);
  }
  void clear() { is_used_ = {}; }

  /// Returns null if the block has no id.
  const Block* find_block(std::size_t block_index) const {
    return is_used_[block_index] ? &(*blocks_)[block_index] : nullptr;
  }

  /// Calls `visit` with the ids above `after` in ascending order, until it returns false.
  template <typename Visitor>
  void visit_ids(NodeId after, Visitor visit) const {
    const std::uint32_t first_id = to_underlying(after) + 1;
    for (std::uint32_t index = first_id / kBlockIdCount; index < kBlockCount; ++index) {
      const Block* block = find_block(index);
      if (block == nullptr) continue;
      const std::uint32_t begin_id = std::max(first_id, index * kBlockIdCount);
      std::uint32_t word_id = begin_id / 32 * 32;
      std::uint32_t mask = UINT32_MAX << begin_id % 32;
      for (const std::uint32_t word : std::span(*block).subspan(get_word_index(NodeId{begin_id}))) {
        for (std::uint32_t bits = word & mask; bits != 0; bits &= bits - 1) {
          if (!visit(NodeId{word_id + static_cast<std::uint32_t>(std::countr_zero(bits))})) return;
        }
        word_id += 32;
        mask = UINT32_MAX;
      }
    }
  }

 private:
  using Blocks = std::array<Block, kBlockCount>;

  static std::size_t get_word_index(NodeId id) { return to_underlying(id) % kBlockIdCount / 32; }
  static std::uint32_t get_mask(NodeId id) { return 1U << to_underlying(id) % 32; }

  std::array<bool, kBlockCount> is_used_{};
#ifdef __linux__
  // A simulation has tens of thousands of nodes, so a host touches only the blocks that have ids.
  void reset_block(std::size_t block_index) {
    if (!blocks_) blocks_ = std::make_unique_for_overwrite<Blocks>();
    (*blocks_)[block_index] = {};
  }
  std::unique_ptr<Blocks> blocks_;
#else
  void reset_block(std::size_t block_index) { (*blocks_)[block_index] = {}; }
  std::optional<Blocks> blocks_{std::in_place};
#endif
};

}  // namespace fieldmesh
