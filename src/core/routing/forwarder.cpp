#include "core/routing/forwarder.h"

#include <tuple>
#include <utility>

#include "core/routing/route_check.h"

namespace fieldmesh {
namespace {

using State = QueuedPacket::State;

/// Twice the delay of a confirmation.
constexpr int kConfirmationReplyTimeouts = 4;
constexpr std::uint8_t kMaxQueryCount = 6;
/// A downward packet starts a search once its link has failed this often and for this long.
constexpr unsigned kSearchFailureCount = 6;
constexpr Duration kSearchDelay = 300ms;
/// From this load level, a packet a second, a relay waits until the link is suspect. One loss burst
/// in five outlasts kSearchDelay, and its searches would take more hops than its packets do.
constexpr int kSearchDeferralLoad = 4;
constexpr Duration kDeadlockDelay = 3s;
/// An insider can forge a newer copy, so only a packet that is delayed anyway can be replaced.
constexpr Duration kMinSupersededAge = 1s;
/// A queue of this airtime keeps the next hop awake at once: 2 frames on oqpsk-250k, 16 on gfsk-2m.
constexpr Duration kBacklogAirtime = 16ms;
/// The part of kRelayedCheckRate that a request must leave to those from nearer nodes.
constexpr int kCheckReservePerHop = 3;
constexpr int kMaxCheckReserve = 30;
/// An insider can forge result packets, so only this many in each state take precedence.
constexpr std::uint16_t kResultBudget = 512;
/// A relay passes a burst on only when it has all of it, so long ones stay slow at every hop.
constexpr std::size_t kMaxResultBurstCount = 2;
constexpr unsigned kNodeIdBits = 24;
constexpr int kTurnCount = kFlowCount << kNodeIdBits;

/// Orders packets by flow, and then by pump, because the ids of two pumps can give one flow.
int get_turn(const Packet& packet) {
  const NodeId pump_id = packet.kind == PacketKind::kExpedited ? kNoNode : packet.get_pump_id();
  return static_cast<int>(unsigned{to_underlying(packet.get_flow())} << kNodeIdBits |
                          to_underlying(pump_id));
}

}  // namespace

Forwarder::Forwarder(Environment& environment, Links& links, Confirmer& confirmer,
                     const RevocationLog& revocations, Router& router, ReversePaths& reverse_paths,
                     PathSearch& path_search, const NextHops& next_hops, NetworkClient& client,
                     PacketInspector& inspector, std::span<QueuedPacket> storage)
    : queue_(environment, links.duty_cycle, storage),
      environment_(environment),
      links_(links),
      confirmer_(confirmer),
      revocations_(revocations),
      router_(router),
      reverse_paths_(reverse_paths),
      path_search_(path_search),
      next_hops_(next_hops),
      client_(client),
      inspector_(inspector),
      next_serial_(static_cast<std::uint8_t>(links.boot_id)),
      duplicates_(Reader(environment.crypto.compute_prf(environment.identity.private_key,
                                                        {to_bytes("fieldmesh1 duplicates")}))
                      .read_u64()) {}

void Forwarder::send_packet(PacketKind kind, NodeId destination, ByteView body, bool is_for_pump) {
  // The wake wave has done the job of a packet that wakes its path.
  if (body.empty() && links_.duty_cycle.is_mesh_awake(environment_.get_time() + kPathWakeTime / 2))
    return;
  const bool is_urgent = kind == PacketKind::kExpedited && environment_.identity.is_pump();
  if (is_urgent && !is_for_pump) kind = PacketKind::kDownward;
  // The retry of a handshake repeats its bytes, and the original may not have left yet.
  if (std::ranges::any_of(queue_, [&](const QueuedPacket& queued) {
        return queued.state == State::kReady && queued.packet.destination == destination &&
               queued.packet.origin == environment_.own_id && queued.packet.kind == kind &&
               queued.packet.is_urgent == is_urgent && std::ranges::equal(queued.packet.body, body);
      })) {
    return;
  }
  Packet packet = create_packet(kind, destination, body);
  packet.is_urgent = is_urgent;
  retry_marker_.mark_packet(packet);
  std::ignore = duplicates_.accept_packet(packet);  // A search may bring a copy back.
  if (packet.is_unanswered && packet.is_downward()) path_search_.bypass_next_hop(packet);
  enqueue_packet(packet);
}

Packet Forwarder::create_packet(PacketKind kind, NodeId destination, ByteView body) {
  Packet packet{.kind = kind,
                .origin = environment_.own_id,
                .destination = destination,
                .serial = static_cast<std::uint8_t>(next_serial_++ % kSerialCount)};
  packet.body.assign(body);
  return packet;
}

void Forwarder::report_timeout(NodeId peer, unsigned timeout_count) {
  // Congestion here explains the timeout, and a long route explains the first few.
  const Cost rank = next_hops_.get_own_rank(peer);
  const auto early_count =
      rank == kInfiniteCost
          ? 0
          : rank / kUnitCost *
                (kLossDelayPerHop + kRoundTripHopTimes * environment_.get_hop_time()) /
                (2 * kMaxRetransmitTimeout);
  if (!queue_.is_congested() && !links_.scheduler.is_saturated() && timeout_count > early_count)
    retry_marker_.record_timeout(peer, timeout_count - static_cast<unsigned>(early_count), rank);
}

void Forwarder::handle_packet(const AuthenticatedFrame& frame) {
  auto packet = parse_packet(frame.payload);
  if (!packet) return environment_.count_drop(DropReason::kMalformed);
  const Instant now = environment_.get_time();
  if (packet->is_confirmable)
    confirmer_.record_confirmable_packet(
        frame.sender, now + kConfirmationReplyTimeouts / 2 * environment_.get_reply_timeout());
  if (is_revoked(*packet)) return environment_.count_drop(DropReason::kRevoked);
  environment_.observer.on_packet_received(packet->origin, packet->serial, packet->body);
  frame.sender.used_at = now;
  if (packet->has_backlog) links_.duty_cycle.stay_awake_for_exchange();
  wake_path(*packet, frame.sender);
  if (++packet->hop_count >= kMaxHopCount) return environment_.count_drop(DropReason::kHopLimit);
  const bool has_arrived = packet->destination == environment_.own_id;
  if (!has_arrived && packet->detour_source == get_short_id(environment_.own_id))
    return handle_returned_packet(*packet, frame.sender);
  // Paths skip the middle node of a detour, if the detour's ends are neighbours.
  const Neighbor* source =
      links_.neighbors.find_alive(std::exchange(packet->detour_source, std::nullopt));
  const Neighbor& previous_hop = source != nullptr ? *source : frame.sender;
  if (!packet->is_downward()) {
    // A packet that has turned back would leave a loop, however many others have overtaken it.
    if (!duplicates_.contains_packet(*packet) ||
        reverse_paths_.find_path(packet->origin) == nullptr)
      reverse_paths_.learn_path(packet->origin, packet->serial, previous_hop);
    handle_route_change();
  }
  if (packet->detour_target && !has_arrived) return complete_detour(*packet, frame.sender);
  if (!duplicates_.accept_packet(*packet)) return environment_.count_drop(DropReason::kDuplicate);
  if (has_arrived) return deliver_packet(*packet);
  relay_packet(*packet, frame.sender, previous_hop);
}

void Forwarder::handle_returned_packet(Packet& packet, Neighbor& sender) {
  // The detour's link to the target has failed too, or never existed.
  sender.live_neighbors = {};
  packet.detour_source.reset();
  enqueue_packet(packet);
}

void Forwarder::complete_detour(Packet& packet, const Neighbor& sender) {
  packet.detour_source = get_short_id(sender.id);
  if (packet.is_downward() && links_.neighbors.find_alive(packet.detour_target) == nullptr) {
    packet.detour_target = packet.detour_source;
  }
  enqueue_packet(packet);
}

void Forwarder::relay_packet(Packet& packet, const Neighbor& sender, const Neighbor& previous_hop) {
  if (!packet.is_downward()) {
    router_.validate_hop(previous_hop, packet);
    if (refuse_route_check(packet)) return;
    if (client_.merge_segment(packet.destination, packet.body)) return;
  } else if (packet.search) {
    path_search_.continue_search(packet, sender);
    packet.search.reset();
    // The nodes before the break have relayed the original.
    if (!choose_next_hop(packet, environment_.get_time()).exists() ||
        !duplicates_.accept_packet(packet))
      return;
  } else if (reverse_paths_.find_path(packet.destination) == &previous_hop) {
    // Each of the two nodes has its path through the other. Without one, the packet starts a
    // search.
    reverse_paths_.remove_path(packet.destination);
  } else if (packet.is_unanswered) {
    path_search_.bypass_next_hop(packet);
  }
  enqueue_packet(packet);
}

bool Forwarder::refuse_route_check(const Packet& packet) {
  const auto request = parse_route_check_request(packet.body);
  if (!request) return false;
  // Of the relays that check one path, the nearest to the fault matters most.
  const Instant now = environment_.get_time();
  const int reserve = std::min(kCheckReservePerHop * packet.hop_count, kMaxCheckReserve);
  if (!queue_.is_congested() && !links_.scheduler.is_saturated() &&
      now >= check_budget_.get_available_time(reserve)) {
    check_budget_.consume_token(now);
    return false;
  }
  Packet refusal = create_packet(PacketKind::kDownward, packet.origin,
                                 encode_route_check_refusal(request->nonce));
  refusal.origin = packet.destination;
  refusal.is_urgent = true;
  enqueue_packet(refusal);
  return true;
}

NextHop Forwarder::choose_next_hop(const Packet& packet, Instant now) const {
  // Under load, a failure usually means a busy neighbour, and a longer path takes its airtime.
  // But the results of a rotation travel in trains, and a loss burst would stall a whole one.
  const bool allows_longer_path =
      (!queue_.has_backlog() && !links_.scheduler.is_congested()) || is_result_packet(packet, now);
  return next_hops_.choose_next_hop(packet, now, allows_longer_path);
}

bool Forwarder::is_result_packet(const Packet& packet, Instant now) const {
  if (now >= results_end_at_ || result_budget_ == 0) return false;
  return packet.wakes_path() ||
         (packet.kind == PacketKind::kExpedited && !get_route_check_type(packet.body) &&
          next_hops_.get_own_rank(packet.origin) != kInfiniteCost);
}

void Forwarder::wake_path(const Packet& packet, Neighbor& neighbor) {
  const Instant now = environment_.get_time();
  if (!is_result_packet(packet, now)) return;
  links_.duty_cycle.keep_awake(kPathWakeTime);
  neighbor.awake_until =
      std::max(neighbor.awake_until, now + kPathWakeTime - environment_.get_hop_time());
}

bool Forwarder::is_revoked(const Packet& packet) const {
  return !revocations_.may_forward_packet(packet.origin, packet.destination, environment_.own_id);
}

void Forwarder::handle_confirmation(const Neighbor& sender, const ReplayWindow& window) {
  queue_.erase_if([&](QueuedPacket& queued) {
    if (queued.state != State::kUnconfirmed || queued.next_hop != sender.index ||
        !queued.is_link_alive) {
      return false;
    }
    if (queued.frame_counter < window.highest) queued.state = State::kReady;
    return window.contains(queued.frame_counter);
  });
  handle_route_change();
}

void Forwarder::deliver_packet(const Packet& packet) {
  if (inspector_.inspect_arrival(packet)) return;
  if (packet.is_unanswered) retry_marker_.record_unanswered_packet(packet);
  if (client_.is_segment_early(packet.body)) return queue_.push_packet(packet, State::kEarly);
  client_.handle_segment(packet.origin, packet.body);
  while (const auto next = queue_.pop_first([this](const QueuedPacket& queued) {
    return queued.state == State::kEarly && !client_.is_segment_early(queued.packet.body);
  })) {
    client_.handle_segment(next->origin, next->body);
  }
}

void Forwarder::enqueue_packet(const Packet& packet) {
  // A burst is built when its first packet arrives, so each hop would split it in two. A node that
  // has just received a frame is not in an exchange of its own, so cancelling wastes no airtime.
  if (packet.origin != environment_.own_id && can_join_burst(packet))
    links_.transmitter.cancel_transmit();
  environment_.observer.on_packet_queued(packet.origin, packet.serial, packet.body);
  if (!replace_superseded_packet(packet)) queue_.push_packet(packet);
  transmit_at_ = {};
}

bool Forwarder::replace_superseded_packet(const Packet& packet) {
  const Instant now = environment_.get_time();
  QueuedPacket* queued = std::ranges::find_if(queue_, [&](const QueuedPacket& other) {
    return other.packet.origin == packet.origin && other.packet.destination == packet.destination &&
           other.state <= State::kUnroutable && now - other.queued_at >= kMinSupersededAge &&
           !other.packet.detour_target && !packet.detour_target &&
           client_.supersedes_segment(packet.body, other.packet.body);
  });
  if (queued == queue_.end()) return false;
  // The copy keeps the position of the original, and the higher of the two priorities.
  const PacketKind kind = queued->packet.kind;
  const bool is_urgent = queued->packet.is_urgent;
  queued->packet = packet;
  if (kind == PacketKind::kExpedited || packet.is_discardable()) queued->packet.kind = kind;
  queued->packet.is_urgent |= is_urgent;
  queued->waits_since = now;
  queued->has_searched = false;
  return true;
}

bool Forwarder::can_join_burst(const Packet& packet) const {
  const auto is_in_flight = [](const QueuedPacket& queued) {
    return queued.state == State::kInFlight;
  };
  const QueuedPacket* first = std::ranges::find_if(queue_, is_in_flight);
  return first != queue_.end() && !is_result_packet(first->packet, environment_.get_time()) &&
         std::cmp_less(std::ranges::count_if(queue_, is_in_flight), kMaxUnicastFrameCount) &&
         first->packet.get_flow() == packet.get_flow() &&
         first->packet.detour_target == packet.detour_target &&
         (!packet.is_downward() ||
          reverse_paths_.find_path(packet.destination) == &links_.neighbors[first->next_hop]);
}

void Forwarder::handle_route_change() {
  if (!queue_.empty()) transmit_at_ = {};
}

void Forwarder::handle_link_change(const LinkEvent& event) {
  for (QueuedPacket& queued : queue_) {
    if (!event.is_alive() && queued.next_hop == event.index) queued.is_link_alive = false;
  }
  handle_route_change();
}

void Forwarder::handle_state_change() {
  retry_marker_.handle_state_change();
  results_end_at_ = environment_.get_time() + kMaxResultTime;
  result_budget_ = kResultBudget;
  // A packet in flight stays until its result arrives, which indexes the burst.
  queue_.erase_if([this](const QueuedPacket& queued) {
    return queued.state != State::kInFlight && is_revoked(queued.packet);
  });
}

bool Forwarder::track_backlog(Instant now) {
  const Duration frame_time = environment_.settings.profile.get_airtime(kMaxAirFrameBytes);
  if (std::ranges::count(queue_, State::kReady, &QueuedPacket::state) * frame_time >=
      kBacklogAirtime) {
    return true;
  }
  if (!queue_.has_backlog()) return false;
  if (now - std::exchange(backlog_seen_at_, now) > environment_.get_reply_timeout())
    backlog_started_at_ = now;
  return !environment_.is_low_power() || links_.load.get_level(now) >= kSaturatedRelayLoad ||
         now - backlog_started_at_ >= 2 * environment_.get_reply_timeout();
}

void Forwarder::transmit_next(Instant now) {
  end_unconfirmed_links(now);
  transmit_at_ = kNever;
  combine_packets();
  queue_.erase_if([&](QueuedPacket& queued) { return !schedule_packet(queued, now); });
  search_stuck_packet(now);

  QueuedPacket* first = nullptr;
  Neighbor* next_hop = nullptr;
  Instant first_due_at{};
  for (QueuedPacket& queued : queue_) {
    const int precedence =
        first == nullptr ? 1 : get_priority(queued.packet) - get_priority(first->packet);
    if (queued.state != State::kReady || precedence < 0 ||
        (precedence == 0 && queued.queued_at >= first_due_at))
      continue;
    Neighbor* neighbor = choose_next_hop(queued.packet, now).neighbor;
    if (neighbor == nullptr) continue;
    // A downward packet has no other next hop. After a failure it waits behind those for other
    // links, or else the retries for a few dead neighbours would take all of the radio's time.
    const Instant due_at = queued.packet.is_downward()
                               ? std::max(queued.queued_at, neighbor->quality.get_retry_time())
                               : queued.queued_at;
    if (precedence == 0 && due_at >= first_due_at) continue;
    first = &queued;
    next_hop = neighbor;
    first_due_at = due_at;
  }
  if (first != nullptr) transmit_burst(*first, *next_hop, now);
}

void Forwarder::combine_packets() {
  const auto is_combinable = [](const QueuedPacket& queued) {
    return queued.state == State::kReady && queued.packet.kind == PacketKind::kExpedited &&
           !queued.packet.detour_target;
  };
  for (QueuedPacket* source = queue_.begin(); source != queue_.end(); ++source) {
    if (!is_combinable(*source)) continue;
    for (QueuedPacket* target = queue_.begin(); target != source; ++target) {
      if (is_combinable(*target) && target->packet.destination == source->packet.destination &&
          client_.combine_segments(source->packet.body, target->packet.body)) {
        queue_.erase_if([source](const QueuedPacket& queued) { return &queued == source; });
        --source;
        break;
      }
    }
  }
}

void Forwarder::search_stuck_packet(Instant now) {
  for (QueuedPacket& queued : queue_) {
    if (!queued.packet.is_downward() || queued.has_searched || queued.state > State::kUnroutable)
      continue;
    const NextHop hop = choose_next_hop(queued.packet, now);
    const bool is_stuck =
        !hop.exists() || (hop.link != nullptr && has_link_failed(queued, *hop.link, now));
    queued.has_searched = is_stuck && path_search_.start_search(queued.packet, now);
  }
}

bool Forwarder::has_link_failed(const QueuedPacket& queued, const LinkQuality& link,
                                Instant now) const {
  // The request of a route check has just come over this link, so its failures are a loss burst.
  if (link.get_failure_count() < kSearchFailureCount || now - queued.queued_at <= kSearchDelay ||
      get_route_check_type(queued.packet.body))
    return false;
  // With a backlog, failures are probably collisions, and a search would add to them.
  return link.is_suspect() ||
         (!queue_.has_backlog() && links_.load.get_level(now) < kSearchDeferralLoad);
}

int Forwarder::get_priority(const Packet& packet) const {
  // Confirmations take few frames, and would wait for a burst of readings at every relay.
  const Instant now = environment_.get_time();
  if (packet.is_urgent || is_result_packet(packet, now) ||
      (packet.kind == PacketKind::kExpedited && links_.duty_cycle.is_mesh_awake(now)))
    return kTurnCount;
  // Turns are served round-robin, because the oldest packet is always that of an overloaded
  // pump. The last turn gets 0, and the one after it the highest value.
  return (last_turn_ + kTurnCount - get_turn(packet)) % kTurnCount;
}

void Forwarder::end_unconfirmed_links(Instant now) {
  for (const QueuedPacket& queued : queue_) {
    if (queued.state == State::kUnconfirmed && queued.is_link_alive &&
        queued.query_count == kMaxQueryCount && now >= get_query_time(queued))
      router_.report_failure(links_.neighbors[queued.next_hop], Evidence::kUnconfirmed);
  }
}

bool Forwarder::schedule_packet(QueuedPacket& queued, Instant now) {
  if (queued.state == State::kEarly) return now < queued.queued_at + kNoRouteTimeout;
  if (queued.state == State::kUnconfirmed && await_confirmation(queued, now)) return true;
  const NextHop hop = choose_next_hop(queued.packet, now);
  const bool has_route = hop.exists() && !hop.is_last_resort(queued.packet.is_downward());
  queued.state = has_route || hop.neighbor != nullptr ? State::kReady : State::kUnroutable;
  if (has_route) queued.waits_since = now;
  const Instant expiry = std::min(queued.queued_at + kQueueTimeout,
                                  has_route ? kNever : queued.waits_since + kNoRouteTimeout);
  if (now >= expiry) {
    environment_.count_drop(has_route ? DropReason::kQueueFull : DropReason::kNoRoute);
    return false;
  }
  transmit_at_ = std::min({transmit_at_, hop.retry_at, expiry});
  return true;
}

bool Forwarder::await_confirmation(QueuedPacket& queued, Instant now) {
  if (!queued.is_link_alive) return false;
  if (now >= get_query_time(queued)) {
    // A copy sent on a mere timeout would add to the congestion that delays the confirmation.
    confirmer_.schedule_query(queued.next_hop);
    queued.waits_since = now;
    ++queued.query_count;
  }
  transmit_at_ = std::min(transmit_at_, get_query_time(queued));
  return true;
}

Instant Forwarder::get_query_time(const QueuedPacket& queued) const {
  const int timeout_count = kConfirmationReplyTimeouts + 2 * std::max(queued.query_count - 1, 0);
  return queued.waits_since + timeout_count * environment_.get_reply_timeout();
}

void Forwarder::transmit_burst(QueuedPacket& first, Neighbor& neighbor, Instant now) {
  const Flow flow = first.packet.get_flow();
  // Such a burst has one packet, so a flow that is only slow must not send them.
  const bool ignores_backpressure = first.was_refused && now - first.queued_at > kDeadlockDelay &&
                                    next_hops_.can_wait_form_cycle(first.packet, neighbor);
  last_turn_ = get_turn(first.packet);
  const bool has_backlog = track_backlog(now);
  const bool is_result = is_result_packet(first.packet, now);
  // The radio also acknowledges a frame under a key that its node never gets. Expedited packets
  // cross nearly every link at that time, and are asked for again sooner than a reading.
  const bool may_lack_key =
      flow != kExpeditedFlow && neighbor.shown_key_id != links_.keys.get_adopted_key().get_id();
  Flow call_flow = flow;
  Burst frames;
  for (QueuedPacket* queued = &first; queued != queue_.end() && !frames.full(); ++queued) {
    if (queued->state != State::kReady || queued->packet.get_flow() != flow) continue;
    queued->packet.is_confirmable = may_lack_key || confirmer_.is_confirmation_needed(now);
    queued->packet.has_backlog =
        has_backlog || (queued->packet.is_confirmable && queue_.has_backlog());
    Packet packet = queued->packet;
    const NextHop hop = choose_next_hop(packet, now);
    const bool is_same_route = packet.destination == first.packet.destination &&
                               packet.detour_target == first.packet.detour_target;
    if (hop.neighbor != &neighbor && !is_same_route) continue;
    if (!packet.is_downward() && !hop.detour_target) inspector_.inspect_departure(packet, neighbor);
    queued->packet.kind = packet.kind;
    queued->packet.is_unanswered = packet.is_unanswered;
    if (packet.detour_target != get_short_id(neighbor.id) || hop.detour_target) {
      router_.stamp_rank(packet);
      // A source that gets its packet back must know, or it would choose the same detour again.
      if (packet.detour_source != get_short_id(neighbor.id) || hop.detour_target)
        packet.detour_source.reset();
    }
    packet.detour_target = hop.detour_target;
    if (hop.detour_target) call_flow = kDetourFlow;
    queued->state = State::kInFlight;
    queued->next_hop = neighbor.index;
    queued->query_count = 0;
    queued->frame_counter = neighbor.session.send_counter;
    queued->is_link_alive = true;
    frames.push_back(links_.cipher.seal_frame(neighbor, FrameType::kPacket, encode_packet(packet)));
    environment_.observer.on_packet_forwarded(packet.origin, packet.destination, neighbor.id);
    if (ignores_backpressure) break;  // The neighbour has little room.
    if (is_result && frames.size() == kMaxResultBurstCount) break;
  }
  neighbor.used_at = now;
  // A destination consumes its packets, so it never has to refuse them.
  const bool is_refusable = !ignores_backpressure && first.packet.destination != neighbor.id;
  links_.transmitter.send_unicast(
      neighbor, frames, is_refusable ? call_flow : kControlFlow,
      first.packet.is_downward() ? Direction::kDownward : Direction::kNotDownward);
}

void Forwarder::handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) {
  if (!environment_.identity.is_pump()) {
    links_.load.count_transmissions(result.transmission_count);
    links_.duty_cycle.set_load(
        next_hops_.get_load_report(queue_.size() - result.acknowledged_count));
  }
  std::size_t burst_index = 0;
  queue_.erase_if([&](QueuedPacket& queued) {
    if (queued.state != State::kInFlight) return false;
    queued.was_refused |= burst_index == 0 && result.status == TransmitStatus::kReceiverBusy;
    const bool is_acknowledged = burst_index++ < result.acknowledged_count;
    if (is_acknowledged && queued.packet.has_backlog && neighbor != nullptr)
      links_.duty_cycle.record_exchange(*neighbor);
    if (is_acknowledged && neighbor != nullptr) wake_path(queued.packet, *neighbor);
    if (is_acknowledged && is_result_packet(queued.packet, environment_.get_time()))
      --result_budget_;
    queued.state = is_acknowledged ? State::kUnconfirmed : State::kReady;
    if (is_acknowledged) queued.waits_since = environment_.get_time();
    return (is_acknowledged && !queued.packet.is_confirmable) || is_revoked(queued.packet);
  });
  transmit_at_ = kNever;
  handle_route_change();
}

}  // namespace fieldmesh
