#include "authority/key_reuse.h"

#include "host/credential.h"
#include "host/identity_file.h"

namespace fieldmesh {
namespace {

/// X25519 accepts several encodings of one key. They all give the same product with one scalar.
Digest compute_fingerprint(const PublicKey& key) {
  return take_prefix<Digest>(
      HostCrypto().compute_shared_secret(PrivateKey(), key).value_or(Secret<32>()));
}

}  // namespace

Result<> check_key_reuse(const Authority& authority, const AuthorityState& state) {
  const NodeIdSet& revoked_ids = state.ledger.get_revoked_ids();
  NodeIdSet all_ids = revoked_ids;
  std::map<NodeId, PublicKey> supplied_keys = state.retired_keys;
  // Derived keys are distinct, so every reuse involves a key that a device has supplied.
  std::map<Digest, NodeId> active_ids;
  for (const Site& site : state.sites) {
    all_ids.insert(site.id);
    if (!site.public_key) continue;
    supplied_keys[site.id] = *site.public_key;
    if (!revoked_ids.contains(site.id)) active_ids[compute_fingerprint(*site.public_key)] = site.id;
  }
  if (active_ids.empty()) return {};

  for (const NodeId id : all_ids) {
    const PublicKey key =
        supplied_keys.contains(id) ? supplied_keys.at(id) : authority.derive_public_key(id);
    const auto active = active_ids.find(compute_fingerprint(key));
    if (active == active_ids.end() || active->second == id) continue;
    return make_input_error(
        "ids {} and {} have the same key; each id needs a new key from `fieldmesh device keygen`, "
        "and if both are already certified, both must be revoked",
        std::min(id, active->second), std::max(id, active->second));
  }
  return {};
}

void recover_retired_keys(const std::filesystem::path& identity_directory, AuthorityState& state) {
  for (const Site& site : state.sites) {
    for (const NodeId id : site.replaced_ids) {
      const Result<Identity> enrollment =
          read_file(identity_directory / fmt::format("{}.enrollment", id), kMaxCredentialFileBytes)
              .and_then([](const std::string& text) {
                return parse_credential(CredentialKind::kEnrollment, text);
              })
              .and_then(parse_identity);
      if (enrollment && enrollment->root_key == state.root_key && enrollment->get_id() == id) {
        state.retired_keys.emplace(id, enrollment->certificate.public_key);
      }
    }
  }
}

}  // namespace fieldmesh
