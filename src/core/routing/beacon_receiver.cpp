#include "core/routing/beacon_receiver.h"

namespace fieldmesh {
namespace {

/// An insider can forge a neighbour's beacons. A larger jump needs a status to confirm it.
constexpr std::uint32_t kMaxCounterJump = 256;
/// Neighbour filters have false positives, so one beacon in this many overrides them.
constexpr std::size_t kFilterOverrideOdds = 32;
/// Random links of this number per node connect a dense layout.
constexpr std::size_t kMinDenseLinkCount = 3;

bool is_fresh_beacon(const Neighbor& sender, const Beacon& beacon) {
  return beacon.boot_id == sender.session.boot_id &&
         beacon.counter - sender.session.beacon_counter - 1 < kMaxCounterJump;
}

}  // namespace

void BeaconReceiver::handle_beacon(const Frame& frame, const ReceivedFrame& received) {
  const auto beacon = parse_beacon(frame);
  if (!beacon) return environment_.count_drop(DropReason::kMalformed);
  // The previous state's keys do not count, because the thief holds them.
  const bool is_authentic = std::ranges::any_of(links_.keys.current, [&](const EpochKey& key) {
    return verify_beacon(environment_.crypto, key, frame);
  });
  record_exclusion(*beacon, is_authentic, received.received_at);
  links_.scheduler.record_beacon(frame.header.source, beacon->density, is_authentic, received);
  Neighbor* sender = links_.neighbors.find_session(frame.header.source);
  if (beacon->is_route_refresh) {
    if (sender == nullptr) return;
    if (is_authentic && is_fresh_beacon(*sender, *beacon))
      links_.cipher.record_proven_key(*sender, frame.header.key_id);
    handle_route_refresh(*sender, *beacon, is_authentic);
    return;
  }
  report_candidate({frame.header.source, received.snr_db, received.received_at}, sender, *beacon,
                   is_authentic);
  const bool is_same_boot = sender == nullptr || beacon->boot_id == sender->session.boot_id;
  // In a dense layout, a sender that is behind hears enough newer beacons to catch up by itself.
  if (!is_authentic && is_same_boot && links_.scheduler.is_dense() &&
      beacon->density >= DensityMeter::kDenseLevel && compare_epoch(*beacon) < 0) {
    return;
  }
  if (sender == nullptr) {
    monitor_.report_epoch(beacon->epoch);
    return consider_link(frame.header.source, *beacon, is_authentic, received);
  }

  const bool is_fresh = is_fresh_beacon(*sender, *beacon);
  if (is_fresh && is_authentic) {
    links_.cipher.record_proven_key(*sender, frame.header.key_id);
    links_.duty_cycle.record_phase(*sender, received.received_at);
    return accept_beacon(*sender, *beacon);
  }
  // Calls to a neighbour with another key would otherwise get longer as its phase gets older.
  if (!sender->sampled_at ||
      (is_fresh && compare_epoch(*beacon) != 0 &&
       received.received_at - *sender->sampled_at > kSteadyStateBeaconInterval * 3 / 2)) {
    sender->sampled_at = received.received_at;
  }

  // A forged beacon may have taken the counter of this one.
  if (is_authentic && is_same_boot && beacon->counter == sender->session.beacon_counter)
    router_.detect_false_rank(*sender, beacon->adverts);
  environment_.count_drop(is_authentic ? DropReason::kReplay : DropReason::kUnknownKey);
  const bool shows_restart = is_authentic && !is_same_boot;
  const bool has_newer_state = compare_epoch(*beacon) > 0;
  if (!is_same_boot && (is_authentic || has_newer_state || !sender->is_alive())) {
    handshake_.request_session(sender->id, received.snr_db, LinkDemand::kUseful,
                               received.received_at);
  }
  if (shows_restart) return monitor_.report_evidence(*sender, Evidence::kRestart);
  // After a long partition the counter is too far ahead, and other hints wait for up to 10 minutes.
  const bool shows_route = is_authentic && beacon->counter > sender->session.beacon_counter &&
                           is_lost_link_useful(*sender, *beacon);
  monitor_.report_evidence(
      *sender, has_newer_state || shows_route ? Evidence::kNewerState : Evidence::kInconsistency);
}

void BeaconReceiver::record_exclusion(const Beacon& beacon, bool is_authentic, Instant now) {
  const Route& home = routes_.get_routes()[0];
  const auto* advert = std::ranges::find(beacon.adverts, home.pump_id, &RouteAdvert::pump_id);
  if (home.is_reachable()) unlinked_since_.reset();
  if (compare_epoch(beacon) > 0) {
    later_epoch_at_ = now;
  } else if (!is_authentic && !home.is_reachable() && advert != beacon.adverts.end() &&
             advert->cost != kInfiniteCost) {
    if (!unlinked_since_) unlinked_since_ = now;
    if (now - *unlinked_since_ >= kExclusionTimeout) later_epoch_at_ = now;
  }
}

bool BeaconReceiver::is_lost_link_useful(const Neighbor& sender, const Beacon& beacon) const {
  return !sender.is_alive() && router_.is_improved_by(beacon.adverts, sender.quality.get_signal());
}

void BeaconReceiver::handle_route_refresh(Neighbor& sender, const Beacon& beacon,
                                          bool is_authentic) {
  if (is_authentic && is_fresh_beacon(sender, beacon)) return accept_beacon(sender, beacon);
  if (compare_epoch(beacon) > 0) monitor_.report_evidence(sender, Evidence::kNewerState);
}

void BeaconReceiver::report_candidate(const Candidate& candidate, const Neighbor* sender,
                                      const Beacon& beacon, bool is_authentic) {
  const std::partial_ordering order = compare_epoch(beacon);
  if (is_authentic) {
    const Route& home = routes_.get_routes()[0];
    const auto* advert = std::ranges::find(beacon.adverts, home.pump_id, &RouteAdvert::pump_id);
    if (!home.is_reachable() && advert != beacon.adverts.end() && advert->cost != kInfiniteCost &&
        !home.is_advert_obsolete(*advert, environment_.get_time()) &&
        (sender == nullptr || !sender->is_alive())) {
      return monitor_.require_link(candidate, beacon.epoch);
    }
  } else if (order > 0) {
    return monitor_.require_link(candidate, beacon.epoch);
  } else if (order < 0) {
    monitor_.offer_link(candidate);
  } else if (order == 0 && (sender != nullptr ? sender->quality.get_failure_count() > 0
                                              : links_.neighbors.count_working() == 0)) {
    // An equal epoch is usually forged. If it is that of another state, the merged one is higher.
    return monitor_.require_link(candidate, Epoch{to_underlying(beacon.epoch) + 1});
  }
  monitor_.record_candidate(candidate);
}

void BeaconReceiver::consider_link(NodeId id, const Beacon& beacon, bool is_authentic,
                                   const ReceivedFrame& received) {
  LinkDemand demand = LinkDemand::kOptional;
  const std::size_t session_count = links_.neighbors.count_current_sessions();
  if (!is_authentic || router_.is_improved_by(beacon.adverts, received.snr_db) ||
      needs_own_route(id, beacon)) {
    // In a dense layout, a common neighbour will bring the key or route without an eviction.
    const bool has_many_sessions =
        std::max<std::size_t>(session_count, beacon.session_count) >= kOptionalSessionCount;
    const bool has_other_path = received.received_at < Instant{kWeakLinkDelay} ||
                                links_.neighbors.find_matching(beacon.live_neighbors).size() >= 2;
    if (!has_many_sessions || !has_other_path ||
        environment_.draw_index(kFilterOverrideOdds) == 0) {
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
  const std::size_t min_link_count =
      environment_.identity.is_pump() ? kSufficientSessionCount : kMinDenseLinkCount;
  if (!links_.scheduler.is_dense() || links_.neighbors.count_working() < min_link_count)
    return true;
  if (demand == LinkDemand::kOptional && !router_.is_shortened_by(beacon.adverts, snr_db)) {
    return false;
  }
  return links_.scheduler.draw_response(beacon.density, compare_epoch(beacon) > 0 ? 4 : 1);
}

std::partial_ordering BeaconReceiver::compare_epoch(const Beacon& beacon) const {
  if (!links_.keys.has_key()) return std::partial_ordering::unordered;
  return beacon.epoch <=> links_.keys.get_adopted_key().epoch;
}

void BeaconReceiver::accept_beacon(Neighbor& sender, const Beacon& beacon) {
  sender.session.beacon_counter = beacon.counter;
  sender.load = beacon.load;
  sender.live_neighbors = beacon.live_neighbors;
  const bool is_listed = sender.live_neighbors.contains(environment_.own_id);
  monitor_.report_evidence(sender, is_listed ? Evidence::kBeacon : Evidence::kOmission);
  if (is_lost_link_useful(sender, beacon)) monitor_.report_evidence(sender, Evidence::kNewerState);
  if (!sender.is_alive() || !is_listed) return;

  environment_.observer.on_frame_accepted(sender.id, links_.keys.get_adopted_key().epoch);
  router_.handle_beacon_adverts(sender, beacon.adverts);
}

}  // namespace fieldmesh
