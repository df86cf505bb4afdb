#include "station/service/node_files_copy.h"

#include <nlohmann/json.hpp>

#include "core/storage/record_log.h"
#include "host/file.h"
#include "station/service/service_error.h"

namespace fieldmesh::station {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFlashFileName = "flash.bin";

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

}  // namespace

void copy_node_files(const PumpDirectory& source, const PumpDirectory& target) {
  const auto write_copy = [&](const fs::path& name, const std::string& contents) {
    unwrap_result(
        write_file_atomically(target.get_root() / name, contents, {.mode = kSecretFileMode}));
  };
  if (const fs::path path = source.get_manifest_path(); fs::exists(path)) {
    auto manifest = nlohmann::ordered_json::parse(read_stable_file(path));
    // No anchor has this time, even if the backup is copied over the original directory.
    manifest["anchor_time_ns"] = -1;
    write_copy(path.filename(), manifest.dump(2) + '\n');
  }
  if (const fs::path path = source.get_root() / kFlashFileName; fs::exists(path))
    write_copy(kFlashFileName, extract_order_pages(path));
  // Under its own name, an outdated list would select the device that a site had then.
  if (const fs::path path = source.get_site_list_path(); fs::exists(path))
    write_copy("sites.backup.json", unwrap_result(read_file(path)));
}

}  // namespace fieldmesh::station
