// fieldmesh inspect: explains a credential. It never prints a secret.

#include "authority/duty_key_file.h"
#include "authority/site_registry.h"
#include "cli/authority_options.h"
#include "cli/commands.h"
#include "core/wire/codec.h"
#include "host/credential.h"
#include "host/identity_file.h"
#include "host/order_ids.h"

namespace fieldmesh {
namespace {

using Json = nlohmann::ordered_json;

constexpr const char* kInvalidSignature = "invalid";

struct InspectOptions {
  AuthorityOptions authority;
  std::string credential;
  std::string identity_file;
};

/// What a credential is checked against.
struct TrustAnchor {
  std::optional<RootPublicKey> root_key;
  SiteRegistry registry{{}, {}};
  std::optional<NodeIdSet> revoked_ids;
  DutyLedger duty;
};

Result<TrustAnchor> load_trust_anchor(const InspectOptions& options) {
  if (!options.identity_file.empty()) {
    FIELDMESH_TRY_ASSIGN(const Identity identity, load_identity(options.identity_file));
    return TrustAnchor{identity.root_key};
  }
  const std::string& directory = options.authority.directory;
  if (directory == AuthorityOptions().directory && AuthorityStore::check_unused(directory)) {
    return TrustAnchor{};
  }
  // The file is replaced atomically, so reading it needs no lock.
  FIELDMESH_TRY_ASSIGN(AuthorityState state,
                       load_authority_file(get_authority_file_path(directory)));
  return TrustAnchor{state.root_key, SiteRegistry(std::move(state.sites), {}),
                     state.ledger.get_revoked_ids(), state.ledger.get_duty()};
}

const char* describe_validity(bool is_valid) { return is_valid ? "valid" : kInvalidSignature; }

/// Only the authority knows a duty key, and only until it is void.
std::optional<RootPublicKey> find_duty_public_key(const TrustAnchor& anchor, std::uint16_t serial) {
  const auto entry = anchor.duty.get_records().find(serial);
  if (entry == anchor.duty.get_records().end() || !entry->second.state.is_open())
    return std::nullopt;
  return entry->second.state.get_delegation().public_key;
}

void describe_revoked_ids(std::span<const NodeId> ids, const TrustAnchor& anchor, Json& json) {
  json["revoked_ids"] = Json::array();
  for (const NodeId id : ids) {
    json["revoked_ids"].push_back(id);
    const Site* const site = anchor.registry.find_site(id);
    if (site != nullptr && !site->name.empty()) json["revoked_sites"].push_back(site->name);
  }
}

Result<> describe_order(ByteView order, const TrustAnchor& anchor, Json& json) {
  const auto head = parse_order(order);
  if (!head) return make_input_error("{}", describe_order_error(head.error()));
  HostCrypto crypto;
  std::optional<RootPublicKey> key = anchor.root_key;
  if (head->kind == OrderKind::kDuty) {
    key = find_duty_public_key(anchor, head->duty_serial);
    json["signed_by_duty_key"] = head->duty_serial;
  } else if (head->kind == OrderKind::kDelegation) {
    const Delegation delegation = parse_delegation(head->duty_words);
    json["delegation"] = {{"serial", head->duty_serial},
                          {"void_serial", parse_void_serial(*head, head->duty_words)},
                          {"id_limit", delegation.id_limit},
                          {"last_id", delegation.last_id},
                          {"pump_ids", list_protected_ids({*head, order})}};
  }
  json["signature"] =
      key ? describe_validity(verify_order(crypto, *key, order).has_value()) : "unchecked";
  json["order_id"] = encode_hex(head->id);
  json["size_bytes"] = order.size();
  json["chunk_count"] = head->chunk_count;
  json["rotation_count"] = head->rotation_count;
  if (head->token) json["token_index"] = head->token->index;
  if (head->table_id.version != 0) {
    json["assignment_version"] = head->table_id.version;
    json["assignments"] = encode_assignments(read_assignments(StoredOrder(*head, order)));
    if (const StandbyMap standbys = read_standbys(StoredOrder(*head, order)); !standbys.empty())
      json["standbys"] = encode_standbys(standbys);
  }
  describe_revoked_ids(list_order_ids({*head, order}), anchor, json);
  return {};
}

/// The file has no signature, so the result is what its holder has recorded.
Json describe_duty_key_file(const DutyKeyFile& file, const TrustAnchor& anchor) {
  const DutyState& state = file.record.state;
  Json json{{"kind", "duty key"},
            {"root_key", encode_hex(file.root_key)},
            {"serial", state.get_serial()},
            {"id_limit", state.get_delegation().id_limit},
            {"last_id", state.get_delegation().last_id},
            {"pump_ids", file.record.pump_ids}};
  describe_revoked_ids(state.get_ids(), anchor, json);
  return json;
}

void describe_certificate(const Certificate& certificate, const TrustAnchor& anchor, Json& json) {
  HostCrypto crypto;
  json["signature"] =
      anchor.root_key ? describe_validity(verify_certificate(crypto, *anchor.root_key, certificate))
                      : "unchecked";
  json["id"] = certificate.id;
  json["role"] = get_role_name(certificate.role);
  if (const Site* const site = anchor.registry.find_site(certificate.id)) json["site"] = site->name;
  if (anchor.revoked_ids) json["revoked"] = anchor.revoked_ids->contains(certificate.id);
  json["public_key"] = format_credential(CredentialKind::kPublicKey, certificate.public_key);
}

Result<> describe_identity(ByteView payload, const TrustAnchor& anchor, Json& json) {
  FIELDMESH_TRY_ASSIGN(const Identity identity, parse_identity(payload));
  describe_certificate(identity.certificate, anchor, json);
  if (!identity.is_pump()) json["pump_id"] = identity.pump_id;
  for (const NodeId id : identity.standbys) json["standby_ids"].push_back(id);
  json["root_key"] = encode_hex(identity.root_key);
  json["certificate"] =
      format_credential(CredentialKind::kCertificate, encode_certificate(identity.certificate));
  return {};
}

Result<> describe_credential(const Credential& credential, const TrustAnchor& anchor, Json& json) {
  const ByteView payload = credential.payload;
  switch (credential.kind) {
    case CredentialKind::kOrder:
      return describe_order(payload, anchor, json);
    case CredentialKind::kIdentity:
    case CredentialKind::kEnrollment:
      return describe_identity(payload, anchor, json);
    case CredentialKind::kCertificate: {
      const std::optional<Certificate> certificate = parse_certificate(payload);
      if (!certificate) return make_input_error("the certificate is truncated or malformed");
      describe_certificate(*certificate, anchor, json);
      break;
    }
    case CredentialKind::kPublicKey:
      json["public_key"] = format_credential(CredentialKind::kPublicKey, payload);
      break;
    case CredentialKind::kPrivateKey:
      json["public_key"] = format_credential(
          CredentialKind::kPublicKey,
          HostCrypto().derive_public_key(Reader(payload).read_array<PrivateKey>()));
      break;
  }
  return {};
}

std::string format_fields(const Json& json) {
  std::vector<std::string> lines;
  for (const auto& [key, value] : json.items()) {
    std::string label = key + ':';
    std::ranges::replace(label, '_', ' ');
    lines.push_back(fmt::format("{:<15} {}", label,
                                value.is_string() ? value.get<std::string>() : value.dump()));
  }
  if (json.value("signature", "") == "unchecked") {
    lines.emplace_back(
        json.contains("signed_by_duty_key")
            ? "Only the authority can verify the signature, and not for a closed or void duty key."
            : "Pass --authority or --identity to verify the signature.");
  }
  return fmt::to_string(fmt::join(lines, "\n"));
}

Result<> run_inspect(const InspectOptions& options, Output& output) {
  FIELDMESH_TRY_ASSIGN(const std::string text, read_credential_text(options.credential));
  if (text.starts_with('{')) {
    FIELDMESH_TRY_ASSIGN(const DutyKeyFile file, parse_duty_key_file(text, options.credential));
    FIELDMESH_TRY_ASSIGN(const TrustAnchor anchor, load_trust_anchor(options));
    const Json json =
        describe_duty_key_file(file, anchor.root_key == file.root_key ? anchor : TrustAnchor{});
    output.print_result(json, format_fields(json));
    return {};
  }
  FIELDMESH_TRY_ASSIGN(const Credential credential, parse_credential(text));
  FIELDMESH_TRY_ASSIGN(const TrustAnchor anchor, load_trust_anchor(options));
  Json json{{"kind", get_credential_name(credential.kind)}};
  FIELDMESH_TRY(describe_credential(credential, anchor, json));
  output.print_result(json, format_fields(json));
  if (json.value("signature", "") != kInvalidSignature) return {};
  return make_input_error("the {} is forged, corrupted or from another network",
                          get_credential_name(credential.kind));
}

}  // namespace

void add_inspect_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "inspect", "Explain and verify an order, certificate, identity or key");
  InspectOptions& options = bind_action(command, run_inspect);
  command.add_option("credential", options.credential, "The text itself, a file, or - for stdin")
      ->required();
  command
      .add_option("--identity", options.identity_file,
                  "Verify against the root key in this identity file")
      ->type_name("FILE");
  options.authority.add_directory_option(command);
}

}  // namespace fieldmesh
