// A child process that cannot outlive its parent.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "core/base/time.h"
#include "host/file.h"

namespace fieldmesh::cluster {

struct ProcessUsage {
  Duration cpu_time{};
  double peak_rss_mib = 0;
};

class ChildProcess {
 public:
  enum class Mode {
    kWorker,         // In its own process group, at a lower priority than the caller.
    kSessionLeader,  // In its own session.
  };

  /// Runs arguments[0] and appends its output to `log_path`. The kernel kills it when the calling
  /// thread ends, unless it has called detach_from_parent().
  [[nodiscard]] static Result<ChildProcess> spawn(const std::vector<std::string>& arguments,
                                                  const std::filesystem::path& log_path,
                                                  Mode mode = Mode::kWorker);

  ChildProcess(ChildProcess&& other) noexcept : pid_(std::exchange(other.pid_, 0)) {}
  /// Sends SIGKILL and waits for the exit.
  ~ChildProcess();

  /// Leaves the process running when this object is destroyed.
  void release() { pid_ = 0; }
  void send_signal(int signal_number) const;
  /// Sends SIGSTOP and waits until it has taken effect.
  void pause() const;
  /// Describes how the process ended, or returns nullopt if it has not.
  std::optional<std::string> poll_exit() const;
  ProcessUsage measure_usage() const;

 private:
  explicit ChildProcess(pid_t pid) : pid_(pid) {}

  pid_t pid_;  // Reaped only by the destructor, so it cannot name another process.
};

/// Lets a process that ChildProcess::spawn() started outlive its parent.
void detach_from_parent();

/// Gives all later children the same addresses, so that they share the CPU's branch predictions.
/// That removes a defence against exploits, so use it only for nodes whose keys are not secret.
void disable_address_randomization();

/// Raises this process's limit on open descriptors to the hard limit, or fails if that is below
/// `required_count`.
[[nodiscard]] Result<> raise_descriptor_limit(std::size_t required_count);

}  // namespace fieldmesh::cluster
