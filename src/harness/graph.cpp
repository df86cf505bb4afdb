#include "harness/graph.h"

namespace fieldmesh::harness {
namespace {

/// Gives each unlabelled node that `queue` reaches the label of its predecessor plus `increment`.
void propagate_labels(const Field& field, const LinkFilter& is_open, std::vector<NodeIndex> queue,
                      std::uint32_t increment, std::vector<std::uint32_t>& labels) {
  for (std::size_t head = 0; head < queue.size(); ++head) {
    const NodeIndex node = queue[head];
    for (const NodeIndex neighbor : field.get_neighbors(node)) {
      if (labels[neighbor] != kUnreached || !is_open(node, neighbor)) continue;
      labels[neighbor] = labels[node] + increment;
      queue.push_back(neighbor);
    }
  }
}

}  // namespace

std::vector<NodeIndex> label_components(const Field& field, const LinkFilter& is_open) {
  std::vector<NodeIndex> labels(field.get_node_count(), kUnreached);
  for (NodeIndex node = 0; node < field.get_node_count(); ++node) {
    if (labels[node] != kUnreached) continue;
    labels[node] = node;
    propagate_labels(field, is_open, {node}, 0, labels);
  }
  return labels;
}

std::vector<std::uint32_t> count_hops(const Field& field, const LinkFilter& is_open,
                                      std::vector<NodeIndex> sources) {
  std::vector<std::uint32_t> hop_counts(field.get_node_count(), kUnreached);
  for (const NodeIndex source : sources) hop_counts[source] = 0;
  propagate_labels(field, is_open, std::move(sources), 1, hop_counts);
  return hop_counts;
}

}  // namespace fieldmesh::harness
