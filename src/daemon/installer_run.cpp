#include "daemon/installer_run.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/file.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <csignal>
#include <cstring>

#include "host/file.h"

namespace fieldmesh::daemon {
namespace {

using Outcome = InstallerRecord::Outcome;
static_assert(std::has_unique_object_representations_v<InstallerRecord>);

constexpr int kRecordDescriptor = STDERR_FILENO + 1;
constexpr int kMaxRecordWriteAttemptCount = 60;

// The next four functions run in the supervisor, which has all signals blocked. They allocate
// nothing.

/// Overwrites allocated blocks, which a full disk does not prevent.
bool write_record(const InstallerRecord& record) {
  return ::pwrite(kRecordDescriptor, &record, sizeof(record), 0) == sizeof(record) &&
         ::fdatasync(kRecordDescriptor) == 0;
}

/// Returns an errno.
int spawn_program(char* const* arguments, pid_t& process_id) {
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGDEF | POSIX_SPAWN_SETSIGMASK);
  const int error =
      posix_spawn(&process_id, arguments[0], nullptr, &attributes, arguments, environ);
  posix_spawnattr_destroy(&attributes);
  return error;
}

/// Returns the wait status, or nullopt after `timeout`.
std::optional<int> wait_for_program(pid_t process_id, pid_t daemon_id,
                                    std::chrono::seconds timeout) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGCHLD, SIGTERM, SIGINT}) sigaddset(&signals, number);
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  int status = 0;
  while (::waitpid(process_id, &status, WNOHANG) != process_id) {
    if (std::chrono::steady_clock::now() >= deadline) return std::nullopt;
    const timespec interval{.tv_sec = 1, .tv_nsec = 0};
    const int number = ::sigtimedwait(&signals, nullptr, &interval);
    // A program may stop the daemon by signalling its own parent.
    if (number > 0 && number != SIGCHLD && ::getppid() == daemon_id) ::kill(daemon_id, number);
  }
  return status;
}

[[noreturn]] void supervise_program(int descriptor, InstallerRecord record, char* const* arguments,
                                    pid_t daemon_id, std::chrono::seconds timeout) {
  if (::setsid() < 0 || ::dup2(descriptor, kRecordDescriptor) < 0) ::_exit(1);
  ::fcntl(kRecordDescriptor, F_SETFD, FD_CLOEXEC);
  ::closefrom(kRecordDescriptor + 1);
  pid_t process_id = 0;
  record.detail = spawn_program(arguments, process_id);
  if (record.detail != 0) {
    record.outcome = Outcome::kNotStarted;
  } else {
    ++record.start_count;
    write_record(record);
    const std::optional<int> status = wait_for_program(process_id, daemon_id, timeout);
    if (!status) {
      record.outcome = Outcome::kTimedOut;
    } else if (WIFEXITED(*status)) {
      record.detail = WEXITSTATUS(*status);
      record.outcome = record.detail == 0 ? Outcome::kSucceeded : Outcome::kExited;
    } else {
      record.detail = WTERMSIG(*status);
      record.outcome = Outcome::kSignalled;
    }
  }
  for (int attempt = 1; !write_record(record) && attempt < kMaxRecordWriteAttemptCount; ++attempt)
    ::sleep(1);
  if (record.outcome == Outcome::kTimedOut) {
    // The program starts in the supervisor's process group, but may have created its own. It has
    // not been reaped, so `process_id` names no other process or group.
    ::kill(process_id, SIGKILL);
    ::kill(-process_id, SIGKILL);
    ::kill(0, SIGKILL);
  }
  ::_exit(0);
}

}  // namespace

bool is_installer_running(const std::filesystem::path& record_path) {
  const FileDescriptor file(::open(record_path.c_str(), O_RDONLY | O_CLOEXEC));
  return file.is_open() && ::flock(file.get(), LOCK_SH | LOCK_NB) != 0;
}

std::optional<InstallerRecord> read_installer_record(const std::filesystem::path& record_path) {
  const Result<std::string> bytes = read_file(record_path, sizeof(InstallerRecord));
  if (!bytes || bytes->size() != sizeof(InstallerRecord)) return std::nullopt;
  InstallerRecord record;
  std::memcpy(&record, bytes->data(), sizeof(record));
  return record.format == InstallerRecord{}.format ? std::optional{record} : std::nullopt;
}

Result<pid_t> start_installer_run(const std::filesystem::path& record_path,
                                  const InstallerRecord& record, std::vector<std::string> command,
                                  std::chrono::seconds timeout) {
  const auto bytes = std::bit_cast<std::array<char, sizeof(record)>>(record);
  FIELDMESH_TRY(
      write_file_atomically(record_path, {bytes.data(), bytes.size()}, {.mode = kSecretFileMode}));
  const FileDescriptor file(::open(record_path.c_str(), O_RDWR | O_CLOEXEC));
  if (!file.is_open() || ::flock(file.get(), LOCK_EX | LOCK_NB) != 0)
    return make_failure("cannot lock {}: {}", record_path.native(), describe_errno());
  std::vector<char*> arguments(command.size() + 1);
  std::ranges::transform(command, arguments.begin(), [](std::string& word) { return word.data(); });

  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const pid_t daemon_id = ::getpid();
  const pid_t supervisor_id = ::fork();
  if (supervisor_id == 0)
    supervise_program(file.get(), record, arguments.data(), daemon_id, timeout);
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  if (supervisor_id < 0) return make_failure("cannot fork: {}", describe_errno());
  return supervisor_id;
}

void finish_installer_run(pid_t supervisor_id) {
  int status = 0;
  // The program of a killed supervisor would run without a timeout, and beside the next one.
  if (TEMP_FAILURE_RETRY(::waitpid(supervisor_id, &status, 0)) > 0 && WIFSIGNALED(status))
    ::kill(-supervisor_id, SIGKILL);
}

}  // namespace fieldmesh::daemon
