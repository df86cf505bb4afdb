#include "harness/audit/nonce_audit.h"

#include <utility>

#include "core/wire/codec.h"
#include "host/text.h"

namespace fieldmesh::harness {
namespace {

constexpr std::size_t kInitialSlotCount = 1024;

std::uint64_t hash_key_and_nonce(const SymmetricKey& key, const AeadNonce& nonce) {
  ByteBuffer<sizeof(key) + sizeof(nonce)> input;
  Writer(input).write_bytes(key).write_bytes(nonce);
  return std::max<std::uint64_t>(std::hash<std::string_view>{}(to_string_view(input)), 1);
}

}  // namespace

void SealRecorder::seal_aead(const SymmetricKey& key, const AeadNonce& nonce,
                             ByteView associated_data, ByteView plaintext, MutableByteView output) {
  CryptoDecorator::seal_aead(key, nonce, associated_data, plaintext, output);
  handle_seal_(
      {hash_key_and_nonce(key, nonce), Reader(output.subspan(plaintext.size())).read_u32(), nonce});
}

NonceAudit::NonceAudit(ReuseHandler handle_reuse)
    : handle_reuse_(std::move(handle_reuse)), slots_(kInitialSlotCount) {}

void NonceAudit::check_seals(std::span<const Seal> seals) {
  for (const Seal& seal : seals) {
    __builtin_prefetch(&slots_[seal.fingerprint.key_and_nonce_hash & (slots_.size() - 1)]);
  }
  for (const Seal& seal : seals) {
    const auto& [hash, tag_prefix, nonce] = seal.fingerprint;
    Entry& slot = find_slot(hash);
    if (slot.key_and_nonce_hash == 0) {
      slot = {hash, tag_prefix};
      if (++entry_count_ > slots_.size() / 8 * 7) grow_table();
    } else if (slot.tag_prefix != tag_prefix) {
      handle_reuse_(seal);
    }
  }
}

NonceAudit::Entry& NonceAudit::find_slot(std::uint64_t key_and_nonce_hash) {
  for (std::uint64_t index = key_and_nonce_hash;; ++index) {
    Entry& slot = slots_[index & (slots_.size() - 1)];
    if (slot.key_and_nonce_hash == 0 || slot.key_and_nonce_hash == key_and_nonce_hash) return slot;
  }
}

void NonceAudit::grow_table() {
  for (const Entry& entry : std::exchange(slots_, std::vector<Entry>(2 * slots_.size()))) {
    if (entry.key_and_nonce_hash != 0) find_slot(entry.key_and_nonce_hash) = entry;
  }
}

}  // namespace fieldmesh::harness
