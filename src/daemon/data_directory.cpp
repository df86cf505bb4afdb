#include "daemon/data_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "client/protocol_json.h"
#include "host/node_manifest.h"
#include "host/token_file.h"

namespace fieldmesh::daemon {
namespace {

namespace fs = std::filesystem;
using client::Json;

constexpr std::size_t kMaxBootCount = 256;
constexpr std::size_t kMaxManifestBytes = 768 + 120 * kMaxBootCount;
constexpr auto kSaveRetryInterval = 1s;
constexpr auto kAnchorLifetime = 60s;
constexpr auto kFileTimeResolution = 2s;

/// A full or failing disk must not keep the node from closing a valve or taking a new key.
void log_failure(const Result<>& result) {
  if (!result) spdlog::warn("{}", result.error().message);
}

Manifest parse_manifest(Json& document) {
  Manifest manifest{.version = document.at("version"),
                    .node = document.at("node"),
                    .public_key = parse_hex_field<PublicKey>(document, "public_key"),
                    .root_key = parse_hex_field<RootPublicKey>(document, "root_key")};
  manifest.boots = client::decode_boot_history(document.at("boots"));
  if (document.contains("anchor_time_ns"))
    manifest.anchor_time_ns = document.at("anchor_time_ns").get<std::int64_t>();
  manifest.is_unconfirmed =
      manifest.anchor_time_ns == 0 && document.contains("unconfirmed_anchor_time_ns");
  if (manifest.is_unconfirmed)
    manifest.anchor_time_ns = document.at("unconfirmed_anchor_time_ns").get<std::int64_t>();
  manifest.epoch = Epoch{document.value("epoch", std::uint32_t{0})};
  manifest.anchor_serial = document.value("anchor_serial", std::uint64_t{0});
  if (document.contains("anchor_status")) {
    const Json& status = document.at("anchor_status");
    manifest.anchor_status = {status.at("birth_time_ns"), status.at("access"), status.at("final")};
  }
  return manifest;
}

std::optional<AnchorStatus> read_anchor_status(const fs::path& path, bool is_final) {
  struct statx status {};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_BASIC_STATS | STATX_BTIME, &status) != 0 ||
      (status.stx_mask & STATX_BTIME) == 0) {
    return std::nullopt;
  }
  return AnchorStatus{status.stx_btime.tv_sec * std::nano::den + status.stx_btime.tv_nsec,
                      {status.stx_mode, status.stx_uid, status.stx_gid},
                      is_final};
}

std::optional<std::int64_t> read_change_time_ns(const fs::path& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) return std::nullopt;
  return status.st_ctim.tv_sec * std::nano::den + status.st_ctim.tv_nsec;
}

/// A restored token may have been replaced since.
Result<> replace_access_tokens(const fs::path& directory) {
  for (const fs::path& path : {directory / "http.token", directory / "mqtt.token"}) {
    if (::unlink(path.c_str()) == 0) {
      spdlog::warn("replacing the restored {}", path.native());
      log_failure(create_token_file(path));  // The station creates a missing one.
    } else if (errno != ENOENT) {
      return make_failure("cannot delete {}: {}", path.native(), describe_errno());
    }
  }
  return {};
}

}  // namespace

Result<DataDirectory> DataDirectory::open_directory(const fs::path& path,
                                                    const Identity& identity) {
  FIELDMESH_TRY(ensure_directory(path, 0700));
  FIELDMESH_TRY_ASSIGN(FileDescriptor lock, lock_path(path));
  DataDirectory directory(path, std::move(lock));
  FIELDMESH_TRY(fs::exists(directory.get_manifest_path()) ? directory.load_manifest(identity)
                                                          : directory.create_manifest(identity));
  // A controller needs no such check: it sends no payload until its pump has confirmed its state.
  directory.is_pump_ = identity.is_pump();
  if (identity.is_pump()) FIELDMESH_TRY(directory.detect_restore());
  // A killed process may have left unsynced entries. The stores make their own contents durable.
  log_failure(sync_directory(path));
  return directory;
}

void DataDirectory::upgrade_manifest() {
  if (manifest_.version != kManifestFormat.version) log_failure(overwrite_manifest_version());
}

/// Only one byte changes, so overwriting the file is atomic.
Result<> DataDirectory::overwrite_manifest_version() {
  FIELDMESH_TRY_ASSIGN(std::string text, read_file(get_manifest_path()));
  const std::string field = fmt::format("\"version\": {}", manifest_.version);
  const std::size_t offset = text.find(field);
  if (offset == std::string::npos) return save_manifest();
  text.replace(offset, field.size(), fmt::format("\"version\": {}", kManifestFormat.version));
  return overwrite_file(get_manifest_path(), text);
}

Result<> DataDirectory::detect_restore() {
  const bool has_database = fs::exists(get_database_path());
  if (has_database && !fs::exists(get_flash_path())) {
    // Recorded before the flash image is created, which would hide the loss from the next start.
    return record_outdated_flash();
  }
  if (manifest_.anchor_time_ns) {
    is_restored_ = manifest_.anchor_time_ns == 0 || manifest_.is_unconfirmed;
    if (is_new_copy() || has_original_anchor()) return {};
    FIELDMESH_TRY(mark_restored());
    log_failure(save_manifest());
  } else if (has_database && !fs::exists(get_unsaved_anchor_path())) {
    const auto read_time = [](const fs::path& path) {
      return std::chrono::nanoseconds{read_change_time_ns(path).value_or(0)};
    };
    unanchored_run_ = {
        read_time(get_manifest_path()),
        std::max(read_time(get_database_path()), read_time(get_database_path() += "-wal"))};
  } else {
    log_failure(mark_current());
  }
  return {};
}

