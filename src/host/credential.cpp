#include "host/credential.h"

#include <algorithm>

#include "core/wire/codec.h"
#include "crypto/host_crypto.h"
#include "host/file.h"

namespace fieldmesh {
namespace {

constexpr std::string_view kPrefix = "fieldmesh-";
/// Indexed by CredentialKind.
constexpr std::array<std::string_view, 6> kKindNames = {"order",      "certificate", "identity",
                                                        "enrollment", "public-key",  "private-key"};
constexpr std::uint8_t kEnvelopeVersion = 1;
constexpr std::string_view kChecksumLabel = "fieldmesh credential checksum:";

using Checksum = Bytes<4>;

/// Orders and certificates have their own version and a signature. Every other payload is wrapped
/// in an envelope: version, payload, checksum.
bool has_envelope(CredentialKind kind) {
  return kind != CredentialKind::kOrder && kind != CredentialKind::kCertificate;
}

Checksum compute_checksum(ByteView payload) {
  return take_prefix<Checksum>(HostCrypto().compute_hash({to_bytes(kChecksumLabel), payload}));
}

ByteVector encode_envelope(ByteView payload) {
  ByteVector bytes{kEnvelopeVersion};
  std::ranges::copy(payload, std::back_inserter(bytes));
  std::ranges::copy(compute_checksum(payload), std::back_inserter(bytes));
  return bytes;
}

Result<ByteVector> parse_envelope(ByteView bytes, std::string_view name) {
  if (bytes.size() <= sizeof(Checksum)) return make_input_error("the {} is truncated", name);
  Reader reader(bytes);
  if (const std::uint8_t version = reader.read_u8(); version != kEnvelopeVersion) {
    return make_input_error("the {} has unsupported format version {}", name, version);
  }
  const ByteView payload = reader.read_view(reader.get_remaining_size() - sizeof(Checksum));
  if (reader.read_array<Checksum>() != compute_checksum(payload)) {
    return make_input_error("the {} is truncated or corrupted: checksum mismatch", name);
  }
  return ByteVector(payload.begin(), payload.end());
}

std::optional<CredentialKind> find_kind(std::string_view text) {
  for (std::size_t index = 0; index < kKindNames.size(); ++index) {
    if (trim_whitespace(text).starts_with(fmt::format("{}{}:", kPrefix, kKindNames[index]))) {
      return static_cast<CredentialKind>(index);
    }
  }
  return std::nullopt;
}

}  // namespace

std::string_view get_credential_name(CredentialKind kind) {
  return kKindNames[to_underlying(kind)];
}

std::string format_credential(CredentialKind kind, ByteView payload) {
  return fmt::format(
      "{}{}:{}", kPrefix, get_credential_name(kind),
      has_envelope(kind) ? encode_base64(encode_envelope(payload)) : encode_base64(payload));
}

Result<Credential> parse_credential(std::string_view text) {
  const std::optional<CredentialKind> kind = find_kind(text);
  if (!kind) {
    return make_input_error("expected text that starts with \"{}KIND:\", where KIND is one of {}",
                            kPrefix, fmt::join(kKindNames, ", "));
  }
  const std::string_view name = get_credential_name(*kind);
  std::optional<ByteVector> bytes = decode_base64(trim_whitespace(text.substr(text.find(':') + 1)));
  if (!bytes) return make_input_error("the {} is truncated or corrupted: invalid base64", name);
  if (!has_envelope(*kind)) return Credential{*kind, std::move(*bytes)};

  FIELDMESH_TRY_ASSIGN(ByteVector payload, parse_envelope(*bytes, name));
  wipe_bytes(*bytes);
  return Credential{*kind, std::move(payload)};
}

Result<ByteVector> parse_credential(CredentialKind kind, std::string_view text) {
  if (const std::optional<CredentialKind> actual_kind = find_kind(text); actual_kind != kind) {
    return make_input_error("expected text that starts with \"{}{}:\", but its kind is {}", kPrefix,
                            get_credential_name(kind),
                            actual_kind ? get_credential_name(*actual_kind) : "unknown");
  }
  FIELDMESH_TRY_ASSIGN(Credential credential, parse_credential(text));
  return std::move(credential.payload);
}

Result<std::string> read_credential_text(const std::string& argument) {
  if (find_kind(argument)) return argument;
  return read_file(argument == "-" ? "/dev/stdin" : argument, kMaxCredentialFileBytes);
}

Result<std::vector<ByteVector>> read_orders(const std::string& argument) {
  FIELDMESH_TRY_ASSIGN(const std::string text, read_credential_text(argument));
  const std::string prefix = format_credential(CredentialKind::kOrder, {});
  std::string_view remaining_text = trim_whitespace(text);
  std::vector<ByteVector> orders;
  while (orders.empty() || !remaining_text.empty()) {
    const std::string_view order_text = remaining_text.substr(0, remaining_text.find(prefix, 1));
    FIELDMESH_TRY_ASSIGN(orders.emplace_back(),
                         parse_credential(CredentialKind::kOrder, order_text));
    remaining_text.remove_prefix(order_text.size());
  }
  return orders;
}

Result<PublicKey> parse_public_key(std::string_view text) {
  FIELDMESH_TRY_ASSIGN(const auto payload, parse_credential(CredentialKind::kPublicKey, text));
  Reader reader(payload);
  const auto public_key = reader.read_array<PublicKey>();
  if (!reader.is_complete() || !HostCrypto().compute_shared_secret(PrivateKey(), public_key)) {
    return make_input_error("the public key is not a valid X25519 key");
  }
  return public_key;
}

}  // namespace fieldmesh
