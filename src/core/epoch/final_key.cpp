#include "core/epoch/final_key.h"

#include "core/epoch/key_wrap.h"
#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

SymmetricKey derive_seal_pad(Crypto& crypto, const SealSecret& secret, const StateDigest& digest,
                             const FinalKeyTag& tag) {
  return take_prefix<SymmetricKey>(crypto.compute_prf(
      secret, {to_bytes("fieldmesh1 final key seal"), digest, tag.commitment_prefix}));
}

SymmetricKey apply_seal_pad(SymmetricKey pad, const KeySeal& input) {
  for (std::size_t index = 0; index < pad.size(); ++index) pad[index] ^= input[index];
  return pad;
}

}  // namespace

FinalKeyTag make_final_key_tag(const StateDigest& digest, const KeyCommitment& commitment) {
  return {digest[0], take_prefix<Bytes<8>>(commitment)};
}

std::optional<SealSecret> compute_seal_secret(Crypto& crypto, const Identity& identity) {
  if (!identity.is_pump()) return std::nullopt;
  const std::optional<PublicKey> root_key = crypto.convert_root_key(identity.root_key);
  return root_key ? crypto.compute_shared_secret(identity.private_key, *root_key) : std::nullopt;
}

KeySeal seal_final_key(Crypto& crypto, const SealSecret& secret, const StateDigest& digest,
                       const EpochKey& key) {
  const FinalKeyTag tag = make_final_key_tag(digest, key.commitment);
  return take_prefix<KeySeal>(
      apply_seal_pad(derive_seal_pad(crypto, secret, digest, tag), key.key));
}

std::optional<EpochKey> open_final_key(Crypto& crypto, const SealSecret& secret,
                                       const RevocationState& state, const OrderHead& head) {
  if (!head.final_key) return std::nullopt;
  const SymmetricKey pad = derive_seal_pad(crypto, secret, state.digest, *head.final_key);
  for (Reader reader(head.seals); reader.get_remaining_size() != 0;) {
    EpochKey key = bind_key(crypto, state.epoch, state.digest,
                            apply_seal_pad(pad, reader.read_array<KeySeal>()));
    if (make_final_key_tag(state.digest, key.commitment) == head.final_key) return key;
  }
  return std::nullopt;
}

void FinalKeyIndex::scan_orders(const OrderStore& store, const StateDigest& digest) {
  *this = {};
  state_tag_ = digest[0];
  for (std::size_t order_index = 0; order_index < store.get_order_count(); ++order_index) {
    if (store.get_order_kind(order_index) == OrderKind::kDuty) continue;
    const OrderHeader header = store.get_order(order_index).get_header();
    if (header.get_token_index() < token_index_) continue;
    if (header.get_token_index() > token_index_) tag_.reset();
    token_index_ = header.get_token_index();
    if (!names_key(header)) continue;
    tag_ = header.final_key;
    order_index_ = static_cast<std::uint16_t>(order_index);
  }
}

}  // namespace fieldmesh
