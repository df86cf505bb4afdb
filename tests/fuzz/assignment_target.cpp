// An assignment table of arbitrary words in a correctly signed order, as a faulty authority could
// issue it.
#include <sodium.h>

#include "core/epoch/revocation_log.h"
#include "core/wire/codec.h"
#include "crypto/host_crypto.h"
#include "flash/memory_flash.h"
#include "fuzz/fuzz_target.h"
#include "host/assignment_map.h"

namespace fieldmesh::fuzz {
namespace {

struct FixedSigner final : RootSigner {
  FixedSigner() {
    crypto_sign_seed_keypair(root_key.data(), signing_key.data(), Bytes<32>{}.data());
  }
  Signature sign_message(ByteView message) const override {
    Signature signature;
    crypto_sign_detached(signature.data(), nullptr, message.data(), message.size(),
                         signing_key.data());
    return signature;
  }

  RootPublicKey root_key;
  Secret<64> signing_key;
};

void run_assignment_input(ByteView input) {
  std::vector<std::uint32_t> words;
  for (Reader reader(input);
       reader.get_remaining_size() >= kRevokedIdBytes && words.size() < OrderLayout::kMaxWordCount;)
    words.push_back(reader.read_u24());
  HostCrypto crypto;
  const FixedSigner signer;
  const OrderContents contents{.table_version = 1, .table_words = words};
  ByteVector order(contents.get_layout().get_total_size());
  encode_order(crypto, signer, contents, order);

  MemoryFlash flash;
  struct : Observer {
  } observer;
  check_property(
      RevocationLog(flash, crypto, signer.root_key, observer).add_order(order).has_value(),
      "a signed order is refused");
  const RevocationLog log(flash, crypto, signer.root_key, observer);
  const AssignmentMap table = read_assignments(log.find_assignment_order().value());
  const bool is_canonical = encode_table_words(table) == words;
  for (const auto& [id, pump_id] : table) {
    check_property(
        log.resolve_pump(id, kNoNode) == resolve_pump(table, id, kNoNode) || !is_canonical,
        "a controller and a host resolve different pumps");
  }
}

/// Tables of one chunk and of several, in which pump 2 is itself moved to pump 3.
Seeds generate_assignment_seeds() {
  Seeds seeds;
  AssignmentMap table{{NodeId{2}, NodeId{3}}};
  for (const std::uint32_t controller_count : {2, 120}) {
    for (std::uint32_t index = 0; index < controller_count; ++index)
      table[NodeId{100 + index}] = NodeId{1 + index % 2};
    ByteVector& seed = seeds.emplace_back();
    for (const std::uint32_t word : encode_table_words(table))
      std::ranges::copy(encode_integer<kRevokedIdBytes>(word), std::back_inserter(seed));
  }
  return seeds;
}

}  // namespace

const FuzzTarget kAssignmentTarget{"assignment", run_assignment_input, generate_assignment_seeds};

}  // namespace fieldmesh::fuzz
