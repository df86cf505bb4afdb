#include "harness/cluster/child_process.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

namespace fieldmesh::cluster {
namespace {

/// Lets the medium keep time when hundreds of nodes are runnable on few cores. A larger value lets
/// other programs starve the nodes.
constexpr int kNicenessIncrement = 5;
constexpr int kExecFailureStatus = 127;

struct ChildSettings {
  char* const* arguments;
  int log_descriptor;
  pid_t parent;
  ChildProcess::Mode mode;
};

/// Runs between vfork() and exec, so it only makes system calls.
[[noreturn]] void execute_child(const ChildSettings& settings) {
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != settings.parent) {
    _exit(kExecFailureStatus);
  }
  if (settings.mode == ChildProcess::Mode::kWorker) {
    setpgid(0, 0);
    setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + kNicenessIncrement);
    // Otherwise each node that the medium wakes on its own core preempts it.
    const sched_param parameters{};
    sched_setscheduler(0, SCHED_BATCH, &parameters);
  } else {
    setsid();
  }
  dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
  dup2(settings.log_descriptor, STDOUT_FILENO);
  dup2(settings.log_descriptor, STDERR_FILENO);
  closefrom(STDERR_FILENO + 1);
  execv(settings.arguments[0], settings.arguments);
  _exit(kExecFailureStatus);
}

/// fork() would write-protect the parent's memory for each node and stall the medium's thread.
pid_t fork_child(const ChildSettings& settings) {
  const pid_t pid = vfork();
  if (pid == 0) execute_child(settings);
  return pid;
}

double read_peak_rss_mib(pid_t pid) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  double size_kib = 0;
  for (std::string word; status >> word;) {
    if (word == "VmHWM:" && status >> size_kib) break;
  }
  return size_kib / 1024;
}

Duration read_cpu_time(pid_t pid) {
  clockid_t clock{};
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) == 0) clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
}

}  // namespace

Result<ChildProcess> ChildProcess::spawn(const std::vector<std::string>& arguments,
                                         const std::filesystem::path& log_path, Mode mode) {
  const FileDescriptor log(
      open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, kPublicFileMode));
  if (!log.is_open())
    return make_failure("cannot open {}: {}", log_path.native(), describe_errno());
  std::vector<char*> pointers(arguments.size() + 1);
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    pointers[index] = const_cast<char*>(arguments[index].c_str());
  }
  const pid_t pid = fork_child({pointers.data(), log.get(), getpid(), mode});
  if (pid < 0) return make_failure("cannot start {}: {}", arguments.front(), describe_errno());
  return ChildProcess(pid);
}

ChildProcess::~ChildProcess() {
  if (pid_ == 0) return;
  send_signal(SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
}

void ChildProcess::send_signal(int signal_number) const { kill(pid_, signal_number); }

void ChildProcess::pause() const {
  send_signal(SIGSTOP);
  siginfo_t status{};
  TEMP_FAILURE_RETRY(waitid(P_PID, pid_, &status, WSTOPPED | WEXITED | WNOWAIT));
}

std::optional<std::string> ChildProcess::poll_exit() const {
  siginfo_t status{};
  waitid(P_PID, pid_, &status, WEXITED | WNOHANG | WNOWAIT);
  if (status.si_pid == 0) return std::nullopt;
  return fmt::format("{} {}", status.si_code == CLD_EXITED ? "exit status" : "signal",
                     status.si_status);
}

ProcessUsage ChildProcess::measure_usage() const {
  return {.cpu_time = read_cpu_time(pid_), .peak_rss_mib = read_peak_rss_mib(pid_)};
}

void detach_from_parent() { prctl(PR_SET_PDEATHSIG, 0); }

void disable_address_randomization() { personality(ADDR_NO_RANDOMIZE); }

Result<> raise_descriptor_limit(std::size_t required_count) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  if (limit.rlim_max < required_count || setrlimit(RLIMIT_NOFILE, &limit) != 0) {
    return make_input_error("this mesh needs {} open files, but the hard limit (ulimit -Hn) is {}",
                            required_count, limit.rlim_max);
  }
  return {};
}

}  // namespace fieldmesh::cluster
