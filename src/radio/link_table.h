// The static part of the channel model: the signal level between any two nodes.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "radio/random.h"

namespace fieldmesh::radio {

/// An index into the positions that a LinkTable was built from.
using NodeIndex = std::uint32_t;

/// Weaker signals do not interfere.
inline constexpr float kInterferenceSnrDb = -6;
/// A receiver does not lock on to weaker frames.
inline constexpr float kLockSnrDb = 5;
/// Half of the frames are delivered at this SINR. It is also the carrier sense threshold.
inline constexpr float kUsableSnrDb = 8;

struct Position {
  double x_m = 0;
  double y_m = 0;

  bool operator==(const Position&) const = default;
};

constexpr double get_squared_distance(Position first, Position second) {
  const double delta_x = first.x_m - second.x_m;
  const double delta_y = first.y_m - second.y_m;
  return delta_x * delta_x + delta_y * delta_y;
}

struct Link {
  NodeIndex receiver;
  float snr_db;
};

float get_delivery_probability(float sinr_db);

/// Identifies an unordered pair of nodes.
constexpr std::uint64_t get_pair_key(NodeIndex first, NodeIndex second) {
  return std::uint64_t{std::min(first, second)} << 32U | std::max(first, second);
}

/// Signal levels are computed on demand from the seed, so a table is small and cheap to copy.
class LinkTable {
 public:
  /// Coordinates are finite and `range_m` is positive.
  LinkTable(std::vector<Position> positions, double range_m, std::uint64_t seed);

  /// Returns the table of `nodes` alone, in their order and with the same signal levels. A medium
  /// delivers signals only to the first `receiver_count` of them.
  LinkTable select_nodes(std::span<const NodeIndex> nodes,
                         std::size_t receiver_count = SIZE_MAX) const;

  std::size_t get_node_count() const { return positions_.size(); }
  std::size_t get_receiver_count() const { return receiver_count_; }
  const Position& get_position(NodeIndex node) const { return positions_[node]; }
  /// The node's index before any select_nodes(), which keys the random processes of its links.
  NodeIndex get_original_index(NodeIndex node) const { return original_indices_[node]; }
  double get_range_m() const { return range_m_; }

  float get_snr_db(NodeIndex sender, NodeIndex receiver) const;
  /// True if the signal level alone delivers at least half of the frames in both directions.
  bool is_usable(NodeIndex first, NodeIndex second) const;

  /// Returns the links from `sender` of at least `min_snr_db`, in ascending order of receiver.
  std::vector<Link> find_links(NodeIndex sender, float min_snr_db) const;
  /// Returns the nodes that have a usable link with `node`, in ascending order.
  std::vector<NodeIndex> find_usable_neighbors(NodeIndex node) const;
  /// Returns the other nodes that are close enough to `node` for a link of `min_snr_db`.
  std::vector<NodeIndex> find_candidates(NodeIndex node, float min_snr_db) const;
  /// Returns the distance beyond which no link reaches `min_snr_db`.
  double get_max_distance_m(float min_snr_db) const;

  /// The node keeps its shadowing terms.
  void move_node(NodeIndex node, Position position);

 private:
  using Cell = std::pair<double, double>;  // Row and column, both integral.

  Cell get_cell(Position position) const;

  std::vector<Position> positions_;
  std::vector<NodeIndex> original_indices_;
  std::size_t receiver_count_ = positions_.size();
  double range_m_;
  Random shadowing_;
  std::map<Cell, std::vector<NodeIndex>> cells_;
};

}  // namespace fieldmesh::radio
