#include "station/backup_schedule.h"

#include <cctz/time_zone.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "host/time_text.h"
#include "pump_store/system_wall_clock.h"
#include "station/backup.h"
#include "station/backup_rotation.h"

namespace fieldmesh::station {
namespace {

namespace fs = std::filesystem;

constexpr const char* kBackupTimeFormat = "%E4Y-%m-%dT%H%M%SZ";
constexpr std::chrono::seconds kMaxBackupRetryDelay{300};
/// A backup may take half an interval, or this long, before it is overdue.
constexpr std::chrono::seconds kMinBackupAllowance{60};

bool is_same_file_system(const fs::path& left, const fs::path& right) {
  struct stat left_status {};
  struct stat right_status {};
  return ::stat(left.c_str(), &left_status) == 0 && ::stat(right.c_str(), &right_status) == 0 &&
         left_status.st_dev == right_status.st_dev;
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
    const Backups backups = list_backups("");
    const auto end = backups.upper_bound(now);
    status.last_time = end == backups.begin() ? std::nullopt : std::optional(std::prev(end)->first);
    const auto allowance = std::max(policy_.interval / 2, kMinBackupAllowance);
    if (!status.last_time || now - *status.last_time >= policy_.interval ||
        (std::chrono::steady_clock::now() >= due_time_ && !backups.contains(now))) {
      const auto is_cancelled = [&] { return stop_token.stop_requested(); };
      status.deadline = (status.last_time ? *status.last_time + policy_.interval : now) + allowance;
      station_.backup_status.set_value(status);
      delete_partial_backups();
      // After an interrupted rotation, the disk may have no room for another backup.
      if (backups.size() > policy_.kept_count) delete_old_backups({}, is_cancelled);
      const fs::path path =
          policy_.directory /
          (get_name_prefix() + cctz::format(kBackupTimeFormat, now, cctz::utc_time_zone()));
      create_backup(
          station_.directory, station_.sites.get_path(), path, [](std::size_t, std::size_t) {},
          is_cancelled);
      due_time_ = std::chrono::steady_clock::now() + policy_.interval;
      spdlog::info("created and verified {}", path.native());
      status.last_time = now;
      delete_old_backups(path, is_cancelled);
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

BackupSchedule::Backups BackupSchedule::list_backups(std::string_view suffix) const {
  const std::string format = fmt::format("{}{}{}", get_name_prefix(), kBackupTimeFormat, suffix);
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

void BackupSchedule::delete_old_backups(const fs::path& new_path,
                                        const std::function<bool()>& is_cancelled) const {
  BackupRotation rotation{station_.directory, {}, new_path, policy_.kept_count};
  for (const std::string_view suffix : {std::string_view(), kBeforeLossSuffix}) {
    for (const auto& [time, path] : list_backups(suffix)) rotation.paths.push_back(path);
  }
  rotate_backups(rotation, is_cancelled);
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
