#include "pump_store/database_checks.h"

#include <endian.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <random>
#include <set>
#include <tuple>

#include "core/base/mix_bits.h"
#include "core/wire/codec.h"
#include "host/file.h"
#include "pump_store/wal_format.h"

namespace fieldmesh {
namespace {

namespace fs = std::filesystem;

/// The page that SQLite uses for its locks, and never writes.
constexpr std::uint32_t kLockBytePage = (1U << 30U) / kDatabasePageBytes + 1;
/// In the file's header.
constexpr int kWriteVersionOffset = 18;
constexpr int kReadVersionOffset = 19;
constexpr int kSchemaCookieOffset = 40;
constexpr std::uint8_t kRollbackWriteVersion = 1;
constexpr std::uint8_t kWalWriteVersion = 2;

/// The log generation is the high part of the schema cookie, the only field of the file's header
/// that is free to change. The low part leaves room for SQLite's own increments.
constexpr unsigned kGenerationShift = 8;
constexpr std::uint32_t kGenerationMask = INT32_MAX >> kGenerationShift;
/// A generation is followed by one of this many, at random, so that two copies of a file diverge.
/// They stay in step once in this many times, and an unrelated log matches once in 4,096.
constexpr std::uint32_t kSuccessorCount = 2048;

/// Counts the frames up to the last commit mark that has the salt of the log's header.
std::uint32_t count_committed_frames(int descriptor) {
  Bytes<8> salt{};
  if (::pread(descriptor, salt.data(), salt.size(), kLogSaltOffset) != std::ssize(salt)) return 0;
  std::uint32_t frame_count = 0;
  for (std::uint32_t index = 0;; ++index) {
    Bytes<kFrameHeaderBytes> header{};
    const ssize_t size = ::pread(descriptor, header.data(), header.size(), get_frame_offset(index));
    Reader reader(header);
    const std::uint32_t page = reader.read_u32();
    const bool is_commit = reader.read_u32() != 0;
    if (size != std::ssize(header) || page == 0 || reader.read_u64() != Reader(salt).read_u64())
      return frame_count;
    if (is_commit) frame_count = index + 1;
  }
}

/// Returns the pages of the frames that no checkpoint has copied. Without a shared index, SQLite
/// reads every committed frame.
std::set<std::uint32_t> list_logged_pages(sqlite3* connection) {
  const volatile LogIndex* index = find_log_index(connection);
  const FileDescriptor log(::open(get_log_path(connection).c_str(), O_RDONLY | O_CLOEXEC));
  const std::uint32_t begin = index != nullptr ? index->checkpointed_count : 0;
  const std::uint32_t end =
      index != nullptr ? index->frame_count : count_committed_frames(log.get());
  std::set<std::uint32_t> pages;
  for (std::uint32_t frame = begin; frame < end; ++frame) {
    Bytes<4> page{};
    if (::pread(log.get(), page.data(), page.size(), get_frame_offset(frame)) <= 0) break;
    pages.insert(Reader(page).read_u32());
  }
  return pages;
}

/// Returns bytes of the file's own header, whatever the write-ahead log holds.
template <std::size_t Size>
Bytes<Size> read_file_header(const Database& database, int offset) {
  // Closing a descriptor of its own would release the locks of this process's other connections.
  sqlite3_file* file = get_main_file(database.get_handle());
  Bytes<Size> bytes{};
  if (file->pMethods->xRead(file, bytes.data(), Size, offset) == SQLITE_IOERR_READ) {
    throw DatabaseError(fmt::format("cannot read the header of {}",
                                    sqlite3_db_filename(database.get_handle(), "main")));
  }
  return bytes;
}

std::uint32_t get_first_successor(std::uint32_t generation) {
  return static_cast<std::uint32_t>(mix_bits(generation + std::uint64_t{1}));
}

bool has_matching_generation(const Database& database) {
  // The open query is a read transaction, which no checkpoint can pass.
  Query row = database.start_query("PRAGMA schema_version");
  row.fetch_row();
  const std::uint32_t log_generation = row.get_integer<std::uint32_t>(0) >> kGenerationShift;
  const Bytes<4> cookie = read_file_header<4>(database, kSchemaCookieOffset);
  const std::uint32_t file_generation = Reader(cookie).read_u32() >> kGenerationShift;
  // Version 0.3.0 incremented the generation.
  return ((log_generation - file_generation) & kGenerationMask) <= 1 ||
         ((log_generation - get_first_successor(file_generation)) & kGenerationMask) <
             kSuccessorCount;
}

/// True if the log was written after the file was put in place.
bool is_log_newer(const Database& database) {
  struct stat file {};
  struct stat log {};
  return ::stat(sqlite3_db_filename(database.get_handle(), "main"), &file) == 0 &&
         ::stat(get_log_path(database.get_handle()).c_str(), &log) == 0 &&
         std::tie(file.st_ctim.tv_sec, file.st_ctim.tv_nsec) <
             std::tie(log.st_mtim.tv_sec, log.st_mtim.tv_nsec);
}

/// Reads the whole database.
bool is_consistent(const Database& database) try {
  return database.query_integer<bool>(
      "SELECT integrity_check = 'ok' FROM pragma_integrity_check(1)");
} catch (const CorruptDatabaseError&) {
  return false;
}

void set_log_generation(Database& database, std::uint32_t generation) {
  database.execute_script(fmt::format("PRAGMA schema_version = {}", (generation & kGenerationMask)
                                                                        << kGenerationShift));
}

}  // namespace

bool is_empty_log(const fs::path& path) {
  const FileDescriptor log(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!log.is_open()) return errno == ENOENT;
  Bytes<kLogHeaderBytes> header{};
  return ::read(log.get(), header.data(), header.size()) >= 0 && header == Bytes<kLogHeaderBytes>{};
}

bool has_rollback_header(const Database& database) {
  return read_file_header<1>(database, kWriteVersionOffset)[0] == kRollbackWriteVersion;
}

int read_file_version(const Database& database) {
  constexpr int kUserVersionOffset = 60;
  const Bytes<4> version = read_file_header<4>(database, kUserVersionOffset);
  return static_cast<int>(Reader(version).read_u32());
}

bool is_unused_database(const fs::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  Bytes<kSchemaCookieOffset + 4> header{};
  return ::read(file.get(), header.data(), header.size()) != std::ssize(header) ||
         (header[kWriteVersionOffset] != kWalWriteVersion &&
          Reader(ByteView(header).last(4)).read_u32() >> kGenerationShift == 0);
}

bool has_foreign_log(const Database& database) {
  constexpr int kPageCountOffset = 28;
  const fs::path path = get_log_path(database.get_handle());
  if (is_empty_log(path) || !has_rollback_header(database)) return false;
  const FileDescriptor log(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  Bytes<8> salt{};
  if (::pread(log.get(), salt.data(), salt.size(), kLogSaltOffset) != std::ssize(salt))
    return false;
  std::uint32_t committed_page_count = 0;
  for (std::uint32_t index = 0;; ++index) {
    Bytes<kFrameHeaderBytes + kWriteVersionOffset + 1> frame{};
    const ssize_t size = ::pread(log.get(), frame.data(), frame.size(), get_frame_offset(index));
    Reader reader(frame);
    const std::uint32_t page = reader.read_u32();
    const std::uint32_t page_count = reader.read_u32();
    if (size != std::ssize(frame) || reader.read_u64() != Reader(salt).read_u64()) break;
    if (page == 1) return frame.back() == kWalWriteVersion;
    if (committed_page_count == 0) committed_page_count = page_count;
  }
  // A transaction that changes the page count writes page 1.
  const Bytes<4> file_page_count = read_file_header<4>(database, kPageCountOffset);
  return committed_page_count != 0 && committed_page_count != Reader(file_page_count).read_u32();
}

void check_log_origin(const Database& database) {
  if (is_empty_log(get_log_path(database.get_handle()))) return;
  if (has_matching_generation(database) &&
      (!has_rollback_header(database) || is_log_newer(database) || is_consistent(database))) {
    return;
  }
  throw MismatchedLogError(
      fmt::format("{0}-wal belongs to another copy of {0}; put back the log that was copied with "
                  "the file, or move this one aside",
                  sqlite3_db_filename(database.get_handle(), "main")));
}

void randomize_log_generation(Database& database) {
  set_log_generation(database, std::random_device{}());
}

void overwrite_rollback_header(Database& database) {
  // One write within one sector is atomic.
  const auto old_header = read_file_header<kSchemaCookieOffset + 4>(database, 0);
  auto header = old_header;
  header[kWriteVersionOffset] = header[kReadVersionOffset] = kWalWriteVersion;
  const std::uint32_t cookie =
      htobe32((std::random_device{}() & kGenerationMask) << kGenerationShift);
  std::memcpy(&header[kSchemaCookieOffset], &cookie, sizeof cookie);
  sqlite3_file* file = get_main_file(database.get_handle());
  if (file->pMethods->xWrite(file, header.data(), header.size(), 0) != SQLITE_OK ||
      file->pMethods->xSync(file, SQLITE_SYNC_FULL) != SQLITE_OK) {
    // The next start must not take a header that only the page cache has for a durable one.
    file->pMethods->xWrite(file, old_header.data(), old_header.size(), 0);
    throw DatabaseError(fmt::format("cannot write the header of {}",
                                    sqlite3_db_filename(database.get_handle(), "main")));
  }
}

void advance_log_generation(Database& database) {
  const volatile LogIndex& index = map_log_index(database.get_handle());
  if (index.checkpointed_count < index.frame_count) return;
  const auto cookie = database.query_integer<std::uint32_t>("PRAGMA schema_version");
  std::uint32_t generation = 0;  // The generation of an unused database.
  for (std::random_device entropy; generation == 0;) {
    generation = (get_first_successor(cookie >> kGenerationShift) + entropy() % kSuccessorCount) &
                 kGenerationMask;
  }
  set_log_generation(database, generation);
}

void check_file_size(const Database& database) {
  // The open query is a read transaction, during which a writer can only move pages to the file.
  Query row = database.start_query(
      "SELECT page_count, journal_mode = 'wal' FROM pragma_page_count, pragma_journal_mode, "
      "(SELECT count(*) FROM sqlite_schema)");
  row.fetch_row();
  const auto page_count = row.get_integer<std::uint32_t>(0);
  const fs::path path = sqlite3_db_filename(database.get_handle(), "main");
  if (fs::file_size(path) / kDatabasePageBytes >= page_count) return;
  std::set<std::uint32_t> logged_pages;
  if (row.get_integer<bool>(1)) logged_pages = list_logged_pages(database.get_handle());
  const std::uintmax_t size = fs::file_size(path);
  for (std::uintmax_t page = size / kDatabasePageBytes + 1; page <= page_count; ++page) {
    if (page == kLockBytePage || logged_pages.contains(static_cast<std::uint32_t>(page))) continue;
    throw CorruptDatabaseError(
        fmt::format("{}: the file is truncated to {} bytes, and lacks page {} of {}", path.native(),
                    size, page, page_count));
  }
}

}  // namespace fieldmesh
