// One run of the operator's installer, and its record on disk.
//
// A forked supervisor starts the program, enforces the timeout and writes the outcome. It locks the
// record meanwhile, and outlives the daemon, so no restart of the daemon loses an exit status.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <optional>
#include <vector>

#include "core/platform/update_platform.h"
#include "host/result.h"

namespace fieldmesh::daemon {

/// Stored as it is in memory.
struct InstallerRecord {
  /// No bit error turns one into another.
  enum class Outcome : std::uint32_t {
    kUnknown = 0,  // Without the lock: the run has ended with its supervisor.
    kSucceeded = 0x53554343,
    kExited = 0x45584954,      // `detail` is the exit status.
    kSignalled = 0x5349474E,   // `detail` is the signal.
    kTimedOut = 0x54494D45,    // The supervisor has killed it.
    kNotStarted = 0x4E4F5354,  // `detail` is the errno.
  };

  Revision revision{};
  /// Of the daemon that has started the run.
  UpdateName daemon_version{};
  std::uint32_t format = 1;
  /// How often the program has been started for `revision`.
  std::uint16_t start_count = 0;
  /// The runs before this one that a stop signal has ended.
  std::uint16_t earlier_stop_count = 0;
  Outcome outcome{};
  std::int32_t detail = 0;
};

bool is_installer_running(const std::filesystem::path& record_path);
/// Returns nullopt if the record is missing or unreadable.
std::optional<InstallerRecord> read_installer_record(const std::filesystem::path& record_path);

/// Durably stores `record`, and then runs `command`. Returns the supervisor's process id.
[[nodiscard]] Result<pid_t> start_installer_run(const std::filesystem::path& record_path,
                                                const InstallerRecord& record,
                                                std::vector<std::string> command,
                                                std::chrono::seconds timeout);
/// Reaps the supervisor, which has released its lock.
void finish_installer_run(pid_t supervisor_id);

}  // namespace fieldmesh::daemon
