#include "host/file.h"

#include <fcntl.h>
#include <fnmatch.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

namespace fieldmesh {
namespace {

namespace fs = std::filesystem;

constexpr const char* kTemporarySuffix = ".tmp-XXXXXX";
constexpr const char* kTemporaryPattern = "*.tmp-??????";

fs::path get_parent_directory(const fs::path& path) {
  return path.has_parent_path() ? path.parent_path() : fs::path(".");
}

FileDescriptor open_read_only(const fs::path& path) {
  return FileDescriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
}

bool write_contents(const FileDescriptor& file, std::string_view contents) {
  while (!contents.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(::write(file.get(), contents.data(), contents.size()));
    if (size < 0) return false;
    contents.remove_prefix(static_cast<std::size_t>(size));
  }
  return true;
}

bool rename_file(const fs::path& source, const fs::path& target, bool overwrite) {
  const unsigned flags = overwrite ? 0 : RENAME_NOREPLACE;
  if (::renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), flags) == 0) return true;
  // NTFS and NFS lack the flag, and FAT lacks links, so neither call is enough by itself.
  return errno == EINVAL && ::link(source.c_str(), target.c_str()) == 0 &&
         ::unlink(source.c_str()) == 0;
}

Result<> sync_path(const fs::path& path, int (*sync_function)(int)) {
  const FileDescriptor file = open_read_only(path);
  if (file.is_open() && sync_function(file.get()) == 0) return {};
  return make_failure("cannot sync {}: {}", path.native(), describe_errno());
}

}  // namespace

FileDescriptor::~FileDescriptor() {
  if (is_open()) ::close(descriptor_);
}

Result<std::string> read_file(const fs::path& path, std::size_t max_size) {
  const FileDescriptor file = open_read_only(path);
  if (!file.is_open())
    return make_input_error("cannot read {}: {}", path.native(), describe_errno());
  std::string contents;
  if (struct stat status{}; ::fstat(file.get(), &status) == 0)
    contents.reserve(std::min(static_cast<std::size_t>(status.st_size), max_size));
  std::array<char, 16384> buffer;
  while (contents.size() <= max_size) {
    const ssize_t size = TEMP_FAILURE_RETRY(::read(file.get(), buffer.data(), buffer.size()));
    if (size < 0) return make_input_error("cannot read {}: {}", path.native(), describe_errno());
    if (size == 0) return contents;
    contents.append(buffer.data(), static_cast<std::size_t>(size));
  }
  return make_input_error("{} is larger than the limit of {} bytes", path.native(), max_size);
}

Result<> write_file_atomically(const fs::path& path, std::string_view contents,
                               WriteOptions options) {
  std::string temporary_path = path.native() + kTemporarySuffix;
  const FileDescriptor file(::mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_open()) return make_failure("cannot write {}: {}", path.native(), describe_errno());
  ::flock(file.get(), LOCK_SH | LOCK_NB);  // For remove_temporary_files(), if locks are supported.

  const bool is_written = ::fchmod(file.get(), options.mode) == 0 &&
                          write_contents(file, contents) &&
                          (!options.sync || ::fsync(file.get()) == 0) &&
                          rename_file(temporary_path, path, options.overwrite);
  if (!is_written) {
    auto error = errno == EEXIST
                     ? make_input_error("{} already exists and is not overwritten", path.native())
                     : make_failure("cannot write {}: {}", path.native(), describe_errno());
    ::unlink(temporary_path.c_str());
    return error;
  }
  return options.sync ? sync_directory(get_parent_directory(path)) : Result<>{};
}

Result<> overwrite_file(const fs::path& path, std::string_view contents) {
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
  const auto size = static_cast<off_t>(contents.size());
  // Truncation frees the blocks that are allocated beyond the end.
  if (file.is_open() && write_contents(file, contents) &&
      (::lseek(file.get(), 0, SEEK_END) == size || ::ftruncate(file.get(), size) == 0) &&
      ::fsync(file.get()) == 0) {
    return {};
  }
  return make_failure("cannot write {}: {}", path.native(), describe_errno());
}

Result<> write_file_with_spare(const fs::path& path, std::string_view contents,
                               std::size_t max_size) {
  const fs::path spare_path = path.native() + ".spare";
  Result<> result = write_file_atomically(path, contents);
  if (result) {
    for (const fs::path& allocated_path : {path, spare_path}) {
      const FileDescriptor file(
          ::open(allocated_path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, kPublicFileMode));
      // After a failure, the next call depends on free space.
      ::fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(max_size));
    }
    return result;
  }
  // An earlier exchange may not be durable yet, and the disk may still name the spare `path`.
  const fs::path directory = get_parent_directory(path);
  if (!sync_directory(directory) || !overwrite_file(spare_path, contents) ||
      ::renameat2(AT_FDCWD, spare_path.c_str(), AT_FDCWD, path.c_str(), RENAME_EXCHANGE) != 0) {
    return result;
  }
  return sync_directory(directory);
}

Result<> ensure_directory(const fs::path& path, mode_t mode) {
  std::error_code ignored_error;
  if (path.empty() || fs::is_directory(path, ignored_error)) return {};
  if (!path.has_filename()) return ensure_directory(path.parent_path(), mode);
  FIELDMESH_TRY(ensure_directory(path.parent_path()));
  if (::mkdir(path.c_str(), mode) != 0) {
    const std::string reason = describe_errno();
    if (!fs::is_directory(path, ignored_error)) {  // Another process may have created it.
      return make_failure("cannot create directory {}: {}", path.native(), reason);
    }
  }
  return sync_directory(get_parent_directory(path));
}

Result<> sync_file(const fs::path& path) { return sync_path(path, ::fsync); }

Result<> sync_directory(const fs::path& directory) { return sync_path(directory, ::fsync); }

Result<> sync_files(const fs::path& directory) {
  Result<> result;
  std::error_code ignored_error;
  for (const auto& entry : fs::recursive_directory_iterator(
           directory, fs::directory_options::skip_permission_denied, ignored_error)) {
    if (!entry.is_regular_file(ignored_error) && !entry.is_directory(ignored_error)) continue;
    if (Result<> file_result = sync_file(entry.path()); !file_result)
      result = std::move(file_result);
  }
  return result;
}

void remove_temporary_files(const fs::path& directory) {
  std::error_code ignored_error;
  for (const auto& entry : fs::recursive_directory_iterator(
           directory, fs::directory_options::skip_permission_denied, ignored_error)) {
    if (::fnmatch(kTemporaryPattern, entry.path().filename().c_str(), 0) == 0 &&
        entry.is_regular_file(ignored_error) && lock_path(entry.path()))
      ::unlink(entry.path().c_str());
  }
}

Result<> sync_file_system(const fs::path& directory) { return sync_path(directory, ::syncfs); }

Result<FileDescriptor> lock_path(const fs::path& path) {
  FileDescriptor file = open_read_only(path);
  if (file.is_open() && ::flock(file.get(), LOCK_EX | LOCK_NB) == 0) return file;
  if (errno == EWOULDBLOCK) return make_failure("{} is in use by another process", path.native());
  return make_failure("cannot lock {}: {}", path.native(), describe_errno());
}

std::filesystem::path get_executable_path() {
  return std::filesystem::read_symlink("/proc/self/exe");
}

}  // namespace fieldmesh
