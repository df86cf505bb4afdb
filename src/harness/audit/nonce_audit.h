// Detects a key and nonce that seal two different inputs, on any nodes and across any boots.
#pragma once

#include <functional>
#include <vector>

#include "harness/audit/crypto_decorator.h"
#include "harness/scenario.h"

namespace fieldmesh::harness {

struct SealFingerprint {
  /// Never 0. Link frames have one for each block of 32 counters.
  std::uint64_t key_and_nonce_hash;
  /// The bit of a link frame's counter within its block. Otherwise a prefix of the tag, which under
  /// one key and nonce is a fingerprint of the input.
  std::uint32_t value;
  AeadNonce nonce;
  /// No link frame is sealed twice, so even an equal input is a reuse.
  bool is_link_frame;
};

struct Seal {
  ScenarioTime time;
  NodeIndex node;
  SealFingerprint fingerprint;
};

class SealRecorder final : public CryptoDecorator {
 public:
  using SealHandler = std::function<void(const SealFingerprint&)>;

  SealRecorder(Crypto& inner, SealHandler handle_seal)
      : CryptoDecorator(inner), handle_seal_(std::move(handle_seal)) {}

  void seal_aead(const SymmetricKey& key, const AeadNonce& nonce, ByteView associated_data,
                 ByteView plaintext, MutableByteView output) override;

 private:
  SealHandler handle_seal_;
};

/// Stores 12 bytes for each `key_and_nonce_hash`. With 20 million of them, a false
/// report has a probability of about 1e-5.
class NonceAudit {
 public:
  using ReuseHandler = std::function<void(const Seal&)>;

  explicit NonceAudit(ReuseHandler handle_reuse);

  /// A batch is faster than single seals, because its cache misses overlap.
  void check_seals(std::span<const Seal> seals);

 private:
  struct [[gnu::packed]] Entry {
    std::uint64_t key_and_nonce_hash = 0;  // 0 marks an empty slot.
    std::uint32_t value = 0;
  };

  /// A part of the table that grows by itself, so that growth needs little extra memory.
  struct Shard {
    std::size_t get_first_index(std::uint64_t key_and_nonce_hash) const {
      return (key_and_nonce_hash >> 32U) * slots.size() >> 32U;
    }
    Entry& find_slot(std::uint64_t key_and_nonce_hash);
    void grow_slots();

    std::vector<Entry> slots;  // Linear probing.
    std::size_t entry_count = 0;
  };

  Shard& get_shard(const Seal& seal) {
    return shards_[seal.fingerprint.key_and_nonce_hash % shards_.size()];
  }

  ReuseHandler handle_reuse_;
  std::array<Shard, 32> shards_;
};

}  // namespace fieldmesh::harness
