#include "daemon/tag_archive_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "core/wire/codec.h"
#include "host/text.h"

namespace fieldmesh::daemon {
namespace {

constexpr std::size_t kTagBytes = sizeof(std::uint64_t);
constexpr off_t kReservedBytes = off_t{64} << 10U;
constexpr Duration kSaveRetryInterval = 1s;

}  // namespace

Result<TagArchiveFile> TagArchiveFile::open_archive(const std::filesystem::path& path) {
  TagArchiveFile archive(path);
  if (std::error_code ignored; std::filesystem::exists(path, ignored)) {
    FIELDMESH_TRY_ASSIGN(const std::string contents, read_file(path, SIZE_MAX));
    // The next write replaces a torn last tag, which the flash still holds.
    for (Reader reader(to_bytes(contents)); reader.get_remaining_size() >= kTagBytes;)
      archive.saved_tags_.push_back(reader.read_u64());
    std::ranges::sort(archive.saved_tags_);
  }
  archive.has_failed_ = !archive.write_new_tags();
  return archive;
}

void TagArchiveFile::add_tag(std::uint64_t tag) {
  if (!contains_tag(tag)) new_tags_.push_back(tag);
}

void TagArchiveFile::save_tags() {
  if (new_tags_.empty() && !has_failed_) return;
  std::ranges::sort(new_tags_);
  const Result<> result = write_new_tags();
  if (!std::exchange(has_failed_, !result) && !result) spdlog::warn("{}", result.error().message);
  if (!result) return;
  const auto middle = saved_tags_.insert(saved_tags_.end(), new_tags_.begin(), new_tags_.end());
  std::ranges::inplace_merge(saved_tags_, middle);
  new_tags_.clear();
}

bool TagArchiveFile::contains_tag(std::uint64_t tag) const {
  return std::ranges::binary_search(saved_tags_, tag) || std::ranges::count(new_tags_, tag) > 0;
}

void TagArchiveFile::retry_save(Instant now) {
  if (!has_failed_ || now < next_save_at_) return;
  next_save_at_ = now + kSaveRetryInterval;
  save_tags();
}

Result<> TagArchiveFile::write_new_tags() const {
  ByteVector bytes;
  for (const std::uint64_t tag : new_tags_)
    std::ranges::copy(encode_integer<kTagBytes>(tag), std::back_inserter(bytes));
  const auto offset = static_cast<off_t>(saved_tags_.size() * kTagBytes);
  const FileDescriptor file(::open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, kSecretFileMode));
  if (!file.is_open() ||
      ::pwrite(file.get(), bytes.data(), bytes.size(), offset) != std::ssize(bytes) ||
      ::fdatasync(file.get()) != 0) {
    return make_failure("cannot write {}: {}", path_.native(), describe_errno());
  }
  std::ignore = ::fallocate(file.get(), FALLOC_FL_KEEP_SIZE, offset, kReservedBytes);
  return offset == 0 ? sync_directory(path_.parent_path()) : Result<>{};
}

}  // namespace fieldmesh::daemon
