// Breadth-first searches over the nodes of a field.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "harness/field.h"

namespace fieldmesh::harness {

inline constexpr std::uint32_t kUnreached = UINT32_MAX;

/// Selects among the field's usable links. It must be symmetric.
using LinkFilter = std::function<bool(NodeIndex, NodeIndex)>;

/// Labels each node with the lowest index in its connected component.
std::vector<NodeIndex> label_components(const Field& field, const LinkFilter& is_open);

/// Returns each node's distance from the nearest of `sources`, or kUnreached.
std::vector<std::uint32_t> count_hops(const Field& field, const LinkFilter& is_open,
                                      std::vector<NodeIndex> sources);

}  // namespace fieldmesh::harness
