#pragma once

#include <set>
#include <span>
#include <vector>

#include "radio/power_cache.h"

namespace fieldmesh::radio {

struct PowerLink {
  NodeIndex receiver;
  float power;
};

/// The links of a LinkTable that no partition or block currently cuts.
class Topology {
 public:
  explicit Topology(LinkTable table);
  Topology(const Topology&) = delete;
  Topology& operator=(const Topology&) = delete;

  const LinkTable& get_link_table() const { return table_; }
  /// The links of kLockSnrDb or more, strongest first.
  std::span<const PowerLink> get_links(NodeIndex sender) const { return links_[sender]; }
  /// Returns 0 for a link that is cut or weaker than kInterferenceSnrDb.
  float find_power(NodeIndex sender, NodeIndex receiver) {
    const float power = powers_.find_power(sender, receiver);
    return power == 0 || is_cut(sender, receiver) ? 0 : power;
  }
  const PowerCache::SenderFilter& get_sender_filter(NodeIndex receiver) const {
    return powers_.get_filter(receiver);
  }
  bool is_cut(NodeIndex sender, NodeIndex receiver) const;
  /// Loads what get_links() and find_power() read first into the cache.
  void prefetch_node(NodeIndex node) const {
    prefetch_object(table_.get_position(node));
    prefetch_object(links_[node]);
    powers_.prefetch_receiver(node);
  }

  void add_partition(std::span<const NodeIndex> nodes);
  void heal_partitions();
  void set_link_blocked(NodeIndex sender, NodeIndex receiver, bool is_blocked);
  void move_node(NodeIndex node, Position position);

 private:
  void rebuild_links(NodeIndex sender);

  LinkTable table_;
  PowerCache powers_{table_};
  std::vector<std::vector<PowerLink>> links_;
  /// Two nodes have the same value if they are on the same side of every partition.
  std::vector<std::uint32_t> sides_;
  bool is_partitioned_ = false;
  std::set<std::pair<NodeIndex, NodeIndex>> blocked_links_;
  /// The senders whose list omits a link because of a partition or block.
  std::set<NodeIndex> cut_senders_;
};

}  // namespace fieldmesh::radio
