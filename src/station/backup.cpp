#include "station/backup.h"

#include "host/file.h"
#include "station/node_files_copy.h"
#include "station/program_copy.h"
#include "station/service_error.h"
#include "station/service_state.h"

namespace fieldmesh::station {
namespace {

namespace fs = std::filesystem;

/// If the backup shares the pump's disk, it must not use up the space for new readings.
constexpr std::uintmax_t kSpareBytes = 4 * SqlitePumpStore::kDefaultReservedBytes;

void copy_files(const PumpDirectory& source, const PumpDirectory& target,
                const CopyProgress& report_progress) {
  // First, so that the position is within the copied inbox.
  if (fs::exists(source.get_service_state_path())) copy_service_state(source, target);
  // Damaged programs must not prevent a backup of the readings.
  copy_readable_programs(source, target);
  copy_station_database(source.get_database_path(), target.get_database_path(), report_progress);
  copy_node_files(source, target);
}

std::uintmax_t measure_used_bytes(const PumpDirectory& source) {
  return Database(make_read_only_uri(source.get_database_path()), Database::Access::kReadOnly)
      .query_integer<std::uintmax_t>(
          "SELECT (page_count - freelist_count) * page_size "
          "FROM pragma_page_count, pragma_freelist_count, pragma_page_size");
}

void check_available_space(const fs::path& parent_directory, std::uintmax_t remaining_bytes) {
  const std::uintmax_t required_bytes = remaining_bytes + kSpareBytes;
  const std::uintmax_t available_bytes = fs::space(parent_directory).available;
  if (available_bytes >= required_bytes) return;
  throw ServiceError(kInternalError, "the copy needs {} MB, but {} has {} MB available",
                     required_bytes / 1'000'000, parent_directory.native(),
                     available_bytes / 1'000'000);
}

}  // namespace

void copy_pump_directory(const PumpDirectory& source, const PumpDirectory& target,
                         const CopyProgress& report_progress,
                         const std::function<bool()>& is_cancelled) {
  const fs::path parent_directory = target.get_root().parent_path();
  check_available_space(parent_directory, measure_used_bytes(source));
  copy_files(source, target, [&](std::size_t copied_count, std::size_t message_count) {
    if (is_cancelled()) throw std::runtime_error("interrupted");
    // The node and other programs use space meanwhile.
    check_available_space(parent_directory, 0);
    report_progress(copied_count, message_count);
  });
  verify_station_database(target.get_database_path(), is_cancelled);
}

void create_backup(const PumpDirectory& source, const fs::path& site_list_path,
                   const fs::path& output_directory, const CopyProgress& report_progress,
                   const std::function<bool()>& is_cancelled) {
  const fs::path target = (fs::absolute(output_directory) / "").parent_path();
  if (fs::exists(target)) throw ServiceError(kBadRequest, "{} already exists", target.native());
  unwrap_result(ensure_directory(target.parent_path()));

  std::string partial = target.native() + ".partial-XXXXXX";
  if (!::mkdtemp(partial.data())) {
    throw ServiceError(kInternalError, "cannot create {}: {}", partial, describe_errno());
  }
  try {
    copy_pump_directory(source, PumpDirectory(partial), report_progress, is_cancelled);
    copy_site_list(site_list_path, PumpDirectory(partial));
    fs::rename(partial, target);
  } catch (const std::exception& error) {
    std::error_code ignored_error;
    fs::remove_all(partial, ignored_error);
    throw ServiceError(kInternalError, "no backup of {} was made: {}", source.get_root().native(),
                       error.what());
  }
  unwrap_result(sync_directory(target.parent_path()));
}

}  // namespace fieldmesh::station
