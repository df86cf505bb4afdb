// fieldmesh device keygen and enroll, for a private key that never leaves its device.

#include "cli/commands.h"
#include "core/wire/codec.h"
#include "crypto/host_crypto.h"
#include "host/credential.h"
#include "host/file.h"
#include "host/identity_file.h"

namespace fieldmesh {
namespace {

constexpr WriteOptions kNewSecretFile{.mode = kSecretFileMode, .overwrite = false};

struct DeviceOptions {
  std::string key_file = "device.key";
  std::string enrollment;
  std::string identity_file;
};

Result<ByteVector> read_payload(CredentialKind kind, const std::string& argument) {
  FIELDMESH_TRY_ASSIGN(const std::string text, read_credential_text(argument));
  return parse_credential(kind, text);
}

Result<> run_keygen(const DeviceOptions& options, Output& output) {
  const auto private_key = SystemEntropy().generate_array<PrivateKey>();
  const std::string contents = format_credential(CredentialKind::kPrivateKey, private_key) + '\n';
  FIELDMESH_TRY(write_file_atomically(options.key_file, contents, kNewSecretFile));
  const std::string public_key =
      format_credential(CredentialKind::kPublicKey, HostCrypto().derive_public_key(private_key));
  output.print_result({{"public_key", public_key}, {"key_file", options.key_file}}, public_key);
  return {};
}

Result<> run_enroll(const DeviceOptions& options, Output& output) {
  FIELDMESH_TRY_ASSIGN(
      Identity identity,
      read_payload(CredentialKind::kEnrollment, options.enrollment).and_then(parse_identity));
  FIELDMESH_TRY_ASSIGN(const auto key, read_payload(CredentialKind::kPrivateKey, options.key_file));
  identity.private_key = Reader(key).read_array<PrivateKey>();
  if (HostCrypto().derive_public_key(identity.private_key) != identity.certificate.public_key) {
    return make_input_error("the enrollment of id {} certifies a key other than {}",
                            identity.get_id(), options.key_file);
  }
  FIELDMESH_TRY(
      write_file_atomically(options.identity_file, format_identity(identity), kNewSecretFile));
  output.print_result(
      {{"id", identity.get_id()}, {"identity_file", options.identity_file}},
      fmt::format("Wrote the identity of id {} to {}", identity.get_id(), options.identity_file));
  return {};
}

void add_key_option(CLI::App& command, DeviceOptions& options) {
  command.add_option("--key", options.key_file, "The device's private key")
      ->type_name("FILE")
      ->capture_default_str();
}

}  // namespace

void add_device_commands(CLI::App& parent) {
  CLI::App& group =
      *parent.add_subcommand("device", "Generate and enroll a key on the device itself");
  group.require_subcommand(1);

  CLI::App& keygen =
      *group.add_subcommand("keygen", "Create a private key and print its public key");
  add_key_option(keygen, bind_action(keygen, run_keygen));

  CLI::App& enroll =
      *group.add_subcommand("enroll", "Combine an enrollment and the private key into an identity");
  DeviceOptions& options = bind_action(enroll, run_enroll);
  enroll.add_option("enrollment", options.enrollment, "The ID.enrollment file from provisioning")
      ->required();
  enroll.add_option("-o,--output", options.identity_file, "The new identity file")
      ->type_name("FILE")
      ->required();
  add_key_option(enroll, options);
}

}  // namespace fieldmesh
