#include "authority/authority_store.h"

#include "authority/passphrase.h"
#include "host/json_document.h"
#include "host/site_list.h"

namespace fieldmesh {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

constexpr DocumentFormat kAuthorityFormat{"fieldmesh-authority", 6};
constexpr std::string_view kChecksumLabel = "fieldmesh authority checksum:";
constexpr std::string_view kFileKeyLabel = "fieldmesh authority file key:";

Digest compute_checksum(const Json& document) {
  return HostCrypto().compute_hash({to_bytes(kChecksumLabel), to_bytes(document.dump())});
}

Secret<32> derive_file_key(const RootSecret& secret) {
  return HostCrypto().compute_prf(secret, {to_bytes(kFileKeyLabel)});
}

Secret<32> compute_mac(const Secret<32>& file_key, const Digest& checksum) {
  return HostCrypto().compute_prf(file_key, {to_bytes(kChecksumLabel), checksum});
}

/// Version 1 seals with the bare passphrase, so a file that is relabelled as version 1 to evade the
/// MAC does not open.
std::string label_passphrase(std::string_view passphrase) {
  return fmt::format("fieldmesh authority 2:{}", passphrase);
}

Result<SealedSecret> seal_with_new_passphrase(const RootSecret& secret, std::string_view passphrase,
                                              Entropy& entropy) {
  FIELDMESH_TRY_ASSIGN(const std::string normalized, normalize_new_passphrase(passphrase));
  return seal_secret(secret, label_passphrase(normalized), entropy);
}

CalendarTime get_calendar_time() {
  return std::chrono::floor<CalendarTime::duration>(std::chrono::system_clock::now());
}

Json encode_record(const AssignmentRecord& record) {
  Json previous_tables = Json::array();
  for (const AssignmentMap& table : record.previous_tables)
    previous_tables.push_back(encode_assignments(table));
  Json previous_standbys = Json::array();
  for (const StandbyMap& standbys : record.previous_standbys)
    previous_standbys.push_back(encode_standbys(standbys));
  Json previous_histories = Json::array();
  for (const AssignmentHistory& history : record.previous_histories) {
    previous_histories.push_back(
        {{"base_version", history.base_version}, {"change_versions", history.change_versions}});
  }
  return {{"table", encode_assignments(record.table)},
          {"version", record.version},
          {"skipped_version_count", record.skipped_version_count},
          {"order_ids", record.order_ids},
          {"retained_bytes", record.retained_bytes},
          {"previous_tables", previous_tables},
          {"base_version", record.history.base_version},
          {"change_versions", record.history.change_versions},
          {"ancestor_hashes", record.history.ancestry.hashes},
          {"standbys", encode_standbys(record.standbys)},
          {"previous_standbys", previous_standbys},
          {"previous_histories", previous_histories},
          {"standby_change", record.history.is_standby_change},
          {"withdrawn_versions", record.history.withdrawn_versions},
          {"diverged", record.is_diverged},
          {"pending", record.is_pending}};
}

AssignmentRecord convert_record(const Json& json) {
  AssignmentRecord record{parse_assignments(json.at("table")), json.at("version"),
                          json.at("skipped_version_count"), json.at("order_ids")};
  for (const Json& table : json.value("previous_tables", Json::array()))
    record.previous_tables.push_back(parse_assignments(table));
  record.retained_bytes = json.value("retained_bytes", std::size_t{0});
  record.history = {json.value("base_version", record.version),
                    json.value("change_versions", record.history.change_versions),
                    {json.value("ancestor_hashes", record.history.ancestry.hashes)}};
  record.standbys = parse_standbys(json.value("standbys", Json::array()));
  for (const Json& standbys : json.value("previous_standbys", Json::array()))
    record.previous_standbys.push_back(parse_standbys(standbys));
  for (const Json& history : json.value("previous_histories", Json::array()))
    record.previous_histories.push_back(
        {history.at("base_version"), history.at("change_versions")});
  record.history.is_standby_change = json.value("standby_change", false);
  record.history.withdrawn_versions =
      json.value("withdrawn_versions", record.history.withdrawn_versions);
  record.is_diverged = json.value("diverged", false);
  // Before version 6, a missing previous table is the only trace of a withdrawal.
  record.is_pending = json.value(
      "pending",
      record.previous_tables.size() <
          std::min<std::size_t>(record.version, AssignmentRecord::kMaxPreviousTableCount));
  return record;
}

std::string format_state(const AuthorityState& state) {
  Json document = create_document(kAuthorityFormat);
  document["root_key"] = encode_hex(state.root_key);
  document["sealed_secret"] = encode_hex(state.sealed_secret);
  document["rotation_count"] = state.ledger.get_rotation_count();
  document["token_index"] = state.ledger.get_token_index();
  document["live_orders"] = Json::array();
  document["live_order_bytes"] = Json::array();
  for (const LiveOrder& order : state.ledger.get_live_orders()) {
    document["live_orders"].push_back(order.ids);
    document["live_order_bytes"].push_back(order.is_pending ? 0 : order.stored_bytes);
  }
  document["assignments"] = encode_record(state.ledger.get_assignments());
  const RepeatedOrders& repeated = state.ledger.get_repeated_orders();
  document["repeated_orders"] = {{"revoked_ids", repeated.revoked_ids},
                                 {"order_ids", repeated.order_ids},
                                 {"table", repeated.has_table},
                                 {"delegation", repeated.has_delegation},
                                 {"from_table", repeated.is_from_table},
                                 {"from_rotation", repeated.is_from_rotation},
                                 {"from_delegation", repeated.is_from_delegation}};
  if (state.ledger.get_duty().get_serial() != 0)
    document["duty_key"] = encode_duty_ledger(state.ledger.get_duty());
  document["sites"] = state.sites;
  document["retired_keys"] = encode_retired_keys(state.retired_keys);
  document["revoked_by_replacement"] = state.revoked_by_replacement;
  document["spare_records"] = encode_spare_records(state.spare_records);
  document["site_revision"] = state.site_revision;
  document["only_authenticated_lists"] = state.has_only_authenticated_lists;
  document["site_list_path"] = state.site_list_path;
  document["unreported_reassigned_ids"] = state.unreported_reassigned_ids;
  document["recovered_revoked_ids"] = state.recovered_revoked_ids;
  document["withdrawn_ids"] = state.withdrawn_ids;
  document["revoked_ids_at_issue"] = state.revoked_ids_at_issue;
  document["successor_controller_ids"] = state.successor_controller_ids;
  document["issued_pump_ids"] = state.issued_pump_ids;
  if (state.changed_at) document["changed_ms"] = state.changed_at->time_since_epoch().count();
  document["restored"] = state.is_restored;
  const Digest checksum = compute_checksum(document);
  document["checksum"] = encode_hex(checksum);
  document["mac"] = encode_hex(compute_mac(state.file_key.value(), checksum));
  return document.dump() + '\n';
}

AuthorityState convert_state(Json& document) {
  const bool is_authenticated = document.at("version") != 1;
  FileAuthenticator authenticator{parse_hex_field<Digest>(document, "checksum")};
  if (is_authenticated) authenticator.mac = parse_hex_field<Digest>(document, "mac");
  document.erase("checksum");
  document.erase("mac");
  if (authenticator.checksum != compute_checksum(document)) {
    throw std::invalid_argument("checksum mismatch; restore a backup into a new directory");
  }
  AuthorityState state{.root_key = parse_hex_field<RootPublicKey>(document, "root_key"),
                       .sealed_secret = parse_hex_field<SealedSecret>(document, "sealed_secret"),
                       .sites = document.at("sites"),
                       .unverified = authenticator};
  if (!is_authenticated) {
    state.ledger = OrderLedger(document.at("rotation_count"), document.at("live_orders"));
    return state;
  }
  state.ledger = OrderLedger(
      document.at("rotation_count"), document.at("live_orders"), document.at("token_index"),
      convert_record(document.at("assignments")),
      document.value("live_order_bytes", std::vector<std::size_t>{}),
      document.contains("duty_key") ? parse_duty_ledger(document.at("duty_key")) : DutyLedger{});
  if (const auto repeated = document.find("repeated_orders"); repeated != document.end()) {
    state.ledger.set_repeated_orders(
        {repeated->at("revoked_ids"), repeated->at("order_ids"), repeated->at("table"),
         repeated->value("delegation", false), repeated->value("from_table", false),
         repeated->value("from_rotation", false), repeated->value("from_delegation", false)});
  }
  state.retired_keys = parse_retired_keys(document.value("retired_keys", Json::array()));
  state.revoked_by_replacement = document.value("revoked_by_replacement", NodeIdSet{});
  state.spare_records = parse_spare_records(document.value("spare_records", Json::array()));
  state.site_revision = document.value("site_revision", std::uint64_t{0});
  state.site_list_path = document.value("site_list_path", "");
  state.unreported_reassigned_ids = document.value("unreported_reassigned_ids", NodeIdSet{});
  state.recovered_revoked_ids = document.value("recovered_revoked_ids", NodeIdSet{});
  state.withdrawn_ids = document.value("withdrawn_ids", NodeIdSet{});
  state.revoked_ids_at_issue = document.value("revoked_ids_at_issue", state.revoked_ids_at_issue);
  state.successor_controller_ids = document.value("successor_controller_ids", NodeIdSet{});
  state.issued_pump_ids = document.value("issued_pump_ids", state.issued_pump_ids);
  if (document.contains("changed_ms"))
    state.changed_at =
        CalendarTime{CalendarTime::duration{document.at("changed_ms").get<std::int64_t>()}};
  // Version 5 is the first with a date, which an authority without sites has from its creation.
  state.has_only_authenticated_lists =
      document.value("only_authenticated_lists", state.sites.empty() && state.changed_at);
  // In version 2, skipped table versions are the only trace of a restore.
  state.is_restored =
      document.value("restored", state.ledger.get_assignments().skipped_version_count != 0);
  return state;
}

}  // namespace

