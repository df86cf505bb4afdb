// The durable state of an authority. It is one file, so every change is atomic and a backup is a
// copy of that file. A key derived from the root secret authenticates it.
#pragma once

#include "authority/sealed_secret.h"
#include "authority/site_registry.h"
#include "host/file.h"
#include "host/time_text.h"

namespace fieldmesh {

/// What a loaded file claims about its contents.
struct FileAuthenticator {
  Digest checksum{};
  /// Empty in version 1, which is not authenticated.
  std::optional<Digest> mac;
};

struct AuthorityState {
  RootPublicKey root_key{};
  SealedSecret sealed_secret{};
  OrderLedger ledger;
  std::vector<Site> sites;
  /// The keys that replaced devices had generated themselves.
  std::map<NodeId, PublicKey> retired_keys;
  /// The ids that only their replacement has revoked, so that withdrawing it ends the revocation.
  NodeIdSet revoked_by_replacement;
  /// By the id that the device has replaced.
  std::map<NodeId, SpareRecord> spare_records;
  /// Counts the changes of `sites`, so that two site lists can be ordered. It is 0 until this
  /// authority has written an authenticated list.
  std::uint64_t site_revision = 0;
  /// No version that writes lists without a MAC has used this authority.
  bool has_only_authenticated_lists = false;
  /// Where the site list was last written, relative to the authority's directory.
  std::string site_list_path;
  /// The controllers whose change of pump no run of `provision` has reported yet.
  NodeIdSet unreported_reassigned_ids;
  /// The ids that were revoked but not replaced at the last recovery. If its site list was
  /// outdated, a device that was already provisioned may be at their sites.
  NodeIdSet recovered_revoked_ids;
  /// The ids whose revocation was withdrawn after the site list was last written.
  NodeIdSet withdrawn_ids;
  /// By pump, the ids that its Site::revoked_count_at_issue counts, if this authority knows them.
  std::map<NodeId, NodeIdSet> revoked_ids_at_issue;
  /// The controllers that were first assigned to their pump after it had replaced another.
  NodeIdSet successor_controller_ids;
  /// By controller, the pump that it was last assigned to, without later replacements of that pump.
  /// It lacks the controllers of an earlier file version or of a recovered site list.
  std::map<NodeId, NodeId> issued_pump_ids;
  /// When a command last changed the state. A copy keeps it. Empty in a file of version 4 or
  /// earlier.
  std::optional<CalendarTime> changed_at;
  /// The state comes from a backup, and may lack later changes.
  bool is_restored = false;
  /// Set from loading until unlock_authority() has verified it.
  std::optional<FileAuthenticator> unverified;
  /// Set by creating or unlocking the state. Saving requires it.
  std::optional<Secret<32>> file_key;
};

/// Records that an order lists `ids`, so that withdrawing a replacement no longer ends their
/// revocation. `replaced_id` is the id that this order itself replaces.
void record_listed_ids(AuthorityState& state, const NodeIdSet& ids, NodeId replaced_id = kNoNode);

/// Fails if a duty key could revoke one of the pumps. A delegation protects those that it lists,
/// and every higher id than its last.
[[nodiscard]] Result<> check_pumps_protected(const OrderLedger& ledger,
                                             const std::vector<Site>& sites);

/// The JSON form is an array of {"id", "public_key"}.
nlohmann::ordered_json encode_retired_keys(const std::map<NodeId, PublicKey>& keys);
/// Throws on invalid input.
std::map<NodeId, PublicKey> parse_retired_keys(const nlohmann::ordered_json& json);

/// The JSON form is an array of {"replaced_id", "site", "controller_ids"}.
nlohmann::ordered_json encode_spare_records(const std::map<NodeId, SpareRecord>& records);
/// Throws on invalid input.
std::map<NodeId, SpareRecord> parse_spare_records(const nlohmann::ordered_json& json);

/// Creates the state of a new network.
[[nodiscard]] Result<AuthorityState> create_authority_state(std::string_view passphrase,
                                                            Entropy& entropy);
/// Verifies that the file of `state` was not edited, and seals its secret as a new authority would.
[[nodiscard]] Result<Authority> unlock_authority(AuthorityState& state,
                                                 std::string_view passphrase);

std::filesystem::path get_authority_file_path(const std::filesystem::path& directory);
[[nodiscard]] Result<AuthorityState> load_authority_file(const std::filesystem::path& path);
/// Never replaces an existing file.
[[nodiscard]] Result<> create_authority_file(const std::filesystem::path& path,
                                             const AuthorityState& state);

/// An authority directory, locked against other processes while the object exists.
class AuthorityStore {
 public:
  /// Returns an error if `directory` already holds an authority.
  [[nodiscard]] static Result<> check_unused(const std::filesystem::path& directory);
  [[nodiscard]] static Result<> create_directory(const std::filesystem::path& directory,
                                                 const AuthorityState& state);
  [[nodiscard]] static Result<AuthorityStore> open_directory(
      const std::filesystem::path& directory);

  AuthorityState& get_state() { return state_; }
  /// Must succeed before a credential that depends on the change leaves the process.
  [[nodiscard]] Result<> save_state();
  /// Saves the unlocked state with `secret` sealed under `passphrase`. The records keep their time
  /// of change.
  [[nodiscard]] Result<> change_passphrase(const RootSecret& secret, std::string_view passphrase);

 private:
  AuthorityStore() = default;

  std::filesystem::path path_;
  FileDescriptor lock_;
  AuthorityState state_;
};

}  // namespace fieldmesh
