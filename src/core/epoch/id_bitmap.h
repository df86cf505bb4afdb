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
    BlockSlot& block = blocks_[get_block_index(id)];
    if (!block) create_block(block);
    return set_bit(*block, id);
  }
  void clear() {
    for (BlockSlot& block : blocks_) block.reset();
  }

  /// Returns null if the block has no id.
  const Block* find_block(std::size_t block_index) const {
    return blocks_[block_index] ? &*blocks_[block_index] : nullptr;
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
#ifdef __linux__
  // A simulation has tens of thousands of nodes, so a host allocates only the blocks that have ids.
  using BlockSlot = std::unique_ptr<Block>;
  static void create_block(BlockSlot& block) { block = std::make_unique<Block>(); }
#else
  using BlockSlot = std::optional<Block>;
  static void create_block(BlockSlot& block) { block.emplace(); }
#endif

  static std::size_t get_word_index(NodeId id) { return to_underlying(id) % kBlockIdCount / 32; }
  static std::uint32_t get_mask(NodeId id) { return 1U << to_underlying(id) % 32; }

  std::array<BlockSlot, kBlockCount> blocks_;
};

}  // namespace fieldmesh
