#include "authority/duty_key_file.h"

#include <sys/stat.h>

#include "authority/passphrase.h"
#include "host/json_document.h"

namespace fieldmesh {
namespace {

using Json = nlohmann::ordered_json;

constexpr DocumentFormat kDutyKeyFormat{"fieldmesh-duty-key", 1};

std::string label_duty_passphrase(std::string_view passphrase) {
  return fmt::format("fieldmesh duty key:{}", passphrase);
}

DutyKeyFile convert_file(Json& document) {
  DutyKeyFile file{parse_hex_field<RootPublicKey>(document, "root_key"),
                   parse_hex_field<SealedSecret>(document, "sealed_secret"),
                   parse_duty_record(document.at("delegation")), document.at("order_count")};
  if (file.record.state.get_serial() == 0 || !file.record.state.is_open())
    throw std::invalid_argument("serial or id_limit is 0, or revoked_ids exceeds id_limit");
  return file;
}

}  // namespace

Result<SealedSecret> seal_duty_secret(const DutySecret& secret, std::string_view passphrase,
                                      Entropy& entropy) {
  FIELDMESH_TRY_ASSIGN(const std::string normalized, normalize_new_passphrase(passphrase));
  return seal_secret(secret, label_duty_passphrase(normalized), entropy);
}

Result<DutyKey> unlock_duty_key(const DutyKeyFile& file, std::string_view passphrase) {
  const std::string normalized = normalize_passphrase(passphrase).value_or(std::string(passphrase));
  FIELDMESH_TRY_ASSIGN(const DutySecret secret,
                       open_secret(file.sealed_secret, label_duty_passphrase(normalized)));
  DutyKey key(secret, file.root_key);
  const Delegation& delegation = file.record.state.get_delegation();
  if (key.make_delegation(delegation.id_limit, delegation.last_id) != delegation)
    return make_input_error(
        "the duty key file is corrupt: its secret does not match its delegation");
  return key;
}

Result<> record_duty_revocation(DutyKeyFile& file, const NodeIdSet& ids) {
  const DutyState& state = file.record.state;
  for (const NodeId id : ids) {
    if (file.record.can_revoke_id(id)) continue;
    return make_input_error(
        "id {} {}, so only the root key can revoke it", id,
        file.record.pump_ids.contains(id)
            ? "is a pump"
            : fmt::format("is above {}, the highest controller id when this duty key was issued",
                          state.get_delegation().last_id));
  }
  DutyRecord next = file.record;
  next.add_ids(ids);
  if (next.state.is_closed()) {
    return make_input_error(
        "the order exceeds the limit of this duty key: it has revoked {} of at most {} "
        "controllers. Use the root key",
        state.get_ids().size(), state.get_delegation().id_limit);
  }
  if (next.state.get_ids().size() != state.get_ids().size()) ++file.order_count;
  file.record = std::move(next);
  return {};
}

Result<DutyKeyFile> parse_duty_key_file(std::string text, const std::filesystem::path& path) {
  return parse_document<DutyKeyFile>(
      std::move(text), path, kDutyKeyFormat,
      [](const std::string& json) { return Json::parse(json); }, convert_file);
}

Result<FileDescriptor> lock_duty_key_file(const std::filesystem::path& path) {
  FIELDMESH_TRY(load_duty_key_file(path));  // For the error of a missing or wrong file.
  FIELDMESH_TRY_ASSIGN(FileDescriptor lock, lock_path(path));
  // Saving replaces the file, so the previous holder may have done that after this one opened it.
  struct stat locked_file {};
  struct stat named_file {};
  if (::fstat(lock.get(), &locked_file) != 0 || ::stat(path.c_str(), &named_file) != 0 ||
      locked_file.st_ino != named_file.st_ino)
    return make_failure("{} is in use by another process", path.native());
  return lock;
}

Result<DutyKeyFile> load_duty_key_file(const std::filesystem::path& path) {
  return load_document(path, kDutyKeyFormat, convert_file);
}

Result<> save_duty_key_file(const std::filesystem::path& path, const DutyKeyFile& file,
                            bool may_overwrite) {
  Json document = create_document(kDutyKeyFormat);
  document["root_key"] = encode_hex(file.root_key);
  document["sealed_secret"] = encode_hex(file.sealed_secret);
  document["delegation"] = encode_duty_record(file.record);
  document["order_count"] = file.order_count;
  return write_file_atomically(path, document.dump() + '\n',
                               {.mode = kSecretFileMode, .overwrite = may_overwrite});
}

}  // namespace fieldmesh
