#include "host/parallel.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <thread>
#include <vector>

namespace fieldmesh {
namespace {

constexpr std::size_t kBatchSize = 256;
constexpr std::size_t kMaxThreadCount = 8;

}  // namespace

std::size_t count_available_cores() {
  cpu_set_t cores;
  // The call fails on a host with more cores than cpu_set_t holds.
  if (sched_getaffinity(0, sizeof(cores), &cores) != 0) return std::thread::hardware_concurrency();
  return CPU_COUNT(&cores);
}

void run_in_parallel(std::size_t count, const std::function<void(std::size_t)>& function) {
  std::atomic<std::size_t> next_index = 0;
  const auto run_batches = [&] {
    for (std::size_t begin = 0; (begin = next_index.fetch_add(kBatchSize)) < count;) {
      const std::size_t end = std::min(begin + kBatchSize, count);
      for (std::size_t index = begin; index < end; ++index) function(index);
    }
  };
  const auto thread_count =
      std::min({count / kBatchSize, count_available_cores(), kMaxThreadCount});
  std::vector<std::future<void>> workers;
  while (workers.size() + 1 < thread_count) {
    workers.push_back(std::async(std::launch::async, run_batches));
  }
  run_batches();
  for (std::future<void>& worker : workers) worker.get();
}

}  // namespace fieldmesh
