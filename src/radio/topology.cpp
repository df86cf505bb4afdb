#include "radio/topology.h"

#include <map>

#include "host/parallel.h"

namespace fieldmesh::radio {

Topology::Topology(LinkTable table)
    : table_(std::move(table)), links_(table_.get_node_count()), sides_(table_.get_node_count()) {
  // No link is cut yet, so each call writes only its sender's list.
  run_in_parallel(links_.size(), [this](NodeIndex sender) { rebuild_links(sender); });
}

bool Topology::is_cut(NodeIndex sender, NodeIndex receiver) const {
  return (is_partitioned_ && sides_[sender] != sides_[receiver]) ||
         blocked_links_.contains({sender, receiver});
}

void Topology::add_partition(std::span<const NodeIndex> nodes) {
  is_partitioned_ = true;
  std::vector<bool> is_selected(sides_.size());
  for (const NodeIndex node : nodes) is_selected[node] = true;
  std::map<std::pair<std::uint32_t, bool>, std::uint32_t> new_sides;
  for (NodeIndex node = 0; node < sides_.size(); ++node) {
    const auto unused_side = static_cast<std::uint32_t>(new_sides.size());
    sides_[node] =
        new_sides.try_emplace({sides_[node], is_selected[node]}, unused_side).first->second;
  }
  for (NodeIndex sender = 0; sender < links_.size(); ++sender) {
    const auto is_link_cut = [&](const PowerLink& link) { return is_cut(sender, link.receiver); };
    if (std::erase_if(links_[sender], is_link_cut) > 0) cut_senders_.insert(sender);
  }
}

void Topology::heal_partitions() {
  is_partitioned_ = false;
  std::ranges::fill(sides_, 0);
  for (const NodeIndex sender : std::exchange(cut_senders_, {})) rebuild_links(sender);
}

void Topology::set_link_blocked(NodeIndex sender, NodeIndex receiver, bool is_blocked) {
  if (is_blocked) {
    blocked_links_.emplace(sender, receiver);
  } else {
    blocked_links_.erase({sender, receiver});
  }
  rebuild_links(sender);
}

void Topology::move_node(NodeIndex node, Position position) {
  const std::vector<NodeIndex> old_senders = table_.find_candidates(node, kLockSnrDb);
  table_.move_node(node, position);
  powers_.handle_move(node);
  for (const NodeIndex sender : old_senders) rebuild_links(sender);
  for (const NodeIndex sender : table_.find_candidates(node, kLockSnrDb)) {
    rebuild_links(sender);
  }
  rebuild_links(node);
}

void Topology::rebuild_links(NodeIndex sender) {
  std::vector<PowerLink>& links = links_[sender];
  links.clear();
  for (const Link& link : table_.find_links(sender, kLockSnrDb)) {
    if (link.receiver >= table_.get_receiver_count()) break;
    if (is_cut(sender, link.receiver)) {
      cut_senders_.insert(sender);
    } else {
      links.push_back({link.receiver, to_power(link.snr_db)});
    }
  }
  links.shrink_to_fit();
  std::ranges::stable_sort(links, std::greater<>(), &PowerLink::power);
}

}  // namespace fieldmesh::radio
