#pragma once

#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

#include "station/http_message.h"

namespace fieldmesh::station {

/// Runs the handlers of requests in order of submission, on a fixed number of threads. Waiting
/// requests with equal keys share one run, so the work does not grow with the number of clients.
/// A run starts after all of its requests were submitted, so no response is stale. Thread-safe.
class RequestQueue {
 public:
  /// It may pass the responder on instead of calling it. If it throws, the queue responds.
  using Handler = std::function<void(const HttpResponder&)>;

  /// A run delays the next one with its key until it ends, but at most for `max_sharing_delay`,
  /// so that the timeouts of a stalled node do not add up.
  explicit RequestQueue(std::size_t thread_count,
                        std::chrono::milliseconds max_sharing_delay = std::chrono::seconds{2});

  /// A request with an empty `key` shares no run.
  void submit_request(std::string key, Handler handler, HttpResponder responder);

 private:
  using SteadyTime = std::chrono::steady_clock::time_point;

  struct Job {
    std::string key;
    Handler handler;
    std::vector<HttpResponder> responders;
    SteadyTime start_time;
  };

  void run_jobs(const std::stop_token& stop_token);
  SteadyTime get_earliest_start_time(const Job& job) const;

  const std::chrono::milliseconds max_sharing_delay_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  /// Wakes the idle threads.
  std::uint64_t added_job_count_ = 0;
  std::list<Job> waiting_;
  std::list<Job> running_;
  std::vector<std::jthread> threads_;
};

}  // namespace fieldmesh::station
