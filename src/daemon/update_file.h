#pragma once

#include "core/platform/update_platform.h"
#include "host/file.h"

namespace fieldmesh::daemon {

/// The update flash in a file, which exists only from the first write. It stores every byte
/// inverted, so that what was never written reads as erased.
class UpdateFile final : public Flash {
 public:
  explicit UpdateFile(std::filesystem::path path);

  /// An unreadable range reads as erased, and is fetched again.
  void read_bytes(std::size_t address, MutableByteView output) override;
  bool write_bytes(std::size_t address, ByteView bytes) override;
  EraseProgress step_erase(std::size_t page_index) override;
  bool sync_writes() override;

  /// Describes the last failure.
  const std::string& get_error() const { return error_; }

 private:
  bool store_bytes(std::size_t address, ByteView inverted_bytes);
  bool record_error();

  std::filesystem::path path_;
  FileDescriptor file_;
  std::string error_;
};

}  // namespace fieldmesh::daemon