Result<> check_pumps_protected(const OrderLedger& ledger, const std::vector<Site>& sites) {
  const DutyLedger::Records& records = ledger.get_duty().get_records();
  for (const Site& site : sites) {
    if (site.role != Role::kPump || ledger.get_revoked_ids().contains(site.id)) continue;
    for (auto entry = records.rbegin(); entry != records.rend(); ++entry) {
      const auto& [serial, duty] = *entry;
      if (!duty.can_revoke_id(site.id)) continue;
      return make_input_error(
          "duty key {0} could revoke the new pump {1}; give it an id above {2}, or first run "
          "`fieldmesh authority cancel-duty-key --void {0}` and submit that order",
          serial, site.id, duty.state.get_delegation().last_id);
    }
  }
  return {};
}

void record_listed_ids(AuthorityState& state, const NodeIdSet& ids, NodeId replaced_id) {
  std::erase_if(state.revoked_by_replacement,
                [&](NodeId id) { return id != replaced_id && ids.contains(id); });
}

Json encode_retired_keys(const std::map<NodeId, PublicKey>& keys) {
  Json json = Json::array();
  for (const auto& [id, key] : keys) json.push_back({{"id", id}, {"public_key", encode_hex(key)}});
  return json;
}

std::map<NodeId, PublicKey> parse_retired_keys(const Json& json) {
  std::map<NodeId, PublicKey> keys;
  for (const Json& entry : json) {
    keys[entry.at("id").get<NodeId>()] = parse_hex_field<PublicKey>(entry, "public_key");
  }
  return keys;
}

