#pragma once

#include <optional>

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
  /// True from a failed write or sync until retry_failed_write() succeeds.
  bool has_failed_write() const { return failed_range_.has_value(); }
  /// Writes the present contents of the failed range again, to test whether the fault has ended.
  void retry_failed_write();

 private:
  struct AddressRange {
    std::size_t address = 0;
    std::size_t size = 0;
  };

  bool store_bytes(std::size_t address, ByteView inverted_bytes);
  bool record_error();
  bool record_failed_write(AddressRange range);

  std::filesystem::path path_;
  FileDescriptor file_;
  std::string error_;
  std::optional<AddressRange> failed_range_;
};

}  // namespace fieldmesh::daemon
