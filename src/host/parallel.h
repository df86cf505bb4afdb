#pragma once

#include <cstddef>
#include <functional>

namespace fieldmesh {

/// Calls `function` for each index in [0, count), on several threads if `count` is large. The calls
/// must be independent of each other. Rethrows an exception of `function`.
void run_in_parallel(std::size_t count, const std::function<void(std::size_t)>& function);

}  // namespace fieldmesh
