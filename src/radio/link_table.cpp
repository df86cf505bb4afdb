#include "radio/link_table.h"

#include <cmath>
#include <numbers>

namespace fieldmesh::radio {
namespace {

constexpr float kPathLossDbPerDecade = 35;
constexpr double kMinDistanceM = 5;
constexpr float kPairSigmaDb = 3;
constexpr float kDirectionSigmaDb = 1;
constexpr float kDeliverySlopeDb = 0.75F;
/// Bounds the search radius. It is 5.06 standard deviations: 2 links in 10 million exceed it.
constexpr float kMaxShadowingDb = 16;
constexpr double kCellSizeInRanges = 2;

/// Box-Muller transform. The results for `phase` 0 and pi / 2 of one state are independent.
float draw_normal(Random& random, float phase) {
  const float radius = std::sqrt(-2 * std::log(random.draw_fraction()));
  return radius * std::cos(2 * std::numbers::pi_v<float> * random.draw_fraction() - phase);
}

}  // namespace

float get_delivery_probability(float sinr_db) {
  return 1 / (1 + std::exp((kUsableSnrDb - sinr_db) / kDeliverySlopeDb));
}

LinkTable::LinkTable(std::vector<Position> positions, double range_m, std::uint64_t seed)
    : positions_(std::move(positions)), range_m_(range_m), shadowing_(seed) {
  for (NodeIndex node = 0; node < positions_.size(); ++node) {
    cells_[get_cell(positions_[node])].push_back(node);
    original_indices_.push_back(node);
  }
}

LinkTable LinkTable::select_nodes(std::span<const NodeIndex> nodes,
                                  std::size_t receiver_count) const {
  std::vector<Position> positions;
  for (const NodeIndex node : nodes) positions.push_back(positions_[node]);
  LinkTable table(std::move(positions), range_m_, 0);
  table.shadowing_ = shadowing_;
  table.receiver_count_ = std::min(receiver_count, nodes.size());
  for (NodeIndex& index : table.original_indices_) index = original_indices_[nodes[index]];
  return table;
}

float LinkTable::get_snr_db(NodeIndex sender, NodeIndex receiver) const {
  const NodeIndex sender_key = original_indices_[sender];
  const NodeIndex receiver_key = original_indices_[receiver];
  Random random = shadowing_.derive_stream(get_pair_key(sender_key, receiver_key));
  const float pair_db = kPairSigmaDb * draw_normal(random, 0);
  const float direction_db =
      kDirectionSigmaDb *
      draw_normal(random, sender_key < receiver_key ? 0 : std::numbers::pi_v<float> / 2);
  const double squared_distance =
      std::max(get_squared_distance(positions_[sender], positions_[receiver]),
               kMinDistanceM * kMinDistanceM);
  const auto squared_ratio = static_cast<float>(range_m_ * range_m_ / squared_distance);
  const float decades = std::log(squared_ratio) / (2 * std::numbers::ln10_v<float>);
  return kUsableSnrDb + kPathLossDbPerDecade * decades +
         std::min(pair_db + direction_db, kMaxShadowingDb);
}

bool LinkTable::is_usable(NodeIndex first, NodeIndex second) const {
  return get_snr_db(first, second) >= kUsableSnrDb && get_snr_db(second, first) >= kUsableSnrDb;
}

std::vector<Link> LinkTable::find_links(NodeIndex sender, float min_snr_db) const {
  std::vector<Link> links;
  for (const NodeIndex receiver : find_candidates(sender, min_snr_db)) {
    const float snr_db = get_snr_db(sender, receiver);
    if (snr_db >= min_snr_db) links.push_back({receiver, snr_db});
  }
  std::ranges::sort(links, {}, &Link::receiver);
  return links;
}

std::vector<NodeIndex> LinkTable::find_usable_neighbors(NodeIndex node) const {
  std::vector<NodeIndex> neighbors;
  for (const NodeIndex other : find_candidates(node, kUsableSnrDb)) {
    if (is_usable(node, other)) neighbors.push_back(other);
  }
  std::ranges::sort(neighbors);
  return neighbors;
}

std::vector<NodeIndex> LinkTable::find_candidates(NodeIndex node, float min_snr_db) const {
  const double radius_m = get_max_distance_m(min_snr_db);
  const Position center = positions_[node];
  const Cell first = get_cell({center.x_m - radius_m, center.y_m - radius_m});
  const Cell last = get_cell({center.x_m + radius_m, center.y_m + radius_m});
  std::vector<NodeIndex> candidates;
  auto cell = cells_.lower_bound(first);
  while (cell != cells_.end() && cell->first <= last) {
    const auto [row, column] = cell->first;
    if (column < first.second) {
      cell = cells_.lower_bound({row, first.second});
    } else if (column > last.second) {
      cell = cells_.upper_bound({row, INFINITY});
    } else {
      for (const NodeIndex other : cell->second) {
        if (other != node &&
            get_squared_distance(center, positions_[other]) <= radius_m * radius_m) {
          candidates.push_back(other);
        }
      }
      ++cell;
    }
  }
  return candidates;
}

double LinkTable::get_max_distance_m(float min_snr_db) const {
  return range_m_ *
         std::pow(10.0, (kUsableSnrDb + kMaxShadowingDb - min_snr_db) / kPathLossDbPerDecade);
}

void LinkTable::move_node(NodeIndex node, Position position) {
  std::erase(cells_[get_cell(positions_[node])], node);
  positions_[node] = position;
  cells_[get_cell(position)].push_back(node);
}

LinkTable::Cell LinkTable::get_cell(Position position) const {
  const double cell_size_m = kCellSizeInRanges * range_m_;
  return {std::floor(position.y_m / cell_size_m), std::floor(position.x_m / cell_size_m)};
}

}  // namespace fieldmesh::radio
