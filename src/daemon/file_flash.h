#pragma once

#include "core/platform/flash.h"
#include "host/file.h"
#include "host/text.h"

namespace fieldmesh::daemon {

/// NOR flash in a file. The file is created at its full size, so a full disk does not stop writes.
class FileFlash final : public Flash {
 public:
  static constexpr std::size_t kImageBytes = kFlashPageCount * kFlashPageBytes;

  /// Creates an erased image if `path` does not exist. A file of another size is an error.
  [[nodiscard]] static Result<FileFlash> open_image(const std::filesystem::path& path);

  void read_bytes(std::size_t address, MutableByteView output) override;
  bool write_bytes(std::size_t address, ByteView bytes) override;
  EraseProgress step_erase(std::size_t page_index) override;
  bool sync_writes() override;

  /// Set from an I/O error until the next successful sync_writes().
  const std::optional<std::string>& get_error() const { return error_; }

 private:
  FileFlash(std::filesystem::path path, FileDescriptor file);

  bool write_range(std::size_t address, std::size_t size);
  void record_error();

  std::filesystem::path path_;
  FileDescriptor file_;
  ByteVector image_;
  bool is_dirty_ = false;
  std::optional<std::string> error_;
};

}  // namespace fieldmesh::daemon
