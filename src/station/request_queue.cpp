#include "station/request_queue.h"

namespace fieldmesh::station {
namespace {

void run_handler(RequestQueue::Handler handler, std::vector<HttpResponder> responders) {
  const HttpResponder respond_to_all = [responders =
                                            std::move(responders)](const HttpResponse& response) {
    for (const HttpResponder& responder : responders) responder(response);
  };
  try {
    std::exchange(handler, nullptr)(respond_to_all);
  } catch (const std::exception& exception) {
    respond_to_all(make_exception_response(exception));
  }
}

}  // namespace

RequestQueue::RequestQueue(std::size_t thread_count, std::chrono::milliseconds max_sharing_delay)
    : max_sharing_delay_(max_sharing_delay) {
  for (std::size_t index = 0; index < thread_count; ++index)
    threads_.emplace_back(std::bind_front(&RequestQueue::run_jobs, this));
}

void RequestQueue::submit_request(std::string key, Handler handler, HttpResponder responder) {
  const std::scoped_lock lock(mutex_);
  auto job = key.empty() ? waiting_.end()
                         : std::find_if(waiting_.begin(), waiting_.end(),
                                        [&](const Job& other) { return other.key == key; });
  if (job == waiting_.end()) {
    job = waiting_.insert(job, {std::move(key), std::move(handler)});
    ++added_job_count_;
    condition_.notify_all();
  }
  job->responders.push_back(std::move(responder));
}

void RequestQueue::run_jobs(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested()) {
    const SteadyTime now = std::chrono::steady_clock::now();
    SteadyTime wake_time = now + std::chrono::hours{1};
    const auto job = std::find_if(waiting_.begin(), waiting_.end(), [&](const Job& candidate) {
      wake_time = std::min(wake_time, get_earliest_start_time(candidate));
      return wake_time <= now;
    });
    if (job == waiting_.end()) {
      condition_.wait_until(lock, stop_token, wake_time,
                            [this, count = added_job_count_] { return added_job_count_ != count; });
      continue;
    }
    job->start_time = now;
    running_.splice(running_.end(), waiting_, job);
    lock.unlock();
    run_handler(std::move(job->handler), std::move(job->responders));
    lock.lock();
    running_.erase(job);
  }
}

RequestQueue::SteadyTime RequestQueue::get_earliest_start_time(const Job& job) const {
  SteadyTime time = SteadyTime::min();
  for (const Job& other : running_) {
    if (!job.key.empty() && other.key == job.key)
      time = std::max(time, other.start_time + max_sharing_delay_);
  }
  return time;
}

}  // namespace fieldmesh::station
