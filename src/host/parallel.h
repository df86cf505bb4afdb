#pragma once

#include <cstddef>
#include <functional>

namespace fieldmesh {

/// Returns the number of cores in this thread's affinity mask.
std::size_t count_available_cores();

/// Calls `function` for each index in [0, count), on several threads if `count` is large. The calls
/// must be independent of each other. Rethrows an exception of `function`.
void run_in_parallel(std::size_t count, const std::function<void(std::size_t)>& function);

}  // namespace fieldmesh
