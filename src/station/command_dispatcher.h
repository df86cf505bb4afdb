#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <thread>

#include "station/command_executor.h"

namespace fieldmesh::station {

/// Executes HTTP commands one at a time, in order of submission. While a group runs, single closes
/// run beside it. Thread-safe.
class CommandDispatcher {
 public:
  using Handler = std::function<void(client::Reply<Json>)>;

  explicit CommandDispatcher(CommandExecutor& executor) : executor_(executor) {}

  /// Does not block. `handler` runs on one of the dispatcher's threads, and must not throw.
  void submit_command(StationCommand command, const client::TimeBounds& issued, Handler handler);

 private:
  struct Job {
    StationCommand command;
    CommandSource source;
    Handler handler;
  };

  /// Returns `jobs_.end()` if no job may start now. Requires a lock on `mutex_`.
  std::deque<Job>::iterator find_next_job();
  void run_jobs(const std::stop_token& stop_token);
  client::Reply<Json> execute_job(const Job& job);

  CommandExecutor& executor_;
  std::mutex mutex_;
  std::condition_variable_any change_;
  std::deque<Job> jobs_;
  bool is_group_running_ = false;
  bool is_single_running_ = false;
  /// They start with the first command, and so inherit the signal mask of the server's threads.
  std::vector<std::jthread> threads_;
};

}  // namespace fieldmesh::station
