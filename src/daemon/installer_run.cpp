#include "daemon/installer_run.h"

#include <dirent.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <csignal>
#include <cstring>

#include "host/file.h"

namespace fieldmesh::daemon {
namespace {

using Outcome = InstallerRecord::Outcome;
static_assert(std::has_unique_object_representations_v<InstallerRecord>);

constexpr int kRecordDescriptor = STDERR_FILENO + 1;
constexpr int kMaxRecordWriteAttemptCount = 60;

// The next functions run in the supervisor, which has all signals blocked. They allocate
// nothing.

/// Overwrites allocated blocks, which a full disk does not prevent.
bool write_record(const InstallerRecord& record) {
  return ::pwrite(kRecordDescriptor, &record, sizeof(record), 0) == sizeof(record) &&
         ::fdatasync(kRecordDescriptor) == 0;
}

/// Returns 0 unless `text` starts with a number.
pid_t parse_process_id(std::string_view text) {
  pid_t process_id = 0;
  std::from_chars(text.data(), text.data() + text.size(), process_id);
  return process_id;
}

/// `name` is an entry of `proc_directory`. Returns 0 if the process has ended.
pid_t read_parent_id(const FileDescriptor& proc_directory, const char* name) {
  const FileDescriptor directory(::openat(proc_directory.get(), name, O_RDONLY | O_CLOEXEC));
  const FileDescriptor file(::openat(directory.get(), "stat", O_RDONLY | O_CLOEXEC));
  std::array<char, 256> buffer{};
  const ssize_t size = ::read(file.get(), buffer.data(), buffer.size());
  // The line starts with "ID (COMMAND) STATE PARENT_ID".
  const std::string_view text(buffer.data(), std::max<ssize_t>(size, 0));
  const std::size_t command_end = text.rfind(')');
  return command_end == std::string_view::npos ? 0 : parse_process_id(text.substr(command_end + 4));
}

/// Kills and reaps the supervisor's children. Returns false if it could kill none. An unreaped
/// child's id names no other process.
bool kill_children() {
  const FileDescriptor directory(::open("/proc", O_RDONLY | O_CLOEXEC));
  alignas(dirent64) std::array<char, 4096> buffer{};
  bool has_killed = false;
  for (ssize_t size = 0;
       (size = ::getdents64(directory.get(), buffer.data(), buffer.size())) > 0;) {
    for (ssize_t offset = 0; offset < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(&buffer.at(offset));
      offset += entry->d_reclen;
      const pid_t process_id = parse_process_id(entry->d_name);
      if (process_id <= 0 || read_parent_id(directory, entry->d_name) != ::getpid() ||
          ::kill(process_id, SIGKILL) != 0)
        continue;
      ::waitpid(process_id, nullptr, 0);
      has_killed = true;
    }
  }
  return has_killed;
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

/// Waits up to `timeout` for SIGCHLD, SIGTERM or SIGINT, and returns false if none arrives. The
/// last two go on to the daemon, which a program so stops by signalling its own parent.
bool forward_next_signal(pid_t daemon_id, std::chrono::seconds timeout) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGCHLD, SIGTERM, SIGINT}) sigaddset(&signals, number);
  const timespec interval{.tv_sec = timeout.count(), .tv_nsec = 0};
  const int number = ::sigtimedwait(&signals, nullptr, &interval);
  if (number > 0 && number != SIGCHLD && ::getppid() == daemon_id) ::kill(daemon_id, number);
  return number > 0;
}

/// Returns the wait status, or nullopt after `timeout`.
std::optional<int> wait_for_program(pid_t process_id, pid_t daemon_id,
                                    std::chrono::seconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  int status = 0;
  while (::waitpid(process_id, &status, WNOHANG) != process_id) {
    if (std::chrono::steady_clock::now() >= deadline) return std::nullopt;
    forward_next_signal(daemon_id, std::chrono::seconds(1));
  }
  return status;
}

[[noreturn]] void supervise_program(int descriptor, InstallerRecord record, char* const* arguments,
                                    pid_t daemon_id, std::chrono::seconds timeout) {
  if (::setsid() < 0 || ::dup2(descriptor, kRecordDescriptor) < 0) ::_exit(1);
  ::fcntl(kRecordDescriptor, F_SETFD, FD_CLOEXEC);
  ::closefrom(kRecordDescriptor + 1);
  // Each descendant whose parent ends becomes a child, whatever its process group and session.
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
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
    // Without /proc, only the program, its process group and the supervisor's are known.
    ::kill(process_id, SIGKILL);
    ::kill(-process_id, SIGKILL);
    while (kill_children()) {
    }
    ::kill(0, SIGKILL);
  }
  // A signal is still pending if the program ended before wait_for_program() took it.
  while (forward_next_signal(daemon_id, {})) {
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
