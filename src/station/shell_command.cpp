#include "station/shell_command.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>
#include <vector>

namespace fieldmesh::station {
namespace {

constexpr std::chrono::milliseconds kExitPollInterval{20};

/// The child inherits no socket, lock or blocked signal.
Result<pid_t> spawn_shell(std::string command, std::vector<std::string> variables) {
  std::vector<char*> environment;
  environment.reserve(variables.size());
  for (std::string& variable : variables) environment.push_back(variable.data());
  for (char** variable = environ; *variable != nullptr; ++variable)
    environment.push_back(*variable);
  environment.push_back(nullptr);
  std::string shell = "/bin/sh";
  std::string option = "-c";
  const std::array<char*, 4> arguments{shell.data(), option.data(), command.data(), nullptr};

  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  ::posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  ::posix_spawnattr_setsigmask(&attributes, &signals);
  sigaddset(&signals, SIGPIPE);
  ::posix_spawnattr_setsigdefault(&attributes, &signals);
  ::posix_spawnattr_setflags(
      &attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF | POSIX_SPAWN_SETPGROUP);
  pid_t process_id = 0;
  const int error = ::posix_spawn(&process_id, shell.c_str(), &actions, &attributes,
                                  arguments.data(), environment.data());
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error != 0)
    return make_failure("cannot start {}: {}", shell, std::generic_category().message(error));
  return process_id;
}

}  // namespace

Result<> run_shell_command(const std::string& command,
                           const std::map<std::string, std::string>& variables,
                           std::chrono::seconds timeout) {
  std::vector<std::string> assignments;
  assignments.reserve(variables.size());
  for (const auto& [name, value] : variables)
    assignments.push_back(fmt::format("{}={}", name, value));
  FIELDMESH_TRY_ASSIGN(const pid_t process_id, spawn_shell(command, std::move(assignments)));
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  int status = 0;
  while (::waitpid(process_id, &status, WNOHANG) == 0) {
    if (std::chrono::steady_clock::now() >= deadline) {
      ::kill(-process_id, SIGKILL);
      ::waitpid(process_id, &status, 0);
      return make_failure("it has not exited within {} s", timeout.count());
    }
    std::this_thread::sleep_for(kExitPollInterval);
  }
  if (WIFSIGNALED(status)) return make_failure("signal {} has ended it", WTERMSIG(status));
  if (WEXITSTATUS(status) != 0) return make_failure("its exit status is {}", WEXITSTATUS(status));
  return {};
}

}  // namespace fieldmesh::station
