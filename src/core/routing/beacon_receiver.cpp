#include "core/routing/beacon_receiver.h"

namespace fieldmesh {
namespace {

/// An insider can forge a neighbour's beacons. A larger jump needs a status to confirm it.
constexpr std::uint32_t kMaxCounterJump = 256;
/// Neighbour filters have false positives, so one beacon in this many overrides them.
constexpr std::size_t kFilterOverrideOdds = 32;

}  // namespace

void BeaconReceiver::handle_beacon(const Frame& frame, const ReceivedFrame& received) {
  const auto beacon = parse_beacon(frame);
  if (!beacon) return environment_.count_drop(DropReason::kMalformed);
  // The previous state's keys do not count, because the thief holds them.
  const bool is_authentic = std::ranges::any_of(links_.keys.current, [&](const EpochKey& key) {
    return verify_beacon(environment_.crypto, key, frame);
  });
  if (is_authentic) links_.crowd.record_node(frame.header.source);
  Neighbor* sender = links_.neighbors.find_session(frame.header.source);
  if (sender == nullptr) return consider_link(frame.header.source, *beacon, is_authentic, received);

  // Across a heal the keys differ, so only an unauthenticated beacon can give the schedule.
  if (!sender->sampled_at || (environment_.is_synchronized() &&
                              received.received_at - sender->heard_at > kBeaconInterval)) {
    sender->sampled_at = get_phase(*beacon, received);
  }
  if (!sender->sampled_at) sender->beacon_at = received.received_at;
  const LinkSession& session = sender->session;
  if (beacon->boot_id != session.boot_id) {
    handshake_.request_session(sender->id, received.snr_db, LinkDemand::kUseful,
                               get_phase(*beacon, received));
  } else if (is_authentic && beacon->counter - session.beacon_counter - 1 < kMaxCounterJump) {
    return accept_beacon(*sender, *beacon, received);
  }
  environment_.count_drop(is_authentic ? DropReason::kReplay : DropReason::kUnknownKey);
  reconciler_.handle_hint(*sender);
}

void BeaconReceiver::consider_link(NodeId id, const Beacon& beacon, bool is_authentic,
                                   const ReceivedFrame& received) {
  LinkDemand demand = LinkDemand::kOptional;
  const std::size_t session_count = links_.neighbors.get_sessions().size();
  if (!is_authentic || router_.is_improved_by(beacon.adverts, received.snr_db)) {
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
  // All of a crowd hears the same beacon, and only a few may answer it.
  const int crowd_factor = links_.crowd.get_factor();
  const bool is_contended =
      demand == LinkDemand::kOptional || beacon.session_count >= kSufficientSessionCount;
  if (is_contended && environment_.draw_index(crowd_factor * crowd_factor) != 0) return;
  handshake_.request_session(id, received.snr_db, demand, get_phase(beacon, received));
}

std::optional<Instant> BeaconReceiver::get_phase(const Beacon& beacon,
                                                 const ReceivedFrame& received) const {
  if (!environment_.is_synchronized()) return received.received_at;
  return links_.transmitter.get_foreign_origin(beacon.clock.reading, received.received_at);
}

void BeaconReceiver::accept_beacon(Neighbor& sender, const Beacon& beacon,
                                   const ReceivedFrame& received) {
  sender.session.beacon_counter = beacon.counter;
  sender.load = beacon.load;
  sender.live_neighbors = beacon.live_neighbors;
  if (!environment_.is_synchronized()) {
    Transmitter::record_phase(sender, received.received_at);
  } else if (links_.transmitter.synchronize_schedule(sender, beacon.clock, received.received_at)) {
    advertiser_.announce_schedule();
  }
  if (!sender.is_alive()) {
    // The link may work in one direction only, so it takes a status exchange to restore it.
    if (router_.is_improved_by(beacon.adverts, received.snr_db) ||
        sender.quality.is_probe_due(received.received_at)) {
      reconciler_.handle_hint(sender);
    }
    return;
  }
  if (!sender.live_neighbors.contains(environment_.own_id)) {
    return reconciler_.handle_hint(sender);  // It has lost this link.
  }

  sender.heard_at = environment_.get_time();
  sender.quality.record_reception();
  environment_.observer.on_frame_accepted(sender.id, links_.keys.get_adopted_key().epoch);
  router_.handle_adverts(sender, beacon.adverts);
}

}  // namespace fieldmesh
