#include "harness/audit/nonce_audit.h"

#include <utility>

#include "core/limits.h"
#include "core/wire/codec.h"
#include "host/text.h"

namespace fieldmesh::harness {
namespace {

std::uint64_t hash_key_and_nonce(const SymmetricKey& key, const AeadNonce& nonce) {
  ByteBuffer<sizeof(key) + sizeof(nonce)> input;
  Writer(input).write_bytes(key).write_bytes(nonce);
  return std::max<std::uint64_t>(std::hash<std::string_view>{}(to_string_view(input)), 1);
}

constexpr unsigned kCounterBlockSize = 32;

/// The header of a link frame has the source and the counter of its nonce.
bool is_link_header(ByteView associated_data, const AeadNonce& nonce) {
  if (associated_data.size() != kLinkHeaderBytes) return false;
  const ByteView source_and_counter = ByteView(nonce).last(7);
  return std::ranges::equal(associated_data.subspan(1, 3), source_and_counter.first(3)) &&
         std::ranges::equal(associated_data.last(4), source_and_counter.last(4));
}

}  // namespace

void SealRecorder::seal_aead(const SymmetricKey& key, const AeadNonce& nonce,
                             ByteView associated_data, ByteView plaintext, MutableByteView output) {
  CryptoDecorator::seal_aead(key, nonce, associated_data, plaintext, output);
  if (!is_link_header(associated_data, nonce)) {
    const std::uint32_t tag_prefix = Reader(output.subspan(plaintext.size())).read_u32();
    return handle_seal_({hash_key_and_nonce(key, nonce), tag_prefix, nonce, false});
  }
  AeadNonce first_nonce = nonce;
  const std::uint8_t index = nonce.back() % kCounterBlockSize;
  first_nonce.back() -= index;
  handle_seal_({hash_key_and_nonce(key, first_nonce), 1U << index, nonce, true});
}

NonceAudit::NonceAudit(ReuseHandler handle_reuse) : handle_reuse_(std::move(handle_reuse)) {
  // Unequal sizes make the shards grow at different times.
  std::size_t slot_count = 2 * shards_.size();
  for (Shard& shard : shards_) shard.slots.resize(slot_count++);
}

void NonceAudit::check_seals(std::span<const Seal> seals) {
  for (const Seal& seal : seals) {
    const Shard& shard = get_shard(seal);
    __builtin_prefetch(&shard.slots[shard.get_first_index(seal.fingerprint.key_and_nonce_hash)]);
  }
  for (const Seal& seal : seals) {
    const auto& [hash, value, nonce, is_link_frame] = seal.fingerprint;
    Shard& shard = get_shard(seal);
    Entry& slot = shard.find_slot(hash);
    if (slot.key_and_nonce_hash == 0) {
      slot = {hash, value};
      if (++shard.entry_count > shard.slots.size() / 8 * 7) shard.grow_slots();
    } else if (is_link_frame ? (slot.value & value) != 0 : slot.value != value) {
      handle_reuse_(seal);
    } else {
      slot.value |= value;
    }
  }
}

NonceAudit::Entry& NonceAudit::Shard::find_slot(std::uint64_t key_and_nonce_hash) {
  for (std::size_t index = get_first_index(key_and_nonce_hash);;) {
    Entry& slot = slots[index];
    if (slot.key_and_nonce_hash == 0 || slot.key_and_nonce_hash == key_and_nonce_hash) return slot;
    if (++index == slots.size()) index = 0;
  }
}

void NonceAudit::Shard::grow_slots() {
  for (const Entry& entry : std::exchange(slots, std::vector<Entry>(slots.size() * 3 / 2))) {
    if (entry.key_and_nonce_hash != 0) find_slot(entry.key_and_nonce_hash) = entry;
  }
}

}  // namespace fieldmesh::harness
