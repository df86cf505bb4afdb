#include "station/command_dispatcher.h"

namespace fieldmesh::station {
namespace {

/// For one group and one single close.
constexpr std::size_t kDispatcherThreadCount = 2;

}  // namespace

void CommandDispatcher::submit_command(StationCommand command, const client::TimeBounds& issued,
                                       Handler handler) {
  const std::scoped_lock lock(mutex_);
  while (threads_.size() < kDispatcherThreadCount)
    threads_.emplace_back(std::bind_front(&CommandDispatcher::run_jobs, this));
  jobs_.push_back({std::move(command),
                   {CommandChannel::kHttp, issued, executor_.allocate_sequence()},
                   std::move(handler)});
  change_.notify_one();
}

std::deque<CommandDispatcher::Job>::iterator CommandDispatcher::find_next_job() {
  if (is_single_running_) return jobs_.end();
  if (!is_group_running_) return jobs_.begin();
  return std::ranges::find_if(jobs_, &StationCommand::is_single_close, &Job::command);
}

void CommandDispatcher::run_jobs(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (change_.wait(lock, stop_token, [this] { return find_next_job() != jobs_.end(); })) {
    const auto next = find_next_job();
    const Job job = std::move(*next);
    jobs_.erase(next);
    bool& is_running = job.command.is_group() ? is_group_running_ : is_single_running_;
    is_running = true;
    change_.notify_one();
    lock.unlock();
    job.handler(execute_job(job));
    lock.lock();
    is_running = false;
  }
}

client::Reply<Json> CommandDispatcher::execute_job(const Job& job) {
  try {
    return executor_.execute_command(job.command, job.source);
  } catch (const std::exception& exception) {
    return tl::unexpected(describe_exception(exception));
  }
}

}  // namespace fieldmesh::station
