#pragma once

#include <set>
#include <span>
#include <vector>

#include "radio/power_table.h"

namespace fieldmesh::radio {

/// Converts to a multiple of the noise power.
float to_power(float snr_db);
float to_snr_db(float power);

struct PowerLink {
  NodeIndex receiver;
  float power;
};

/// The links of a LinkTable that no partition or block currently cuts.
class Topology {
 public:
  explicit Topology(LinkTable table);

  const LinkTable& get_link_table() const { return table_; }
  /// The links of kLockSnrDb or more, strongest first.
  std::span<const PowerLink> get_links(NodeIndex sender) const { return links_[sender]; }
  /// Returns 0 for a link that is cut or weaker than kInterferenceSnrDb.
  float find_power(NodeIndex sender, NodeIndex receiver) const {
    const float power = powers_[receiver].find_power(sender);
    return power == 0 || is_cut(sender, receiver) ? 0 : power;
  }
  bool is_cut(NodeIndex sender, NodeIndex receiver) const;
  /// Loads what get_links() and find_power() read first into the cache.
  void prefetch_node(NodeIndex node) const;

  void add_partition(std::span<const NodeIndex> nodes);
  void heal_partitions();
  void set_link_blocked(NodeIndex sender, NodeIndex receiver, bool is_blocked);
  void move_node(NodeIndex node, Position position);

 private:
  void rebuild_links(NodeIndex sender);
  void rebuild_powers(NodeIndex receiver);

  LinkTable table_;
  std::vector<std::vector<PowerLink>> links_;
  std::vector<PowerTable> powers_;  // By receiver, with the links that are cut.
  /// Two nodes have the same value if they are on the same side of every partition.
  std::vector<std::uint32_t> sides_;
  bool is_partitioned_ = false;
  std::set<std::pair<NodeIndex, NodeIndex>> blocked_links_;
  /// The senders whose list omits a link because of a partition or block.
  std::set<NodeIndex> cut_senders_;
};

}  // namespace fieldmesh::radio
