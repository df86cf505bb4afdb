#include "daemon/file_flash.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cassert>
#include <tuple>

namespace fieldmesh::daemon {

Result<FileFlash> FileFlash::open_image(const std::filesystem::path& path) {
  const bool is_new = !std::filesystem::exists(path);
  if (is_new) {
    FIELDMESH_TRY(write_file_atomically(path, std::string(kImageBytes, '\xFF'),
                                        {.mode = kSecretFileMode, .overwrite = false}));
  }
  if (const std::uintmax_t size = std::filesystem::file_size(path); size != kImageBytes) {
    return make_failure("{} has {} bytes, expected {}; move it aside to start with an empty image",
                        path.native(), size, kImageBytes);
  }
  FileFlash flash(path, FileDescriptor(::open(path.c_str(), O_RDWR | O_CLOEXEC)));
  if (!flash.file_.is_open() ||
      ::read(flash.file_.get(), flash.image_.data(), kImageBytes) != ssize_t{kImageBytes}) {
    return make_failure("cannot load {}: {}", path.native(), describe_errno());
  }
  // The page cache may hold writes of an earlier process that were never synced, or whose sync
  // failed. If writing them again fails too, each sync_writes() retries it.
  if (!is_new && flash.write_range(0, kImageBytes)) std::ignore = flash.sync_writes();
  return flash;
}

FileFlash::FileFlash(std::filesystem::path path, FileDescriptor file)
    : path_(std::move(path)), file_(std::move(file)), image_(kImageBytes) {}

void FileFlash::read_bytes(std::size_t address, MutableByteView output) {
  assert(address + output.size() <= kImageBytes);
  std::copy_n(image_.data() + address, output.size(), output.begin());
}

bool FileFlash::write_bytes(std::size_t address, ByteView bytes) {
  assert(address + bytes.size() <= kImageBytes);
  for (std::size_t index = 0; index < bytes.size(); ++index)
    image_[address + index] &= bytes[index];
  return write_range(address, bytes.size());
}

EraseProgress FileFlash::step_erase(std::size_t page_index) {
  assert(page_index < kFlashPageCount);
  const std::size_t address = page_index * kFlashPageBytes;
  std::fill_n(image_.data() + address, kFlashPageBytes, 0xFF);
  return write_range(address, kFlashPageBytes) ? EraseProgress::kComplete : EraseProgress::kFailed;
}

bool FileFlash::sync_writes() {
  if (!is_dirty_) return true;
  // After a failed fdatasync(), Linux marks the pages clean, so a plain retry would skip them.
  if (error_ && !write_range(0, kImageBytes)) return false;
  if (::fdatasync(file_.get()) != 0) {
    record_error();
    return false;
  }
  is_dirty_ = false;
  error_.reset();
  return true;
}

bool FileFlash::write_range(std::size_t address, std::size_t size) {
  is_dirty_ = true;
  for (const std::size_t end = address + size; address < end;) {
    const ssize_t written_size = TEMP_FAILURE_RETRY(
        ::pwrite(file_.get(), image_.data() + address, end - address, static_cast<off_t>(address)));
    if (written_size < 0) {
      record_error();
      return false;
    }
    address += written_size;
  }
  return true;
}

void FileFlash::record_error() {
  error_ = fmt::format("cannot write {}: {}", path_.native(), describe_errno());
}

}  // namespace fieldmesh::daemon
