#include "host/parallel.h"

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

void run_in_parallel(std::size_t count, const std::function<void(std::size_t)>& function) {
  std::atomic<std::size_t> next_index = 0;
  const auto run_batches = [&] {
    for (std::size_t begin = 0; (begin = next_index.fetch_add(kBatchSize)) < count;) {
      const std::size_t end = std::min(begin + kBatchSize, count);
      for (std::size_t index = begin; index < end; ++index) function(index);
    }
  };
  const auto thread_count = std::min<std::size_t>(
      {count / kBatchSize, std::thread::hardware_concurrency(), kMaxThreadCount});
  std::vector<std::future<void>> workers;
  while (workers.size() + 1 < thread_count) {
    workers.push_back(std::async(std::launch::async, run_batches));
  }
  run_batches();
  for (std::future<void>& worker : workers) worker.get();
}

}  // namespace fieldmesh
