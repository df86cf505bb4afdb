#include "core/mesh.h"

#include <utility>

namespace fieldmesh {

Mesh::Mesh(const Platform& platform, const Identity& identity, const MeshSettings& settings,
           MeshTables tables, RevocationLog& revocations, NetworkClient& client, Observer& observer)
    : environment_(platform, identity, settings, observer),
      revocations_(revocations),
      client_(client),
      links_(environment_, platform.radio),
      confirmer_(links_),
      handshake_(environment_, links_, reconciler_),
      key_manager_(environment_, platform.flash, revocations, links_, *this),
      order_stream_(environment_, links_, revocations),
      order_fetcher_(environment_, links_, revocations, order_stream_),
      reconciler_(environment_, links_, monitor_, key_manager_, order_fetcher_),
      monitor_(environment_, links_, handshake_, reconciler_),
      dissemination_(environment_, links_, key_manager_, order_stream_, order_fetcher_, reconciler_,
                     monitor_),
      advertiser_(environment_, links_, revocations, routes_),
      router_(environment_, links_, monitor_, revocations, routes_, advertiser_, suspicions_),
      beacon_receiver_(environment_, links_, handshake_, monitor_, router_, routes_),
      reverse_paths_(links_.neighbors, tables.reverse_paths),
      path_search_(environment_, links_, revocations),
      next_hops_(environment_, links_, routes_, reverse_paths_),
      forwarder_(environment_, links_, confirmer_, revocations, router_, reverse_paths_,
                 path_search_, next_hops_, client, route_checker_, tables.packets),
      receipt_relay_(environment_, links_, confirmer_, revocations, next_hops_, client,
                     tables.receipts),
      route_checker_(environment_, links_, revocations, routes_, suspicions_, router_,
                     reverse_paths_, forwarder_, tables.route_checks) {
  using enum TrafficClass;
  TransmitScheduler& scheduler = links_.scheduler;
  scheduler.add_source(dissemination_.wave, kKey);
  scheduler.add_source(dissemination_.flood, kKey);
  scheduler.add_source(order_stream_, kKey);
  scheduler.add_source(dissemination_.key_disseminator, kKey);
  scheduler.add_source(handshake_, kControl);
  scheduler.add_source(monitor_, kControl);
  scheduler.add_source(dissemination_.server, kControl);
  scheduler.add_source(order_fetcher_, kControl);
  scheduler.add_source(router_, kControl, Readiness::kReconciled);
  scheduler.add_source(advertiser_, kControl);
  scheduler.add_source(confirmer_, kData);
  scheduler.add_source(route_checker_, kData, Readiness::kReconciled);
  scheduler.add_source(path_search_, kData, Readiness::kReconciled);
  scheduler.add_source(receipt_relay_, kData, Readiness::kReconciled);
  scheduler.add_source(forwarder_, kData, Readiness::kReconciled);
  if (platform.update.flash == nullptr) return;
  scheduler.add_source(
      updater_.emplace(environment_, platform.update, links_, revocations, reconciler_), kData);
}

Instant Mesh::run_timers() {
  const Instant now = environment_.get_time();
  Instant deadline = dissemination_.run_timers(now);
  deadline = std::min(deadline, key_manager_.run_timers(now));
  if (std::exchange(may_have_new_key_, false)) retry_deferred_frames();
  if (now >= key_wait_ends_at_) end_key_wait();
  deadline = std::min(deadline, key_wait_ends_at_);
  const Route& home = routes_.get_routes()[0];
  monitor_.set_has_route(home.is_reachable(), home.is_withdrawn());
  deadline = std::min(deadline, monitor_.run_timers(now));
  dispatch_link_events();
  deadline = std::min(deadline, route_checker_.run_timers(now));
  deadline = std::min({deadline, reconciler_.run_timers(now), router_.run_timers(now),
                       reverse_paths_.run_timers(now)});
  if (updater_) deadline = std::min(deadline, updater_->run_timers(now));
  if (reconciler_.is_reconciled()) advertiser_.enable_adverts();
  deadline = std::min(deadline, start_transmission());
  return std::min(deadline, dissemination_.get_verification_time());
}

RevocationLog::Result Mesh::submit_order(ByteView order) {
  replica_tracker_.clear_replicas();
  const auto head = parse_order(order);
  has_submitted_final_key_ = head && head->final_key;
  // The token is the wave's only authority, so the wave need not wait for the signature check.
  if (head && head->token) {
    dissemination_.wave.start_wave(*head->token, WakeWave::Role::kSource);
    if (dissemination_.wave.has_pending_strobe()) start_transmission();
  }
  return dissemination_.submit_order(order);
}

Instant Mesh::start_transmission() {
  if (environment_.get_time() >= key_manager_.get_shutdown_time()) return kNever;
  return links_.scheduler.start_next_transmission(get_readiness());
}

Readiness Mesh::get_readiness() const {
  const bool can_send_data = links_.keys.has_key() && reconciler_.is_reconciled() &&
                             dissemination_.key_disseminator.has_offered_key();
  return can_send_data ? Readiness::kReconciled : Readiness::kBooted;
}

void Mesh::handle_transmit_result(const TransmitResult& result) {
  if (links_.transmitter.is_idle()) return;
  Neighbor* neighbor = links_.transmitter.complete_transmit(result);
  if (neighbor != nullptr) {
    monitor_.record_transmission(*neighbor, links_.transmitter.get_frame_type(), result);
    router_.update_link_cost(*neighbor);
  }
  links_.scheduler.get_active_source().handle_transmit_result(neighbor, result);
  dispatch_link_events();
}

void Mesh::dispatch_link_events() {
  while (const auto event = monitor_.take_event()) {
    const Neighbor& neighbor = links_.neighbors[event->index];
    switch (event->type) {
      case LinkEvent::Type::kStateChange:
        dispatch_link_change(*event);
        break;
      case LinkEvent::Type::kStall:
        router_.update_link_cost(neighbor);
        break;
      case LinkEvent::Type::kEviction:
        // The radio still acknowledges the neighbour's packets, and only a beacon stops them.
        if (environment_.get_time() - neighbor.used_at < kActivityTimeout)
          advertiser_.trigger_beacon(environment_.get_reply_timeout());
        break;
      case LinkEvent::Type::kSolicitation:
        advertiser_.send_probe_beacon();
        break;
    }
  }
}

void Mesh::dispatch_link_change(const LinkEvent& event) {
  if (!event.is_alive()) order_fetcher_.remove_source(event.index);
  reconciler_.handle_link_change(event);
  reverse_paths_.handle_link_change(event);
  router_.handle_link_change(event);
  forwarder_.handle_link_change(event);
  if (updater_) updater_->handle_link_change(event);
}

void Mesh::handle_state_change() {
  monitor_.handle_state_change();
  reconciler_.handle_state_change();
  dissemination_.handle_state_change();
  router_.handle_state_change();
  advertiser_.handle_state_change();
  reverse_paths_.handle_state_change();
  forwarder_.handle_state_change();
  route_checker_.handle_state_change();
  receipt_relay_.handle_state_change();
  replica_tracker_.handle_state_change();
  if (updater_) updater_->handle_state_change();
  client_.handle_state_change();
}

void Mesh::handle_key_adoption() {
  may_have_new_key_ = true;
  key_wait_budget_ = {};
  end_key_wait();
  if (key_manager_.has_final_key()) {
    // Every neighbour gets this key, but one that has it first never gets the drawn key.
    for (const NeighborIndex index : links_.neighbors.get_sessions())
      LinkCipher::release_unproven_key(links_.neighbors[index]);
  }
  monitor_.handle_key_adoption();
  dissemination_.handle_key_adoption();
  advertiser_.handle_key_adoption();
  client_.handle_key_adoption(key_manager_.is_awaiting_final_key());
}

bool Mesh::is_reachable(NodeId destination) const {
  if (get_readiness() != Readiness::kReconciled || revocations_.may_have_lost_id(destination))
    return false;
  if (!environment_.identity.is_pump()) return get_route_cost(destination) > 0;
  // A search finds the rest of a path whose first hop is gone, or was forgotten in a restart.
  return !revocations_.is_revoked(destination);
}

std::uint32_t Mesh::get_route_cost(NodeId pump) const {
  const Route* route = routes_.find_route(pump);
  return route != nullptr && route->is_reachable() ? route->cost / kUnitCost : 0;
}

BootTag Mesh::get_boot_tag(NodeId pump) const {
  const Route* route = routes_.find_route(pump);
  return route != nullptr ? route->boot_tag : BootTag{};
}

Duration Mesh::estimate_round_trip(NodeId pump) const {
  return get_route_cost(pump) *
             (kLossDelayPerHop + kRoundTripHopTimes * environment_.get_hop_time()) +
         kRoundTripChannelDelays * links_.scheduler.get_queueing_delay();
}

bool Mesh::send_segment(NodeId destination, ByteView segment, SegmentPriority priority) {
  const bool is_expedited = priority == SegmentPriority::kExpedited;
  if (!is_reachable(destination) || !forwarder_.get_queue().has_own_capacity(is_expedited))
    return false;
  PacketKind upward_kind = is_expedited ? PacketKind::kExpedited : PacketKind::kUpward;
  if (priority == SegmentPriority::kDiscardable) upward_kind = PacketKind::kDiscardable;
  forwarder_.send_packet(
      environment_.identity.is_pump() && !is_expedited ? PacketKind::kDownward : upward_kind,
      destination, segment, /*is_for_pump=*/get_route_cost(destination) > 0);
  return true;
}

StaticVector<NodeId, kRouteCapacity> Mesh::list_reachable_pumps() const {
  StaticVector<NodeId, kRouteCapacity> pump_ids;
  for (const Route& route : routes_.get_routes()) {
    if (route.is_reachable() && route.pump_id != environment_.own_id)
      pump_ids.push_back(route.pump_id);
  }
  return pump_ids;
}

bool Mesh::send_to_pump(NodeId pump, ByteView segment) {
  if (!is_reachable(pump) || !has_segment_capacity()) return false;
  const bool has_route = get_route_cost(pump) > 0;
  if (!has_route && reverse_paths_.find_path(pump) == nullptr) return false;
  forwarder_.send_packet(has_route ? PacketKind::kUpward : PacketKind::kDownward, pump, segment);
  return true;
}

bool Mesh::has_queued_segment(NodeId pump) const {
  return std::ranges::any_of(forwarder_.get_queue(), [pump](const QueuedPacket& queued) {
    return queued.packet.is_urgent && queued.packet.destination == pump &&
           queued.state != QueuedPacket::State::kUnconfirmed;
  });
}

bool Mesh::send_receipt(NodeId destination, const Receipt& receipt) {
  return is_reachable(destination) && receipt_relay_.send_receipt({destination, receipt});
}

MeshStatus Mesh::get_status() const {
  MeshStatus status{.state = revocations_.get_state(),
                    .is_key_final = key_manager_.has_final_key(),
                    .is_missing_orders = revocations_.is_missing_orders(),
                    .is_reconciled = reconciler_.is_reconciled(),
                    .key_suspect = key_manager_.get_key_suspect(),
                    .suspect_reports = route_checker_.get_reports(),
                    .queued_packet_count = forwarder_.get_queue().size(),
                    .drop_counts = environment_.get_drop_counts()};
  if (links_.keys.has_key()) status.key_commitment = links_.keys.get_adopted_key().commitment;
  for (const NeighborIndex index : links_.neighbors.get_sessions()) {
    if (links_.neighbors[index].is_alive()) ++status.neighbor_count;
  }
  for (const Route& route : routes_.get_routes()) {
    if (!route.is_reachable() || route.pump_id == environment_.own_id) continue;
    status.routes.push_back({route.pump_id, links_.neighbors[route.next_hop].id,
                             static_cast<float>(route.cost) / kUnitCost});
  }
  return status;
}

}  // namespace fieldmesh
