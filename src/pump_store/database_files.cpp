#include "pump_store/database_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <mutex>
#include <tuple>

#include "pump_store/wal_format.h"

namespace fieldmesh {
namespace {

namespace fs = std::filesystem;

/// SQLite's default.
constexpr int kCheckpointFrameCount = 1000;
/// The database file has at least half of this allocated beyond its last page.
constexpr std::uintmax_t kGrowthBytes = std::uintmax_t{1} << 20U;
/// A failed sync can have affected only the last transactions of a log.
constexpr off_t kMaxRewrittenLogBytes = off_t{64} << 20U;

fs::path get_migration_reserve_path(fs::path database_path) {
  return database_path.replace_extension("reserve");
}

off_t get_file_size(int descriptor) {
  struct stat status {};
  return ::fstat(descriptor, &status) == 0 ? status.st_size : 0;
}

bool write_zeros(int descriptor, off_t offset, off_t size) {
  const std::vector<char> zeros(size);
  return ::pwrite(descriptor, zeros.data(), zeros.size(), offset) == size;
}

/// Invalidates the frames from `frame_index` on that belong to the present log.
bool wipe_frames(int descriptor, std::uint32_t frame_index, std::uint64_t salt) {
  for (;; ++frame_index) {
    std::array<std::uint64_t, 2> header{};  // The page number and commit mark, and the salt.
    const off_t offset = get_frame_offset(frame_index);
    if (::pread(descriptor, header.data(), sizeof header, offset) < 0) return false;
    if (header[0] == 0 || header[1] != salt) return true;
    if (!write_zeros(descriptor, offset, sizeof header)) return false;
  }
}

bool rewrite_range(int descriptor, off_t begin, off_t end) {
  std::vector<char> buffer(std::size_t{1} << 20U);
  while (begin < end) {
    const ssize_t size =
        ::pread(descriptor, buffer.data(), std::min(std::ssize(buffer), end - begin), begin);
    if (size <= 0 || ::pwrite(descriptor, buffer.data(), size, begin) != size) return false;
    begin += size;
  }
  return true;
}

int truncate_in_place(int descriptor, off_t size) {
  const off_t old_size = get_file_size(descriptor);
  if (size == old_size) return 0;  // It would free the blocks beyond the end.
  std::error_code error;
  const std::string path = fs::read_symlink(fmt::format("/proc/self/fd/{}", descriptor), error);
  if (path.ends_with("-shm") && size < old_size)
    return write_zeros(descriptor, 0, old_size) ? 0 : -1;
  if (!path.ends_with("-wal") || size != 0) return ::ftruncate(descriptor, size);
  // After a power loss, a shortened log with a valid header would undo its later transactions.
  if (!write_zeros(descriptor, 0, kLogHeaderBytes) || ::fdatasync(descriptor) != 0) return -1;
  return old_size > off_t{kReservedLogBytes} ? ::ftruncate(descriptor, kReservedLogBytes) : 0;
}

/// Returns false only if the disk is full. Not every file system can allocate ahead.
bool allocate_range(int descriptor, std::uintmax_t begin, std::uintmax_t end) {
  return begin >= end ||
         ::fallocate(descriptor, FALLOC_FL_KEEP_SIZE, static_cast<off_t>(begin),
                     static_cast<off_t>(end - begin)) == 0 ||
         (errno != ENOSPC && errno != EDQUOT);
}

}  // namespace

void install_truncation_hook() {
  static std::once_flag flag;
  std::call_once(flag, [] {
    sqlite3_vfs* vfs = sqlite3_vfs_find(nullptr);
    vfs->xSetSystemCall(vfs, "ftruncate", reinterpret_cast<sqlite3_syscall_ptr>(truncate_in_place));
  });
}

void allocate_migration_reserve(const fs::path& database_path) {
  const fs::path path = get_migration_reserve_path(database_path);
  std::error_code error;
  // Readings need the space more than a later version does.
  if (fs::space(fs::absolute(path).parent_path(), error).available < 8 * kMigrationReserveBytes)
    return;
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, kSecretFileMode));
  allocate_range(file.get(), 0, kMigrationReserveBytes);
}

