#include "station/node_files_copy.h"

#include <nlohmann/json.hpp>

#include "core/storage/record_log.h"
#include "host/file.h"
#include "station/service_error.h"

namespace fieldmesh::station {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFlashFileName = "flash.bin";
constexpr const char* kBackupSiteListName = "sites.backup.json";
/// No anchor has this time, even if the backup is copied over the original directory.
constexpr int kBackupAnchorTimeNs = -1;

class ReadOnlyFlash final : public Flash {
 public:
  explicit ReadOnlyFlash(ByteView image) : image_(image) {}

  void read_bytes(std::size_t address, MutableByteView output) override {
    std::ranges::copy(image_.subspan(address, output.size()), output.begin());
  }
  bool write_bytes(std::size_t /*address*/, ByteView /*bytes*/) override { return false; }
  EraseProgress step_erase(std::size_t /*page_index*/) override { return EraseProgress::kFailed; }
  bool sync_writes() override { return false; }

 private:
  ByteView image_;
};

/// Two equal readings are a state that the file has had, and so one that a crash could leave.
std::string read_stable_file(const fs::path& path) {
  std::string contents = unwrap_result(read_file(path));
  while (std::exchange(contents, unwrap_result(read_file(path))) != contents) continue;
  return contents;
}

/// Returns a flash image without the epoch key.
std::string extract_order_pages(const fs::path& path) {
  const std::string image = read_stable_file(path);
  std::string orders(kFlashPageCount * kFlashPageBytes, '\xFF');
  if (image.size() != orders.size()) {
    throw ServiceError(kInternalError, "{} has {} bytes, expected {}", path.native(), image.size(),
                       orders.size());
  }
  ReadOnlyFlash flash(to_bytes(image));
  for (std::size_t page = 0; page < kFlashPageCount; ++page) {
    const auto logical_page = find_logical_page(flash, page, kFlashPageBytes);
    if (logical_page < kOrderRegion.first_page ||
        logical_page >= kOrderRegion.first_page + kOrderRegion.page_count) {
      continue;
    }
    orders.replace(page * kFlashPageBytes, kFlashPageBytes, image, page * kFlashPageBytes,
                   kFlashPageBytes);
  }
  return orders;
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

}  // namespace

void copy_node_files(const PumpDirectory& source, const PumpDirectory& target) {
  const auto write_copy = [&](const fs::path& name, const std::string& contents) {
    unwrap_result(
        write_file_atomically(target.get_root() / name, contents, {.mode = kSecretFileMode}));
  };
  if (const fs::path path = source.get_manifest_path(); fs::exists(path)) {
    auto manifest = nlohmann::ordered_json::parse(read_stable_file(path));
    manifest["anchor_time_ns"] = kBackupAnchorTimeNs;
    write_copy(path.filename(), manifest.dump(2) + '\n');
  }
  if (const fs::path path = source.get_root() / kFlashFileName; fs::exists(path))
    write_copy(kFlashFileName, extract_order_pages(path));
  // Under its own name, an outdated list would select the device that a site had then.
  if (const fs::path path = find_site_list_for_export(source); fs::exists(path))
    write_copy(kBackupSiteListName, unwrap_result(read_file(path)));
}

void copy_newer_orders(const PumpDirectory& source, const PumpDirectory& target) {
  if (read_highest_epoch(source) <= read_highest_epoch(target)) return;
  std::string orders;
  try {
    orders = extract_order_pages(source.get_root() / kFlashFileName);
  } catch (const ServiceError&) {
    return;
  }
  unwrap_result(
      write_file_atomically(target.get_root() / kFlashFileName, orders, {.mode = kSecretFileMode}));
}

fs::path find_site_list_for_export(const PumpDirectory& directory) {
  const fs::path backup_path = directory.get_root() / kBackupSiteListName;
  if (fs::exists(directory.get_site_list_path()) || !fs::exists(backup_path))
    return directory.get_site_list_path();
  const nlohmann::json manifest = read_manifest(directory);
  const bool is_backup =
      manifest.contains("anchor_time_ns") && manifest.at("anchor_time_ns") == kBackupAnchorTimeNs;
  return is_backup ? backup_path : directory.get_site_list_path();
}

}  // namespace fieldmesh::station
