#include "harness/sim/task_partition.h"

#include <algorithm>
#include <numeric>

namespace fieldmesh::harness {
namespace {

constexpr int kBisectionCount = 16;

/// Extends each range while its cost is at most `max_cost`. Tasks may remain after the last one.
std::vector<std::size_t> fill_ranges(std::span<const double> costs, std::size_t range_count,
                                     double max_cost) {
  std::vector<std::size_t> boundaries{0};
  for (std::size_t end = 0; boundaries.size() <= range_count; boundaries.push_back(end)) {
    for (double sum = 0; end < costs.size() && sum + costs[end] <= max_cost; ++end)
      sum += costs[end];
  }
  return boundaries;
}

}  // namespace

std::vector<std::size_t> partition_tasks(std::span<const double> costs, std::size_t range_count) {
  double too_low = 0;
  double sufficient = std::accumulate(costs.begin(), costs.end(), 0.0);
  for (int count = 0; count < kBisectionCount; ++count) {
    const double middle = std::midpoint(too_low, sufficient);
    (fill_ranges(costs, range_count, middle).back() == costs.size() ? sufficient : too_low) =
        middle;
  }
  return fill_ranges(costs, range_count, sufficient);
}

double find_max_range_cost(std::span<const double> costs, std::span<const std::size_t> boundaries) {
  double max_cost = 0;
  for (std::size_t index = 1; index < boundaries.size(); ++index) {
    const auto range = costs.first(boundaries[index]).subspan(boundaries[index - 1]);
    max_cost = std::max(max_cost, std::accumulate(range.begin(), range.end(), 0.0));
  }
  return max_cost;
}

}  // namespace fieldmesh::harness
