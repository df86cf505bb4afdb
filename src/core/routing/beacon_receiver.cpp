#include "core/routing/beacon_receiver.h"

namespace fieldmesh {
namespace {

/// An insider can forge a neighbour's beacons. A larger jump needs a status to confirm it.
constexpr std::uint32_t kMaxCounterJump = 256;
/// Neighbour filters have false positives, so one beacon in this many overrides them.
constexpr std::size_t kFilterOverrideOdds = 32;
/// Random links of this number per node connect a crowd.
constexpr std::size_t kMinCrowdLinkCount = 3;
/// Divided by the squared crowd level, the probability of answering a beacon: 4 of 120 nodes do.
constexpr unsigned kResponseWeight = 200;

}  // namespace

void BeaconReceiver::handle_beacon(const Frame& frame, const ReceivedFrame& received) {
  const auto beacon = parse_beacon(frame);
  if (!beacon) return environment_.count_drop(DropReason::kMalformed);
  if (links_.keys.has_key() && compare_epoch(*beacon) > 0) later_epoch_at_ = received.received_at;
  // The previous state's keys do not count, because the thief holds them.
  const bool is_authentic = std::ranges::any_of(links_.keys.current, [&](const EpochKey& key) {
    return verify_beacon(environment_.crypto, key, frame);
  });
  environment_.crowd.record_node(frame.header.source, received.received_at);
  environment_.crowd.record_reported_level(beacon->crowd_level, received.snr_db,
                                           received.received_at);
  Neighbor* sender = links_.neighbors.find_session(frame.header.source);
  prober_.record_beacon(frame.header.source, beacon->epoch, received,
                        find_need(sender, *beacon, is_authentic));
  if (!is_authentic && compare_epoch(*beacon) < 0) {
    prober_.record_outdated_beacon(frame.header.source, received);
  }
  const bool is_same_boot = sender == nullptr || beacon->boot_id == sender->session.boot_id;
  // In a crowd, a sender that is behind hears enough newer beacons to catch up by itself.
  if (!is_authentic && is_same_boot && environment_.crowd.is_crowded() &&
      beacon->crowd_level >= CrowdMeter::kCrowdLevel && compare_epoch(*beacon) < 0) {
    return;
  }
  if (sender == nullptr) {
    monitor_.handle_epoch_hint(beacon->epoch);
    return consider_link(frame.header.source, *beacon, is_authentic, received);
  }

  const bool is_fresh =
      is_same_boot && beacon->counter - sender->session.beacon_counter - 1 < kMaxCounterJump;
  if (is_fresh && is_authentic) {
    links_.cipher.record_proven_key(*sender, frame.header.key_id);
    return accept_beacon(*sender, *beacon, received);
  }
  // Calls to a neighbour with another key would otherwise get longer as its phase gets older.
  if (!sender->sampled_at ||
      (is_fresh && compare_epoch(*beacon) != 0 &&
       received.received_at - *sender->sampled_at > kBeaconInterval * 3 / 2)) {
    sender->sampled_at = received.received_at;
  }

  environment_.count_drop(is_authentic ? DropReason::kReplay : DropReason::kUnknownKey);
  const bool shows_restart = is_authentic && !is_same_boot;
  // Until the new handshake, the adverts from before a restart could close a loop.
  if (shows_restart && sender->is_alive() &&
      received.received_at - sender->heard_at > 2 * kBeaconInterval) {
    links_.neighbors.set_state(*sender, LinkState::kSilent);
  }
  const bool is_news = shows_restart || compare_epoch(*beacon) > 0;
  if (!is_news && !monitor_.admit_replayable_hint(*sender)) return;
  if (!is_same_boot) {
    handshake_.request_session(sender->id, received.snr_db, LinkDemand::kUseful,
                               received.received_at);
  }
  monitor_.handle_hint(*sender);
}

std::optional<LinkProber::Need> BeaconReceiver::find_need(const Neighbor* sender,
                                                          const Beacon& beacon,
                                                          bool is_authentic) const {
  if (!is_authentic) {
    // An equal epoch may be that of another state, but is more often forged.
    const bool is_plausible = sender != nullptr ? sender->quality.get_failure_count() > 0
                                                : links_.neighbors.count_working() == 0;
    const std::partial_ordering order = compare_epoch(beacon);
    if (order > 0 || (order == 0 && is_plausible)) return LinkProber::Need::kKey;
    return std::nullopt;
  }
  const Route& home = routes_.get_routes()[0];
  const auto* advert = std::ranges::find(beacon.adverts, home.pump_id, &RouteAdvert::pump_id);
  if (home.is_reachable() || advert == beacon.adverts.end() || advert->cost == kInfiniteCost ||
      (sender != nullptr && sender->is_alive())) {
    return std::nullopt;
  }
  return LinkProber::Need::kRoute;
}

void BeaconReceiver::consider_link(NodeId id, const Beacon& beacon, bool is_authentic,
                                   const ReceivedFrame& received) {
  LinkDemand demand = LinkDemand::kOptional;
  const std::size_t session_count = links_.neighbors.get_sessions().size();
  if (!is_authentic || router_.is_improved_by(beacon.adverts, received.snr_db) ||
      needs_own_route(id, beacon)) {
    // In a crowd, a common neighbour will bring the key or route without an eviction.
    const bool is_crowded =
        std::max<std::size_t>(session_count, beacon.session_count) >= kOptionalSessionCount;
    const bool has_other_path = received.received_at < Instant{kWeakLinkDelay} ||
                                links_.neighbors.find_matching(beacon.live_neighbors).size() >= 2;
    if (!is_crowded || !has_other_path || environment_.draw_index(kFilterOverrideOdds) == 0) {
      demand = LinkDemand::kRequired;
    }
  }
  const bool has_enough_links =
      session_count >= kSufficientSessionCount || beacon.session_count >= kOptionalSessionCount;
  if (demand == LinkDemand::kOptional && has_enough_links) return;
  if (!is_selected_responder(beacon, demand, received.snr_db)) return;
  handshake_.request_session(id, received.snr_db, demand, received.received_at);
}

bool BeaconReceiver::needs_own_route(NodeId id, const Beacon& beacon) const {
  // A one-way link would otherwise cost hellos for as long as its sender has no route.
  const Neighbor* sender = links_.neighbors.find_neighbor(id);
  if (sender != nullptr && !sender->quality.is_probe_due(environment_.get_time())) return false;
  const Route& home = routes_.get_routes()[0];
  const auto* advert = std::ranges::find(beacon.adverts, home.pump_id, &RouteAdvert::pump_id);
  return home.is_reachable() && advert != beacon.adverts.end() && advert->cost == kInfiniteCost &&
         beacon.live_neighbors.estimate_size() < kSparseSessionCount;
}

bool BeaconReceiver::is_selected_responder(const Beacon& beacon, LinkDemand demand,
                                           std::int8_t snr_db) {
  const CrowdMeter& crowd = environment_.crowd;
  const std::size_t min_link_count =
      environment_.identity.is_pump() ? kSufficientSessionCount : kMinCrowdLinkCount;
  if (!crowd.is_crowded() || links_.neighbors.count_working() < min_link_count) return true;
  if (demand == LinkDemand::kOptional && !router_.is_shortened_by(beacon.adverts, snr_db)) {
    return false;
  }
  // A sender that hears few nodes is heard by few, each of which may be its only link.
  const unsigned level = std::min(crowd.get_level(), beacon.crowd_level);
  return environment_.draw_index(level * level + 1) <
         (compare_epoch(beacon) > 0 ? 4 * kResponseWeight : kResponseWeight);
}

std::partial_ordering BeaconReceiver::compare_epoch(const Beacon& beacon) const {
  if (!links_.keys.has_key()) return std::partial_ordering::unordered;
  return beacon.epoch <=> links_.keys.get_adopted_key().epoch;
}

void BeaconReceiver::accept_beacon(Neighbor& sender, const Beacon& beacon,
                                   const ReceivedFrame& received) {
  sender.session.beacon_counter = beacon.counter;
  sender.load = beacon.load;
  sender.live_neighbors = beacon.live_neighbors;
  DutyCycle::record_phase(sender, received.received_at);
  if (!sender.is_alive()) {
    // The link may work in one direction only, so it takes a status exchange to restore it.
    if (router_.is_improved_by(beacon.adverts, received.snr_db) ||
        (sender.quality.is_probe_due(received.received_at) &&
         !environment_.channel.is_congested())) {
      monitor_.handle_hint(sender);
    }
    return;
  }
  if (!sender.live_neighbors.contains(environment_.own_id)) {
    // It has lost this link, and its radio may acknowledge packets that it cannot open.
    links_.neighbors.set_state(sender, LinkState::kMismatched);
    return monitor_.handle_hint(sender);
  }

  if (sender.state == LinkState::kMismatched) monitor_.handle_hint(sender);  // It has caught up.
  if (sender.quality.is_suspect() && !environment_.channel.is_congested()) {
    monitor_.handle_hint(sender);
  }
  sender.heard_at = environment_.get_time();
  sender.quality.record_reception();
  environment_.observer.on_frame_accepted(sender.id, links_.keys.get_adopted_key().epoch);
  const Route& home = routes_.get_routes()[0];
  const bool had_route = home.is_reachable();
  router_.handle_adverts(sender, beacon.adverts);
  // Any holder of the epoch key can forge a retraction, with a counter that hides later beacons.
  if (had_route && !home.is_reachable()) router_.verify_retraction(sender);
}

}  // namespace fieldmesh
