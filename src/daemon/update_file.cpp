#include "daemon/update_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "host/text.h"

namespace fieldmesh::daemon {

UpdateFile::UpdateFile(std::filesystem::path path)
    : path_(std::move(path)), file_(::open(path_.c_str(), O_RDWR | O_CLOEXEC)) {}

void UpdateFile::read_bytes(std::size_t address, MutableByteView output) {
  std::ranges::fill(output, 0);
  if (file_.is_open() &&
      ::pread(file_.get(), output.data(), output.size(), static_cast<off_t>(address)) < 0)
    record_error();
  for (std::uint8_t& byte : output) byte ^= UINT8_MAX;
}

bool UpdateFile::write_bytes(std::size_t address, ByteView bytes) {
  ByteVector merged(bytes.size());
  read_bytes(address, merged);
  for (std::size_t index = 0; index < bytes.size(); ++index)
    merged[index] = (merged[index] & bytes[index]) ^ UINT8_MAX;
  return store_bytes(address, merged);
}

EraseProgress UpdateFile::step_erase(std::size_t page_index) {
  return store_bytes(page_index * kFlashPageBytes, ByteVector(kFlashPageBytes))
             ? EraseProgress::kComplete
             : EraseProgress::kFailed;
}

bool UpdateFile::sync_writes() {
  return !file_.is_open() || ::fdatasync(file_.get()) == 0 ||
         record_failed_write(failed_range_.value_or(AddressRange{0, 1}));
}

void UpdateFile::retry_failed_write() {
  if (!failed_range_) return;
  const auto [address, size] = *failed_range_;
  ByteVector bytes(size);
  if (file_.is_open() && ::pread(file_.get(), bytes.data(), size, static_cast<off_t>(address)) < 0)
    return;
  if (store_bytes(address, bytes) && sync_writes()) failed_range_.reset();
}

bool UpdateFile::store_bytes(std::size_t address, ByteView inverted_bytes) {
  const AddressRange range{address, inverted_bytes.size()};
  if (!file_.is_open()) {
    FileDescriptor file(::open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, kSecretFileMode));
    if (!file.is_open() || !sync_directory(path_.parent_path())) return record_failed_write(range);
    file_ = std::move(file);
  }
  // After a short write, the next one reports the cause.
  while (!inverted_bytes.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(::pwrite(
        file_.get(), inverted_bytes.data(), inverted_bytes.size(), static_cast<off_t>(address)));
    if (size < 0) return record_failed_write(range);
    address += size;
    inverted_bytes = inverted_bytes.subspan(size);
  }
  return true;
}

bool UpdateFile::record_failed_write(AddressRange range) {
  failed_range_ = range;
  return record_error();
}

bool UpdateFile::record_error() {
  const std::string error = fmt::format("cannot use {}: {}", path_.native(), describe_errno());
  if (std::exchange(error_, error) != error) spdlog::warn("{}", error);
  return false;
}

}  // namespace fieldmesh::daemon
