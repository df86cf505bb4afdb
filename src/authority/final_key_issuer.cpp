#include "authority/final_key_issuer.h"

#include <sodium.h>

#include "core/epoch/key_wrap.h"
#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

constexpr std::string_view kFinalKeySeedLabel = "fieldmesh final key seed:";
constexpr std::string_view kFinalKeyLabel = "fieldmesh final key:";

/// Returns the state digest of a node that has received every order of `ledger`.
StateDigest compute_ledger_digest(Crypto& crypto, const OrderLedger& ledger) {
  RevocationState state{.rotation_count = ledger.get_rotation_count()};
  const AssignmentRecord& record = ledger.get_assignments();
  state.assignments.add_table(
      {record.version,
       compute_table_hash(crypto, encode_table_words(record.table, record.standbys))});
  std::vector<EncodedId> ids;
  ids.reserve(ledger.get_revoked_ids().size());
  for (const NodeId id : ledger.get_revoked_ids()) ids.push_back(encode_node_id(id));
  return compute_state_digest(crypto, state, ids);
}

}  // namespace

FinalKeyIssuer::FinalKeyIssuer(Crypto& crypto, const Secret<32>& root_secret,
                               const Secret<64>& signing_key)
    : seed_(crypto.compute_prf(root_secret, {to_bytes(kFinalKeySeedLabel)})) {
  crypto_sign_ed25519_sk_to_curve25519(agreement_key_.data(), signing_key.data());
}

FinalKey FinalKeyIssuer::derive_key(Crypto& crypto, const OrderLedger& ledger) const {
  const StateDigest digest = compute_ledger_digest(crypto, ledger);
  const Epoch epoch = ledger.get_epoch();
  for (std::uint32_t counter = 0;; ++counter) {
    const EpochKey key =
        bind_key(crypto, epoch, digest,
                 take_prefix<SymmetricKey>(crypto.compute_prf(
                     seed_, {to_bytes(kFinalKeyLabel), digest, encode_integer<4>(counter)})));
    if (has_final_rank(key.commitment) && key.get_id() != kNoKeyId) return {digest, key};
  }
}

std::vector<KeySeal> FinalKeyIssuer::seal_key(Crypto& crypto, const OrderLedger& ledger,
                                              const FinalKey& final_key,
                                              std::size_t max_count) const {
  std::vector<KeySeal> seals;
  for (const NodeId id : select_pumps(ledger, max_count)) {
    if (const auto secret = crypto.compute_shared_secret(agreement_key_, pumps_.at(id)))
      seals.push_back(seal_final_key(crypto, *secret, final_key.state_digest, final_key.key));
  }
  return seals;
}

std::vector<NodeId> FinalKeyIssuer::select_pumps(const OrderLedger& ledger,
                                                 std::size_t max_count) const {
  std::vector<NodeId> candidates;
  for (const auto& [id, public_key] : pumps_) {
    if (!ledger.get_revoked_ids().contains(id)) candidates.push_back(id);
  }
  // A pump that has passed on all of its controllers has probably failed.
  const auto is_moved = [&](NodeId id) { return ledger.get_assignments().table.contains(id); };
  if (candidates.size() > max_count && !std::ranges::all_of(candidates, is_moved))
    std::erase_if(candidates, is_moved);
  if (candidates.size() <= max_count) return candidates;
  // Consecutive ids are often close together, so the selection takes even steps. It starts at
  // another pump in each epoch, so a further order gets past pumps that are all down.
  std::vector<NodeId> selected;
  const std::size_t first_index = to_underlying(ledger.get_epoch());
  for (std::size_t index = 0; index < max_count; ++index)
    selected.push_back(
        candidates[(first_index + index * candidates.size() / max_count) % candidates.size()]);
  return selected;
}

}  // namespace fieldmesh