void release_migration_reserve(const fs::path& database_path) {
  std::error_code error;
  // Some file systems reuse the blocks only after the deletion is durable.
  if (fs::remove(get_migration_reserve_path(database_path), error))
    std::ignore = sync_directory(fs::absolute(database_path).parent_path());
}

DatabaseFiles::DatabaseFiles(sqlite3* connection)
    : connection_(connection),
      log_path_(get_log_path(connection)),
      file_(::open(sqlite3_db_filename(connection, "main"), O_RDWR | O_CLOEXEC)) {
  forget_partial_checkpoint();
  sqlite3_wal_hook(
      connection,
      [](void* owner, sqlite3* /*connection*/, const char* /*schema*/, int frame_count) {
        auto& files = *static_cast<DatabaseFiles*>(owner);
        if ((files.is_checkpoint_due_ || frame_count >= kCheckpointFrameCount) &&
            files.run_checkpoint(SQLITE_CHECKPOINT_PASSIVE)) {
          files.is_checkpoint_due_ = false;
        }
        return SQLITE_OK;
      },
      this);
}

void DatabaseFiles::repair_log() {
  if (!is_log_in_doubt_) return;
  const FileDescriptor log(::open(log_path_.c_str(), O_RDWR | O_CLOEXEC));
  const volatile LogIndex& index = map_log_index(connection_);
  const off_t end = std::min(get_file_size(log.get()), get_frame_offset(index.frame_count));
  // Recovery would accept the frames of a commit whose sync has failed.
  const bool is_ended = wipe_frames(log.get(), index.frame_count, index.salt);
  // After a failed sync, Linux keeps the pages in its cache but never writes them. Recovery has
  // read them from there, and after a power loss it would stop at the hole.
  const off_t begin = is_log_rewritten_ ? end : std::max(off_t{0}, end - kMaxRewrittenLogBytes);
  if (!is_ended || !rewrite_range(log.get(), begin, end) || ::fdatasync(log.get()) != 0) {
    throw DatabaseError(fmt::format("cannot write {}: {}", log_path_.native(), describe_errno()));
  }
  is_log_rewritten_ = true;
  is_log_in_doubt_ = false;
}

bool DatabaseFiles::reserve_space(std::uintmax_t page_count) {
  if (!is_log_reserved_) {
    const FileDescriptor log(::open(log_path_.c_str(), O_RDWR | O_CLOEXEC));
    is_log_reserved_ = allocate_range(log.get(), get_file_size(log.get()), kReservedLogBytes);
  }
  const std::uintmax_t required_bytes = page_count * kDatabasePageBytes;
  if (required_bytes + kGrowthBytes / 2 <= allocated_bytes_) return true;
  allocated_bytes_ = std::max<std::uintmax_t>(allocated_bytes_, get_file_size(file_.get()));
  for (const std::uintmax_t end : {required_bytes + kGrowthBytes, required_bytes}) {
    if (!allocate_range(file_.get(), allocated_bytes_, end)) continue;
    allocated_bytes_ = std::max(allocated_bytes_, end);
    return true;
  }
  return false;
}

bool DatabaseFiles::empty_log() {
  sqlite3_busy_timeout(connection_, 0);
  const bool is_copied = run_checkpoint(SQLITE_CHECKPOINT_TRUNCATE);
  sqlite3_busy_timeout(connection_, kBusyTimeoutMs);
  return is_copied;
}

bool DatabaseFiles::run_checkpoint(int mode) {
  int frame_count = 0;
  int copied_count = 0;
  const int status =
      sqlite3_wal_checkpoint_v2(connection_, "main", mode, &frame_count, &copied_count);
  if (status == SQLITE_OK || status == SQLITE_BUSY)
    return copied_count >= 0 && copied_count == frame_count;
  forget_partial_checkpoint();
  return false;
}

/// A checkpoint that a reader cuts short does not sync, and the next one continues after it. If
/// that one's sync fails, the pages of both must be written again.
void DatabaseFiles::forget_partial_checkpoint() {
  volatile LogIndex& index = map_log_index(connection_);
  if (index.checkpointed_count < index.frame_count) index.checkpointed_count = 0;
}

}  // namespace fieldmesh
