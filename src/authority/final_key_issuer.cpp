#include "authority/final_key_issuer.h"

#include <sodium.h>

#include <cmath>
#include <limits>

#include "core/epoch/key_wrap.h"
#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

constexpr std::string_view kFinalKeySeedLabel = "fieldmesh final key seed:";
constexpr std::string_view kFinalKeyLabel = "fieldmesh final key:";

/// The directions of a field's corners.
constexpr std::array<SitePosition, 4> kDiagonals{{{-1, -1}, {1, 1}, {-1, 1}, {1, -1}}};

/// Returns `count` indexes of `positions`, so that no part of the field is far from one of them:
/// `first_index`, the four corners if `count` allows, and then each time the farthest position. A
/// hand-over in a corner waits longest, because the key has to come back to it.
std::vector<std::size_t> select_spread_indexes(std::span<const SitePosition> positions,
                                               std::size_t first_index, std::size_t count) {
  std::vector<std::size_t> indexes;
  std::vector<double> distances_m(positions.size(), std::numeric_limits<double>::infinity());
  const auto select_index = [&](std::size_t selected_index) {
    if (std::ranges::count(indexes, selected_index) != 0) return;
    indexes.push_back(selected_index);
    const auto [x_m, y_m] = positions[selected_index];
    for (std::size_t index = 0; index < positions.size(); ++index) {
      distances_m[index] = std::min(
          distances_m[index], std::hypot(positions[index].x_m - x_m, positions[index].y_m - y_m));
    }
    distances_m[selected_index] = -1;  // Below that of another pump at the same position.
  };
  select_index(first_index);
  for (const SitePosition& diagonal :
       std::span(kDiagonals).first(count > kDiagonals.size() ? kDiagonals.size() : 0)) {
    const auto project_position = [&](const SitePosition& position) {
      return position.x_m * diagonal.x_m + position.y_m * diagonal.y_m;
    };
    select_index(std::ranges::max_element(positions, {}, project_position) - positions.begin());
  }
  while (indexes.size() < count)
    select_index(std::ranges::max_element(distances_m) - distances_m.begin());
  return indexes;
}

}  // namespace

FinalKeyIssuer::FinalKeyIssuer(Crypto& crypto, const Secret<32>& root_secret,
                               const Secret<64>& signing_key)
    : seed_(crypto.compute_prf(root_secret, {to_bytes(kFinalKeySeedLabel)})) {
  crypto_sign_ed25519_sk_to_curve25519(agreement_key_.data(), signing_key.data());
}

FinalKey FinalKeyIssuer::derive_key(Crypto& crypto, const RevocationState& state) const {
  const StateDigest& digest = state.digest;
  for (std::uint32_t counter = 0;; ++counter) {
    const EpochKey key =
        bind_key(crypto, state.epoch, digest,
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
    if (const auto secret = crypto.compute_shared_secret(agreement_key_, pumps_.at(id).public_key))
      seals.push_back(seal_final_key(crypto, *secret, final_key.state_digest, final_key.key));
  }
  return seals;
}

std::vector<NodeId> FinalKeyIssuer::select_pumps(const OrderLedger& ledger,
                                                 std::size_t max_count) const {
  std::vector<NodeId> candidates;
  for (const auto& [id, receiver] : pumps_) {
    if (!ledger.get_revoked_ids().contains(id)) candidates.push_back(id);
  }
  // A pump that has passed on all of its controllers has probably failed.
  const auto is_moved = [&](NodeId id) { return ledger.get_assignments().table.contains(id); };
  if (candidates.size() > max_count && !std::ranges::all_of(candidates, is_moved))
    std::erase_if(candidates, is_moved);
  if (candidates.size() <= max_count) return candidates;
  // Consecutive ids are often close together, so their sequence stands in for unknown positions.
  const bool has_positions = std::ranges::all_of(
      candidates, [this](NodeId id) { return pumps_.at(id).position.has_value(); });
  std::vector<SitePosition> positions;
  for (const NodeId id : candidates) {
    const SitePosition sequence_position{.x_m = static_cast<double>(positions.size())};
    positions.push_back(has_positions ? pumps_.at(id).position.value_or(sequence_position)
                                      : sequence_position);
  }
  // Each epoch starts at another pump, so a further order gets past pumps that are all down.
  const std::size_t first_index = to_underlying(ledger.get_epoch()) % candidates.size();
  std::vector<NodeId> selected;
  for (const std::size_t index : select_spread_indexes(positions, first_index, max_count))
    selected.push_back(candidates[index]);
  return selected;
}

}  // namespace fieldmesh
