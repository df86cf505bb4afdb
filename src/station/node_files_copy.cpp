#include "station/node_files_copy.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "host/node_manifest.h"
#include "host/site_list_path.h"
#include "station/order_image.h"
#include "station/service_error.h"

namespace fieldmesh::station {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFlashFileName = "flash.bin";
constexpr const char* kBackupSiteListName = "sites.backup.json";
/// No anchor has this time, even if the backup is copied over the original directory.
constexpr int kBackupAnchorTimeNs = -1;

/// Two equal readings are a state that the file has had, and so one that a crash could leave.
std::string read_stable_file(const fs::path& path) {
  std::string contents = unwrap_result(read_file(path));
  while (std::exchange(contents, unwrap_result(read_file(path))) != contents) continue;
  return contents;
}

/// Returns a flash image without the epoch key.
std::string read_order_pages(const fs::path& path) {
  std::string image = read_stable_file(path);
  if (image.size() != kFlashImageBytes) {
    throw ServiceError(kInternalError, "{} has {} bytes, expected {}", path.native(), image.size(),
                       kFlashImageBytes);
  }
  return extract_order_pages(std::move(image));
}

/// A read error is not damage, so it throws instead of returning no orders.
OrderImage load_orders(const PumpDirectory& directory, const RootPublicKey& root_key) {
  const fs::path path = directory.get_root() / kFlashFileName;
  if (!fs::is_regular_file(path)) return {"", root_key};
  return {unwrap_result(
              add_context("move the file aside to restore without its orders", read_file(path))),
          root_key};
}

/// Returns a discarded value if the file is missing or damaged.
nlohmann::json read_manifest(const PumpDirectory& directory) {
  return nlohmann::json::parse(read_file(directory.get_manifest_path()).value_or(""), nullptr,
                               /*allow_exceptions=*/false);
}

/// Returns 0 for the versions that did not record it.
std::uint32_t read_highest_epoch(const PumpDirectory& directory) {
  const nlohmann::json manifest = read_manifest(directory);
  return manifest.contains("epoch") && manifest.at("epoch").is_number_unsigned()
             ? manifest.at("epoch").get<std::uint32_t>()
             : 0;
}

void write_secret_file(const PumpDirectory& directory, const fs::path& name,
                       std::string_view contents) {
  unwrap_result(
      write_file_atomically(directory.get_root() / name, contents, {.mode = kSecretFileMode}));
}

}  // namespace

void copy_node_files(const PumpDirectory& source, const PumpDirectory& target) {
  if (const fs::path path = source.get_manifest_path(); fs::exists(path)) {
    auto manifest = nlohmann::ordered_json::parse(read_stable_file(path));
    manifest["anchor_time_ns"] = kBackupAnchorTimeNs;
    write_secret_file(target, path.filename(), manifest.dump(2) + '\n');
  }
  if (const fs::path path = source.get_root() / kFlashFileName; fs::exists(path))
    write_secret_file(target, kFlashFileName, read_order_pages(path));
}

void copy_site_list(const fs::path& path, const PumpDirectory& target) {
  // Under its own name, an outdated list would select the device that a site had then.
  if (const Result<std::string> list = read_file(path)) {
    write_secret_file(target, kBackupSiteListName, *list);
  } else if (std::error_code error; fs::exists(path, error) || error) {
    spdlog::warn("the copy has no site list: {}", list.error().message);
  }
}

RestoredOrders merge_orders(std::span<const PumpDirectory> sources, const PumpDirectory& target) {
  const RootPublicKey root_key = unwrap_result(target.read_root_key());
  OrderImage orders = load_orders(target, root_key);
  RestoredOrders result;
  for (const PumpDirectory& source : sources) {
    result.has_added_orders |= orders.merge_orders(load_orders(source, root_key));
    if (source.read_root_key().value_or(root_key) == root_key)
      result.highest_epoch = std::max(result.highest_epoch, Epoch{read_highest_epoch(source)});
  }
  result.epoch = orders.get_log().get_state().epoch;
  result.revoked_count = orders.get_log().count_revoked_ids();
  result.highest_epoch =
      std::max({result.highest_epoch, result.epoch, Epoch{read_highest_epoch(target)}});
  if (!result.has_added_orders) return result;

  auto manifest =
      nlohmann::ordered_json::parse(unwrap_result(read_file(target.get_manifest_path())));
  // The backup's release may be unable to read the added orders, and must then refuse to start.
  manifest["version"] = std::max(manifest.at("version").get<int>(), kManifestFormat.version);
  manifest["epoch"] = to_underlying(result.highest_epoch);
  write_secret_file(target, target.get_manifest_path().filename(), manifest.dump(2) + '\n');
  write_secret_file(target, kFlashFileName, orders.get_bytes());
  return result;
}

fs::path find_site_list_for_export(const PumpDirectory& directory) {
  const fs::path backup_path = directory.get_root() / kBackupSiteListName;
  fs::path path = find_site_list_path(directory.get_root());
  if (std::error_code error; fs::exists(path, error) || !fs::exists(backup_path)) return path;
  const nlohmann::json manifest = read_manifest(directory);
  const bool is_backup =
      manifest.contains("anchor_time_ns") && manifest.at("anchor_time_ns") == kBackupAnchorTimeNs;
  return is_backup ? backup_path : path;
}

}  // namespace fieldmesh::station
