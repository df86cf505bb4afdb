#include "station/backup_schedule.h"

#include <cctz/time_zone.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "host/time_text.h"
#include "pump_store/inbox_query.h"
#include "pump_store/system_wall_clock.h"
#include "station/backup.h"

namespace fieldmesh::station {
namespace {

namespace fs = std::filesystem;

constexpr const char* kBackupTimeFormat = "%E4Y-%m-%dT%H%M%SZ";
constexpr std::string_view kPartialMarker = ".partial-";
constexpr std::chrono::seconds kMaxBackupRetryDelay{300};
/// A backup may take half an interval, or this long, before it is overdue.
constexpr std::chrono::seconds kMinBackupAllowance{60};

bool is_same_file_system(const fs::path& left, const fs::path& right) {
  struct stat left_status {};
  struct stat right_status {};
  return ::stat(left.c_str(), &left_status) == 0 && ::stat(right.c_str(), &right_status) == 0 &&
         left_status.st_dev == right_status.st_dev;
}

/// True if `current` does not continue the inbox of `backup`. An unreadable backup holds nothing.
bool has_lost_message(const PumpDirectory& backup, const PumpDirectory& current) {
  std::vector<StoredMessage> last;
  try_store_access([&] {
    last = query_inbox(backup.open_readings(), {.is_newest_first = true, .max_count = 1});
  });
  if (last.empty()) return false;
  const InboxMessage& message = last.front().message;
  return !current.open_readings().query_integer<bool>(
      "SELECT ?1 <= last_pruned_cursor OR EXISTS (SELECT 1 FROM inbox WHERE cursor = ?1 AND "
      "source = ?2 AND stream = ?3 AND sequence = ?4) FROM inbox_pruning",
      message.cursor, message.source, message.id.stream, message.id.sequence);
}

}  // namespace

void BackupSchedule::run_due_backup(const std::stop_token& stop_token) {
  if (std::chrono::steady_clock::now() < retry_time_) return;
  const WallTime now = std::chrono::floor<std::chrono::seconds>(get_system_time());
  BackupStatus status = station_.backup_status.get_value();
  try {
    // It is never created, because its absence may mean that a disk is not mounted.
    if (!fs::is_directory(policy_.directory))
      throw ServiceError(kBadRequest, "{} is not a directory", policy_.directory.native());
    status.is_on_same_disk = is_same_file_system(policy_.directory, station_.directory.get_root());
    // A backup that is dated in the future may be of any age.
    const Backups backups = list_backups();
    const auto end = backups.upper_bound(now);
    status.last_time = end == backups.begin() ? std::nullopt : std::optional(std::prev(end)->first);
    const auto allowance = std::max(policy_.interval / 2, kMinBackupAllowance);
    if (!status.last_time || now - *status.last_time >= policy_.interval) {
      status.deadline = (status.last_time ? *status.last_time + policy_.interval : now) + allowance;
      station_.backup_status.set_value(status);
      delete_partial_backups();
      const fs::path path =
          policy_.directory /
          (get_name_prefix() + cctz::format(kBackupTimeFormat, now, cctz::utc_time_zone()));
      create_backup(
          station_.directory, path, [](std::size_t, std::size_t) {},
          [&] { return stop_token.stop_requested(); });
      spdlog::info("created and verified {}", path.native());
      status.last_time = now;
      delete_old_backups(now);
    }
    status.deadline = *status.last_time + policy_.interval + allowance;
    status.error.reset();
  } catch (const std::exception& exception) {
    if (std::exchange(status.error, exception.what()) != exception.what())
      spdlog::warn("{}", exception.what());
    // A missing directory costs nothing to check again, but a failed copy does.
    std::error_code error;
    if (fs::is_directory(policy_.directory, error))
      retry_time_ =
          std::chrono::steady_clock::now() + std::min(policy_.interval, kMaxBackupRetryDelay);
  }
  station_.backup_status.set_value(status);
}

std::string BackupSchedule::get_name_prefix() const {
  return fmt::format("pump{}-auto-", unwrap_result(station_.directory.read_pump_id()));
}

BackupSchedule::Backups BackupSchedule::list_backups() const {
  const std::string format = get_name_prefix() + kBackupTimeFormat;
  const RootPublicKey root_key = unwrap_result(station_.directory.read_root_key());
  Backups backups;
  for (const fs::directory_entry& entry : fs::directory_iterator(policy_.directory)) {
    // Another network may have a pump with the same id.
    if (WallTime time; cctz::parse(format, entry.path().filename(), cctz::utc_time_zone(), &time) &&
                       PumpDirectory(entry).read_root_key().value_or(RootPublicKey{}) == root_key) {
      backups[time] = entry;
    }
  }
  return backups;
}

void BackupSchedule::delete_partial_backups() const {
  const std::string prefix = get_name_prefix();
  for (const fs::path& path :
       std::vector<fs::path>(fs::directory_iterator(policy_.directory), {})) {
    const std::string name = path.filename();
    if (name.starts_with(prefix) && name.find(kPartialMarker) != std::string::npos)
      fs::remove_all(path);
  }
}

void BackupSchedule::delete_old_backups(WallTime newest_time) const {
  Backups backups = list_backups();
  backups.erase(newest_time);
  // The last backup before a loss of the pump's disk may hold readings that no later one has.
  if (!backups.empty() &&
      has_lost_message(PumpDirectory(backups.rbegin()->second), station_.directory)) {
    const fs::path path = backups.extract(std::prev(backups.end())).mapped();
    fs::rename(path, path.native() + "-before-loss");
  }
  while (backups.size() >= policy_.kept_count) {
    // A kill must not leave a part of a backup under a backup's name.
    const fs::path path = backups.extract(backups.begin()).mapped();
    const fs::path partial_path = fmt::format("{}{}old", path.native(), kPartialMarker);
    fs::rename(path, partial_path);
    fs::remove_all(partial_path);
  }
}

std::optional<std::string> check_backup_age(const BackupStatus& status, WallTime now) {
  if (!status.error && now <= status.deadline) return std::nullopt;
  return fmt::format("{}; {}", status.error.value_or("the scheduled backup has not finished"),
                     status.last_time ? "the last backup is from " + format_time(*status.last_time)
                                      : "no backup is known");
}

std::optional<std::string> check_backup_disk(const BackupStatus& status) {
  if (!status.is_on_same_disk) return std::nullopt;
  return "--backup-directory is on the file system of the data directory; mount a second disk "
         "there";
}

}  // namespace fieldmesh::station