Json encode_spare_records(const std::map<NodeId, SpareRecord>& records) {
  Json json = Json::array();
  for (const auto& [id, record] : records) {
    json.push_back(
        {{"replaced_id", id}, {"site", record.site}, {"controller_ids", record.controller_ids}});
  }
  return json;
}

std::map<NodeId, SpareRecord> parse_spare_records(const Json& json) {
  std::map<NodeId, SpareRecord> records;
  for (const Json& entry : json) {
    records[entry.at("replaced_id").get<NodeId>()] = {entry.at("site"), entry.at("controller_ids")};
  }
  return records;
}

Result<AuthorityState> create_authority_state(std::string_view passphrase, Entropy& entropy) {
  const auto secret = entropy.generate_array<RootSecret>();
  AuthorityState state{.root_key = Authority(secret, {}).get_root_key(),
                       .has_only_authenticated_lists = true,
                       .changed_at = get_calendar_time(),
                       .file_key = derive_file_key(secret)};
  FIELDMESH_TRY_ASSIGN(state.sealed_secret, seal_with_new_passphrase(secret, passphrase, entropy));
  return state;
}

Result<Authority> unlock_authority(AuthorityState& state, std::string_view passphrase) {
  const std::optional<FileAuthenticator>& file = state.unverified;
  const bool is_version_1 = file && !file->mac;
  const auto open_with = [&](std::string_view candidate) {
    return open_secret(state.sealed_secret,
                       is_version_1 ? std::string(candidate) : label_passphrase(candidate));
  };
  const std::string normalized = normalize_passphrase(passphrase).value_or(std::string(passphrase));
  Result<RootSecret> opened = open_with(normalized);
  // Up to version 0.3.0, the secret was sealed with the bytes as they were given.
  const bool has_raw_passphrase = !opened && normalized != passphrase;
  if (has_raw_passphrase) opened = open_with(passphrase);
  FIELDMESH_TRY_ASSIGN(const RootSecret secret, std::move(opened));
  Authority authority(secret, state.ledger);
  authority.set_pump_sites(state.sites);
  const Secret<32> file_key = derive_file_key(secret);
  const bool has_wrong_mac =
      file && file->mac &&
      !is_equal_constant_time(*file->mac, compute_mac(file_key, file->checksum));
  if (has_wrong_mac || authority.get_root_key() != state.root_key) {
    return make_input_error(
        "the authority file was modified without the passphrase; restore an intact backup into a "
        "new directory");
  }
  if (is_version_1 || has_raw_passphrase) {
    SystemEntropy entropy;
    FIELDMESH_TRY_ASSIGN(state.sealed_secret,
                         seal_secret(secret, label_passphrase(normalized), entropy));
  }
  state.unverified.reset();
  state.file_key = file_key;
  return authority;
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

Result<> AuthorityStore::change_passphrase(const RootSecret& secret, std::string_view passphrase) {
  SystemEntropy entropy;
  FIELDMESH_TRY_ASSIGN(state_.sealed_secret, seal_with_new_passphrase(secret, passphrase, entropy));
  return write_file_atomically(path_, format_state(state_), {.mode = kSecretFileMode});
}

Result<> AuthorityStore::save_state() {
  FIELDMESH_TRY(check_pumps_protected(state_.ledger, state_.sites));
  if (read_file(path_).value_or("") != format_state(state_))
    state_.changed_at = get_calendar_time();
  return write_file_atomically(path_, format_state(state_), {.mode = kSecretFileMode});
}

}  // namespace fieldmesh