bool DataDirectory::has_original_anchor() const {
  if (manifest_.anchor_time_ns == read_change_time_ns(get_anchor_path())) return true;
  const auto& saved = manifest_.anchor_status;
  const auto status = read_anchor_status(get_anchor_path(), /*is_final=*/false);
  // A backup has a negative time. An overwritten anchor keeps its birth time, owner and mode.
  return manifest_.anchor_time_ns > 0 && saved && status &&
         saved->birth_time_ns == status->birth_time_ns &&
         (saved->is_final || saved->access != status->access);
}

fs::path DataDirectory::get_unsaved_anchor_path() const {
  return path_ /
         fmt::format("anchor.unsaved.{}", read_change_time_ns(get_manifest_path()).value_or(0));
}

Result<> DataDirectory::detect_unanchored_restore(WallTime last_contact_at) {
  const auto run = std::exchange(unanchored_run_, std::nullopt);
  if (!run) return {};
  // Copying gives node.json a change time after every contact. If the clock was behind then, it
  // gives the database one before the last contact.
  const auto contact_time = last_contact_at.time_since_epoch();
  if (run->begin < contact_time && contact_time < run->end + kFileTimeResolution) {
    // upgrade_manifest() has replaced the change time that the next start would compare.
    if (!mark_current()) log_failure(write_file_atomically(get_unsaved_anchor_path(), ""));
    return {};
  }
  FIELDMESH_TRY(mark_restored());
  log_failure(save_manifest());
  return {};
}

Result<> DataDirectory::record_outdated_flash() {
  unanchored_run_.reset();
  FIELDMESH_TRY(mark_restored());
  return save_manifest();
}

Result<> DataDirectory::mark_restored() {
  FIELDMESH_TRY(replace_access_tokens(path_));
  log_failure(sync_directory(path_));
  manifest_.anchor_time_ns = 0;
  manifest_.is_unconfirmed = false;
  is_restored_ = true;
  return {};
}

void DataDirectory::maintain_files(Instant now, Epoch epoch) {
  if (is_pump_ && (is_restored_ ? epoch != manifest_.epoch : epoch > manifest_.epoch)) {
    manifest_.epoch = epoch;
    is_save_due_ = true;
  }
  if (std::exchange(anchor_epoch_, epoch) != epoch || now >= next_anchor_at_) {
    next_anchor_at_ = now + kAnchorLifetime;
    replace_anchor();
  }
  if (!is_save_due_ || now < next_save_at_) return;
  next_save_at_ = now + kSaveRetryInterval;
  std::ignore = save_manifest();  // The first failure has been reported.
}

void DataDirectory::replace_anchor(bool is_final) {
  // After a failure the previous anchor is still valid.
  if (is_pump_ && !is_new_copy()) std::ignore = write_anchor(is_restored_, is_final);
}

/// The new anchor has a new name, so node.json names a valid one whenever a crash interrupts this.
Result<> DataDirectory::write_anchor(bool is_unconfirmed, bool is_final) {
  Manifest previous = manifest_;
  manifest_.is_unconfirmed = is_unconfirmed;
  // A save that has failed may have reached the disk, with the anchor that it names.
  last_anchor_serial_ = std::max(last_anchor_serial_, manifest_.anchor_serial) + 1;
  manifest_.anchor_serial = last_anchor_serial_;
  const fs::path anchor_path = get_anchor_path();
  Result<> result = write_file_atomically(anchor_path, "").and_then([&] {
    manifest_.anchor_time_ns = read_change_time_ns(anchor_path);
    manifest_.anchor_status = read_anchor_status(anchor_path, is_final);
    return save_manifest();
  });
  if (!result) {
    manifest_ = std::move(previous);
    return result;
  }
  is_restored_ = is_unconfirmed;
  std::error_code ignored_error;
  for (const auto& entry : fs::directory_iterator(path_, ignored_error)) {
    if (entry.path().filename().native().starts_with("anchor") && entry.path() != anchor_path)
      fs::remove(entry.path(), ignored_error);
  }
  return {};
}

fs::path DataDirectory::get_anchor_path() const {
  return path_ / (manifest_.anchor_serial == 0 ? "anchor"
                                               : fmt::format("anchor.{}", manifest_.anchor_serial));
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
  manifest_ = {kManifestFormat.version, identity.get_id(), identity.certificate.public_key,
               identity.root_key};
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

Result<> DataDirectory::save_manifest() {
  Json document = create_document(kManifestFormat);
  document["node"] = manifest_.node;
  document["public_key"] = encode_hex(manifest_.public_key);
  document["root_key"] = encode_hex(manifest_.root_key);
  if (manifest_.anchor_time_ns) document["anchor_time_ns"] = *manifest_.anchor_time_ns;
  // The time 0 makes a daemon that does not know this field wait for a confirmation too.
  if (manifest_.is_unconfirmed) {
    document["anchor_time_ns"] = 0;
    document["unconfirmed_anchor_time_ns"] = manifest_.anchor_time_ns.value_or(0);
  }
  if (manifest_.epoch != Epoch{}) document["epoch"] = to_underlying(manifest_.epoch);
  if (manifest_.anchor_serial != 0) document["anchor_serial"] = manifest_.anchor_serial;
  if (const auto& status = manifest_.anchor_status) {
    document["anchor_status"] = {{"birth_time_ns", status->birth_time_ns},
                                 {"access", status->access},
                                 {"final", status->is_final}};
  }
  document["boots"] = client::encode_boot_history(manifest_.boots);
  Result<> result =
      write_file_with_spare(get_manifest_path(), document.dump(2) + '\n', kMaxManifestBytes);
  is_save_due_ = !result;
  if (result) manifest_.version = kManifestFormat.version;
  return result;
}

}  // namespace fieldmesh::daemon
