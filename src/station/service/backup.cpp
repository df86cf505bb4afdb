#include "station/service/backup.h"

#include "host/file.h"
#include "station/service/service_error.h"

namespace fieldmesh::station {
namespace {

namespace fs = std::filesystem;

/// The copy is synced after each step, so that the node's own fsync never waits behind more.
constexpr int kStepPageCount = 1024;
/// If the backup shares the pump's disk, it must not use up the space for new readings.
constexpr std::uintmax_t kSpareBytes = 4 * SqlitePumpStore::kDefaultReservedBytes;

void copy_database(Database source, const fs::path& target_path,
                   const BackupProgress& report_progress) {
  unwrap_result(write_file_atomically(target_path, "", {.mode = kSecretFileMode}));
  Database target(target_path, Database::Access::kReadWrite);
  target.execute_script("PRAGMA journal_mode = OFF");
  // Without one read transaction for all steps, each commit of the node would restart the copy.
  source.execute_script("BEGIN; SELECT count(*) FROM sqlite_schema");
  const std::unique_ptr<sqlite3_backup, int (*)(sqlite3_backup*)> backup(
      sqlite3_backup_init(target.get_handle(), "main", source.get_handle(), "main"),
      sqlite3_backup_finish);
  int status = backup ? SQLITE_OK : sqlite3_errcode(target.get_handle());
  while (status == SQLITE_OK) {
    status = sqlite3_backup_step(backup.get(), kStepPageCount);
    unwrap_result(sync_file(target_path));
    if (const int page_count = sqlite3_backup_pagecount(backup.get()); page_count > 0) {
      report_progress(page_count - sqlite3_backup_remaining(backup.get()), page_count);
    }
  }
  if (status != SQLITE_DONE) {
    throw ServiceError(kInternalError, "cannot copy the database to {}: {}", target_path.native(),
                       sqlite3_errstr(status));
  }
}

void copy_files(const PumpDirectory& source, const PumpDirectory& target,
                const BackupProgress& report_progress) {
  for (const fs::path& path : {source.get_manifest_path(), source.get_site_list_path(),
                               source.get_http_token_path(), source.get_mqtt_token_path()}) {
    if (!fs::exists(path)) continue;
    unwrap_result(write_file_atomically(target.get_root() / path.filename(),
                                        unwrap_result(read_file(path)), {.mode = kSecretFileMode}));
  }
  copy_database(source.open_database(), target.get_database_path(), report_progress);
  // Last, so that it has the id of every command in the copied outbox.
  if (fs::exists(source.get_service_state_path())) {
    copy_database(Database(source.get_service_state_path(), Database::Access::kReadWrite),
                  target.get_service_state_path(), [](std::size_t, std::size_t) {});
  }
}

void check_available_space(const PumpDirectory& source, const fs::path& parent_directory) {
  const auto required_bytes =
      kSpareBytes + source.open_database().query_integer<std::uintmax_t>(
                        "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size");
  const std::uintmax_t available_bytes = fs::space(parent_directory).available;
  if (available_bytes >= required_bytes) return;
  throw ServiceError(kInternalError, "the backup needs {} MB, but {} has {} MB available",
                     required_bytes / 1'000'000, parent_directory.native(),
                     available_bytes / 1'000'000);
}

}  // namespace

void create_backup(const PumpDirectory& source, const fs::path& output_directory,
                   const BackupProgress& report_progress) {
  const fs::path target = (fs::absolute(output_directory) / "").parent_path();
  if (fs::exists(target)) throw ServiceError(kBadRequest, "{} already exists", target.native());
  unwrap_result(ensure_directory(target.parent_path()));
  check_available_space(source, target.parent_path());

  std::string partial = target.native() + ".partial-XXXXXX";
  if (!::mkdtemp(partial.data())) {
    throw ServiceError(kInternalError, "cannot create {}: {}", partial, describe_errno());
  }
  try {
    copy_files(source, PumpDirectory(partial), report_progress);
    fs::rename(partial, target);
  } catch (...) {
    std::error_code ignored_error;
    fs::remove_all(partial, ignored_error);
    throw;
  }
  unwrap_result(sync_directory(target.parent_path()));
}

}  // namespace fieldmesh::station
