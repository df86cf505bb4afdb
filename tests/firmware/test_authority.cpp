#include "test_authority.h"

#include <sodium.h>

#include "core/base/mix_bits.h"

namespace fieldmesh::test {

void SeededEntropy::fill_random(MutableByteView output) {
  for (std::uint8_t& byte : output) byte = static_cast<std::uint8_t>(mix_bits(++counter_));
}

TestAuthority::TestAuthority(Crypto& crypto, Entropy& entropy)
    : crypto_(crypto),
      entropy_(entropy),
      initial_epoch_key_(entropy.generate_array<SymmetricKey>()) {
  const auto seed = entropy.generate_array<Bytes<crypto_sign_SEEDBYTES>>();
  crypto_sign_seed_keypair(root_key_.data(), signing_key_.data(), seed.data());
}

Signature TestAuthority::sign_message(ByteView message) const {
  Signature signature;
  crypto_sign_detached(signature.data(), nullptr, message.data(), message.size(),
                       signing_key_.data());
  return signature;
}

Identity TestAuthority::issue_identity(NodeId id) const {
  const auto private_key = entropy_.generate_array<PrivateKey>();
  Certificate certificate{id, id == kPumpId ? Role::kPump : Role::kController,
                          crypto_.derive_public_key(private_key)};
  certificate.signature = sign_message(build_signed_message(certificate));
  return {certificate, private_key, root_key_, initial_epoch_key_,
          id == kPumpId ? kNoNode : kPumpId};
}

std::vector<std::uint8_t> TestAuthority::sign_revocation(std::uint32_t first_id,
                                                         std::uint32_t id_count,
                                                         std::uint32_t id_step) const {
  std::vector<NodeId> ids(id_count);
  for (std::uint32_t index = 0; index < id_count; ++index) {
    ids[index] = NodeId{first_id + index * id_step};
  }
  std::vector<std::uint8_t> words(ids.size() * kRevokedIdBytes);
  const OrderContents contents{.ids = ids, .packed_words = pack_order_ids(ids, words)};
  std::vector<std::uint8_t> order(contents.get_layout().get_total_size());
  encode_order(crypto_, *this, contents, order);
  return order;
}

}  // namespace fieldmesh::test
