#include "core/routing/path_updater.h"

#include <utility>

namespace fieldmesh {

void PathUpdater::learn_paths(const Packet& upward_packet, const Neighbor& sender) {
  reverse_paths_.learn_path(upward_packet.origin, sender.index);
  if (upward_packet.kind != PacketKind::kPathUpdate) return;

  // Only a node of lower rank than the lost relay can have paths through it. Any other node may be
  // part of the listed paths itself, and would form a loop by replacing its entries.
  Reader reader(upward_packet.body);
  const Cost lost_rank = reader.read_u16();
  const Route* route = routes_.find_route(upward_packet.destination);
  const bool is_upstream = route != nullptr && route->distance.get_rank() < lost_rank;
  for (NodeId id = reader.read_node_id(); id != kNoNode; id = reader.read_node_id()) {
    const auto existing = reverse_paths_.find_path(id);
    if (is_upstream || !existing || !neighbors_[*existing].is_alive()) {
      reverse_paths_.learn_path(id, sender.index);
    }
  }
}

void PathUpdater::handle_link_change(const Neighbor& neighbor) {
  const NodeId previous_id = std::exchange(neighbor_ids_[neighbor.index], neighbor.id);
  if (previous_id != neighbor.id && previous_id != kNoNode) {
    reverse_paths_.remove_paths(neighbor.index);
  }
  if (neighbor.is_alive() || environment_.get_time() - neighbor.used_at > kActivityTimeout) return;
  for (const Route& route : routes_.get_routes()) {
    if (route.is_reachable() && route.cost > 0 &&
        routes_.find_feasible(route, route.distance).contains(neighbor.index) &&
        environment_.get_time() < route.active_until) {
      pump_id_ = route.pump_id;
      lost_rank_ = routes_.get_advertised_distance(route, neighbor.index).get_rank();
      next_entry_index_ = 0;
      return;
    }
  }
}

std::optional<Packet> PathUpdater::build_next_update() {
  const Route* route = routes_.find_route(pump_id_);
  if (route == nullptr || !route->is_reachable()) return std::nullopt;
  Packet update{
      .kind = PacketKind::kPathUpdate, .origin = environment_.own_id, .destination = pump_id_};
  Writer writer(update.body);
  writer.write_u16(lost_rank_);
  const auto entries = reverse_paths_.get_entries();
  for (; next_entry_index_ < entries.size() && writer.get_remaining_size() >= 3;
       ++next_entry_index_) {
    const ReversePaths::Entry entry = entries[next_entry_index_];
    // A stale entry would replace the working path at the relays upstream.
    if (entry.is_recent() && neighbors_[entry.neighbor].is_alive()) writer.write_u24(entry.id);
  }
  if (next_entry_index_ == entries.size()) pump_id_ = kNoNode;
  return update;
}

}  // namespace fieldmesh
