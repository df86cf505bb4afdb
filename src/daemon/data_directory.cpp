#include "daemon/data_directory.h"

#include "client/protocol_json.h"
#include "host/json_document.h"

namespace fieldmesh::daemon {
namespace {

namespace fs = std::filesystem;
using client::Json;

constexpr DocumentFormat kManifestFormat{"fieldmesh-node", 1};
constexpr std::size_t kMaxBootCount = 256;

Manifest parse_manifest(Json& document) {
  Manifest manifest{.node = document.at("node"),
                    .public_key = parse_hex_field<PublicKey>(document, "public_key"),
                    .root_key = parse_hex_field<RootPublicKey>(document, "root_key")};
  for (const Json& boot : document.at("boots")) {
    manifest.boots.push_back({client::parse_boot_id(boot.at("id").get<std::string>()).value(),
                              boot.at("initial_cursor")});
  }
  return manifest;
}

}  // namespace

Result<DataDirectory> DataDirectory::open_directory(const fs::path& path,
                                                    const Identity& identity) {
  FIELDMESH_TRY(ensure_directory(path, 0700));
  FIELDMESH_TRY_ASSIGN(FileDescriptor lock, lock_path(path));
  DataDirectory directory(path, std::move(lock));
  FIELDMESH_TRY(fs::exists(directory.get_manifest_path()) ? directory.load_manifest(identity)
                                                          : directory.create_manifest(identity));
  // A killed process may have left unsynced writes, which the stores are about to treat as durable.
  for (const fs::path& file : directory.list_store_files()) FIELDMESH_TRY(sync_file(file));
  FIELDMESH_TRY(sync_directory(path));
  return directory;
}

Result<> DataDirectory::record_boot(const BootRecord& boot) {
  if (manifest_.boots.size() >= kMaxBootCount) manifest_.boots.erase(manifest_.boots.begin());
  manifest_.boots.push_back(boot);
  return save_manifest();
}

std::vector<fs::path> DataDirectory::list_store_files() const {
  std::vector<fs::path> files{get_flash_path(), get_database_path(), get_database_path() += "-wal"};
  std::erase_if(files, [](const fs::path& file) { return !fs::exists(file); });
  return files;
}

Result<> DataDirectory::create_manifest(const Identity& identity) {
  if (const auto files = list_store_files(); !files.empty()) {
    return make_input_error(
        "{} is missing, so the owner of {} is unknown; restore it or use another data directory",
        get_manifest_path().native(), files.front().native());
  }
  manifest_ = {identity.get_id(), identity.certificate.public_key, identity.root_key};
  return save_manifest();
}

Result<> DataDirectory::load_manifest(const Identity& identity) {
  FIELDMESH_TRY_ASSIGN(manifest_,
                       load_document(get_manifest_path(), kManifestFormat, parse_manifest));
  const auto refuse_identity = [&](std::string_view difference) {
    return make_input_error(
        "{} belongs to node {}{}, not to the given identity of node {}; use another data directory",
        path_.native(), manifest_.node, difference, identity.get_id());
  };
  if (manifest_.root_key != identity.root_key) return refuse_identity(" of another network");
  if (manifest_.node != identity.get_id()) return refuse_identity("");
  if (manifest_.public_key != identity.certificate.public_key) {
    return refuse_identity(" with another device key");
  }
  return {};
}

Result<> DataDirectory::save_manifest() const {
  Json document = create_document(kManifestFormat);
  document["node"] = manifest_.node;
  document["public_key"] = encode_hex(manifest_.public_key);
  document["root_key"] = encode_hex(manifest_.root_key);
  Json& boots = document["boots"] = Json::array();
  for (const auto& [id, initial_cursor] : manifest_.boots) {
    boots.push_back({{"id", client::format_boot_id(id)}, {"initial_cursor", initial_cursor}});
  }
  return write_file_atomically(get_manifest_path(), document.dump(2) + '\n');
}

}  // namespace fieldmesh::daemon
