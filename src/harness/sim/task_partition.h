#pragma once

#include <span>
#include <vector>

namespace fieldmesh::harness {

/// Divides tasks into `range_count` consecutive ranges whose highest sum of `costs` is minimal.
/// Returns the range_count + 1 boundaries. Ranges at the end may be empty.
std::vector<std::size_t> partition_tasks(std::span<const double> costs, std::size_t range_count);

/// Returns the highest sum of `costs` between two consecutive `boundaries`.
double find_max_range_cost(std::span<const double> costs, std::span<const std::size_t> boundaries);

}  // namespace fieldmesh::harness
