#pragma once

#include "station/station_context.h"

namespace fieldmesh::station {

struct BackupPolicy {
  std::filesystem::path directory;
  /// A controller's log holds 10 hours, so one backup can be late without a loss.
  std::chrono::seconds interval = std::chrono::hours(6);
  std::size_t kept_count = 4;
};

/// Makes a pump's backups when they are due, and deletes its old ones. The names in
/// BackupPolicy::directory are its only durable state. For one thread.
class BackupSchedule {
 public:
  BackupSchedule(StationContext& station, BackupPolicy policy)
      : station_(station), policy_(std::move(policy)) {}

  /// Blocks while it makes a backup. Updates StationContext::backup_status.
  void run_due_backup(const std::stop_token& stop_token);

 private:
  /// By time.
  using Backups = std::map<WallTime, std::filesystem::path>;

  std::string get_name_prefix() const;
  Backups list_backups(std::string_view suffix) const;
  void delete_partial_backups() const;
  void delete_old_backups(const std::filesystem::path& new_path,
                          const std::function<bool()>& is_cancelled) const;

  StationContext& station_;
  BackupPolicy policy_;
  SteadyTime retry_time_;
  /// A wall clock that steps back does not delay the next backup beyond this time.
  SteadyTime due_time_ = SteadyTime::max();
};

/// The alarms `backup_overdue` and `backup_on_same_disk`.
std::optional<std::string> check_backup_age(const BackupStatus& status, WallTime now);
std::optional<std::string> check_backup_disk(const BackupStatus& status);

}  // namespace fieldmesh::station
