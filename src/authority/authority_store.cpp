#include "authority/authority_store.h"

#include "host/json_document.h"
#include "host/site_list.h"

namespace fieldmesh {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

constexpr DocumentFormat kAuthorityFormat{"fieldmesh-authority", 2};
constexpr std::string_view kChecksumLabel = "fieldmesh authority checksum:";
constexpr std::size_t kMinPassphraseBytes = 8;

std::string compute_checksum(const Json& document) {
  return encode_hex(
      HostCrypto().compute_hash({to_bytes(kChecksumLabel), to_bytes(document.dump())}));
}

std::string format_state(const AuthorityState& state) {
  Json document = create_document(kAuthorityFormat);
  document["root_key"] = encode_hex(state.root_key);
  document["sealed_secret"] = encode_hex(state.sealed_secret);
  document["rotation_count"] = state.ledger.get_rotation_count();
  document["token_index"] = state.ledger.get_token_index();
  document["live_orders"] = state.ledger.get_live_orders();
  document["sites"] = state.sites;
  document.emplace("checksum", compute_checksum(document));
  return document.dump() + '\n';
}

AuthorityState convert_state(Json& document) {
  const std::string checksum = document.at("checksum");
  document.erase("checksum");
  if (checksum != compute_checksum(document)) {
    throw std::invalid_argument("checksum mismatch; restore a backup into a new directory");
  }
  return {.root_key = parse_hex_field<RootPublicKey>(document, "root_key"),
          .sealed_secret = parse_hex_field<SealedSecret>(document, "sealed_secret"),
          .ledger = OrderLedger(document.at("rotation_count"), document.at("live_orders"),
                                document.value("token_index", std::uint16_t{0})),
          .sites = document.at("sites")};
}

}  // namespace

Result<AuthorityState> create_authority_state(std::string_view passphrase, Entropy& entropy) {
  if (passphrase.size() < kMinPassphraseBytes) {
    return make_input_error("the passphrase must have at least {} characters", kMinPassphraseBytes);
  }
  const auto secret = entropy.generate_array<RootSecret>();
  FIELDMESH_TRY_ASSIGN(const SealedSecret sealed, seal_secret(secret, passphrase, entropy));
  return AuthorityState{.root_key = Authority(secret, {}).get_root_key(), .sealed_secret = sealed};
}

Result<Authority> unlock_authority(const AuthorityState& state, std::string_view passphrase) {
  FIELDMESH_TRY_ASSIGN(const RootSecret secret, open_secret(state.sealed_secret, passphrase));
  return Authority(secret, state.ledger);
}

fs::path get_authority_file_path(const fs::path& directory) { return directory / "authority.json"; }

Result<AuthorityState> load_authority_file(const fs::path& path) {
  return load_document(path, kAuthorityFormat, convert_state);
}

Result<> create_authority_file(const fs::path& path, const AuthorityState& state) {
  return write_file_atomically(path, format_state(state),
                               {.mode = kSecretFileMode, .overwrite = false});
}

Result<> AuthorityStore::check_unused(const fs::path& directory) {
  std::error_code error;
  if (!fs::exists(get_authority_file_path(directory), error)) return {};
  return make_input_error("{} already holds an authority; name a new directory with --authority",
                          directory.native());
}

Result<> AuthorityStore::create_directory(const fs::path& directory, const AuthorityState& state) {
  FIELDMESH_TRY(ensure_directory(directory, kSecretDirectoryMode));
  return create_authority_file(get_authority_file_path(directory), state);
}

Result<AuthorityStore> AuthorityStore::open_directory(const fs::path& directory) {
  AuthorityStore store;
  store.path_ = get_authority_file_path(directory);
  if (std::error_code error; !fs::exists(store.path_, error) && !error) {
    return make_input_error(
        "directory {:?} holds no authority; pass --authority DIR, or run `fieldmesh authority "
        "init`",
        directory.native());
  }
  FIELDMESH_TRY_ASSIGN(store.lock_, lock_path(directory));
  FIELDMESH_TRY_ASSIGN(store.state_, load_authority_file(store.path_));
  return store;
}

Result<> AuthorityStore::save_state() const {
  return write_file_atomically(path_, format_state(state_), {.mode = kSecretFileMode});
}

}  // namespace fieldmesh
