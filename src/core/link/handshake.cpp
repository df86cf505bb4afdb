#include "core/link/handshake.h"

#include <utility>

namespace fieldmesh {
namespace {

constexpr unsigned kMaxAttemptCount = 5;
/// On a weak link at the edge of a dense layout, one strobe in 10 is answered. A lost confirmation
/// leaves only one end with the session.
constexpr unsigned kMaxWeakReplyAttemptCount = 16;
constexpr unsigned kMaxWeakConfirmAttemptCount = 48;
/// A candidate does not take the table entry of a handshake that started more recently.
constexpr Duration kMinEntryAge = 4s;
/// Prevents more than kMaxSessionCount neighbours from evicting each other in a cycle.
constexpr Duration kMinIdleTimeForEviction = 5s;
/// After this many hellos in vain at one good signal strength, its beacons are probably replays.
constexpr unsigned kMaxTrustedHelloCount = 3;
/// For a hello or reply whose addressee may be forged, and which the next beacon causes again.
constexpr unsigned kMaxUnprovenAttemptCount = 2;
/// After more, the node is probably being ignored, as a revoked one is.
constexpr unsigned kMaxUnansweredHelloCount = 6;
/// Spreads the hellos of all the nodes that heard the same beacon.
constexpr int kHelloJitterHopTimes = 32;
constexpr int kUrgentHelloJitterHopTimes = 3;
/// Below the number of table entries that are reserved for handshakes.
constexpr std::size_t kMaxPendingHelloCount = 3;
/// Per signal strength, once a node's hellos have long gone unanswered.
constexpr Duration kMaxHelloInterval = 12s;

Tag get_suffix(ByteView certificate_bytes) {
  return Reader(certificate_bytes.last(kTagBytes)).read_array<Tag>();
}

}  // namespace

void Handshake::request_session(NodeId id, std::int8_t snr_db, LinkDemand demand,
                                std::optional<Instant> sampled_at) {
  if (!meets_snr_threshold(snr_db, demand) || !has_capacity(id, demand)) return;
  const Neighbor* existing = neighbors_.find_neighbor(id);
  if (existing != nullptr && (schedule_.is_scheduled(existing->index) ||
                              (demand == LinkDemand::kOptional &&
                               !existing->quality.is_probe_due(environment_.get_time())))) {
    return;
  }
  // Hellos are spaced, because the link that one brings often makes the next unnecessary.
  const Instant now = environment_.get_time();
  Instant& next_hello_at = get_budget(snr_db).next_hello_at;
  if (schedule_.get_scheduled_count() >= kMaxPendingHelloCount || now < next_hello_at ||
      now - last_hello_at_ < throttle_.get_interval()) {
    return;
  }
  last_hello_at_ = now;
  std::uint8_t& unanswered_count = unanswered_hello_counts_[get_signal_class(snr_db)];
  const bool is_probable_replay = snr_db >= kGoodSnrDb && unanswered_count >= kMaxTrustedHelloCount;
  next_hello_at =
      now + compute_backoff(environment_.get_contention_time(),
                            std::max<unsigned>(unanswered_count, unanswered_hello_count_++),
                            kMaxHelloInterval);
  if (snr_db >= kGoodSnrDb && unanswered_count < UINT8_MAX) ++unanswered_count;
  const Neighbor& neighbor = find_or_add_neighbor(id);
  peers_[neighbor.index].demand = demand;
  peers_[neighbor.index].is_probable_replay = is_probable_replay;
  peers_[neighbor.index].sampled_at = sampled_at ? sampled_at : neighbor.sampled_at;
  schedule_frame(
      neighbor, FrameType::kHello,
      environment_.draw_delay({}, (demand == LinkDemand::kOptional ? kHelloJitterHopTimes
                                                                   : kUrgentHelloJitterHopTimes) *
                                      environment_.get_hop_time()));
}

void Handshake::check_session(const Neighbor& neighbor) {
  if (schedule_.is_scheduled(neighbor.index)) return;
  peers_[neighbor.index].demand = LinkDemand::kUseful;
  peers_[neighbor.index].is_probable_replay = false;
  peers_[neighbor.index].sampled_at = neighbor.sampled_at;
  schedule_frame(neighbor, FrameType::kHello);
}

const Neighbor* Handshake::record_candidate(NodeId id, std::int8_t snr_db,
                                            std::optional<Instant> sampled_at) {
  Neighbor* neighbor = neighbors_.find_neighbor(id);
  if (neighbor == nullptr) {
    const Neighbor& oldest = neighbors_.find_replaceable();
    if (oldest.id != kNoNode && environment_.get_time() - oldest.used_at < kMinEntryAge) {
      return nullptr;
    }
    neighbor = &find_or_add_neighbor(id);
  }
  neighbor->quality.set_signal(snr_db);
  if (sampled_at) peers_[neighbor->index].sampled_at = neighbor->sampled_at = sampled_at;
  return neighbor;
}

void Handshake::send_required_hello(const Neighbor& neighbor, StrobeLength length) {
  if (!has_capacity(neighbor.id, LinkDemand::kRequired)) return;
  Peer& peer = peers_[neighbor.index];
  peer.demand = LinkDemand::kRequired;
  if (neighbor.sampled_at) peer.sampled_at = neighbor.sampled_at;
  // The margin for the drift of so old a phase is a whole sample interval.
  send_hello(neighbor, peer.sampled_at.value_or(environment_.get_time() - 1h), length);
}

void Handshake::handle_frame(const Frame& frame, std::int8_t snr_db, Instant received_at) {
  if (frame.header.type == FrameType::kHello) {
    handle_hello(frame, snr_db, received_at);
  } else {
    handle_proof(frame, snr_db);
  }
}

void Handshake::handle_hello(const Frame& frame, std::int8_t snr_db, Instant received_at) {
  Reader reader(frame.body);
  const auto peer_nonce = reader.read_array<HandshakeNonce>();
  const ByteView certificate = reader.read_view(kCertificateBytes);
  const LinkDemand demand{reader.read_u8()};
  const std::uint16_t phase_offset = reader.read_u16();
  const auto session_name = reader.read_array<Tag>();
  const Epoch epoch{reader.read_u24()};
  if (!reader.is_complete()) return environment_.count_drop(DropReason::kMalformed);

  const NodeId id = frame.header.source;
  const Neighbor* session_holder = neighbors_.find_session(id);
  if (session_holder != nullptr && session_name == compute_session_name(*session_holder)) return;
  if (!has_capacity(id, demand)) return;
  const Neighbor* existing = neighbors_.find_neighbor(id);
  const bool is_known = existing != nullptr && peers_[existing->index].static_secret;
  if (is_known && get_suffix(certificate) != peers_[existing->index].certificate_suffix)
    return environment_.count_drop(DropReason::kBadCertificate);
  const bool is_tagged = is_known && has_hello_tag(*existing, peer_nonce, session_name) &&
                         tagged_hello_budget_.try_consume_token(received_at);
  if (!is_tagged && !consume_budget(existing, snr_db)) return;
  if (!is_known) {
    const auto static_secret = authenticate_certificate(id, certificate);
    if (!static_secret) return;
    record_certificate(find_or_add_neighbor(id), certificate, *static_secret);
  }

  const Neighbor& neighbor = find_or_add_neighbor(id);
  Peer& peer = peers_[neighbor.index];
  peer.reserved_until = received_at + 4 * environment_.get_reply_timeout();
  const Hello hello{peer_nonce, links_.duty_cycle.decode_phase(phase_offset, received_at), epoch,
                    snr_db, demand != LinkDemand::kOptional && snr_db < kRobustSnrDb};
  if (peer.is_answer_pending && peer_nonce != peer.pending_nonce &&
      (!is_tagged || is_confirming(neighbor))) {
    peer.queued_hello = hello;
  } else {
    schedule_reply(neighbor, hello);
  }
}

void Handshake::schedule_reply(const Neighbor& neighbor, const Hello& hello) {
  Peer& peer = peers_[neighbor.index];
  peer.pending_nonce = hello.nonce;
  peer.needs_weak_link = hello.needs_weak_link;
  peer.sampled_at = hello.sampled_at;
  peer.epoch = hello.epoch;
  peer.snr_db = hello.snr_db;
  schedule_frame(neighbor, FrameType::kHelloReply);
}

void Handshake::finish_answer(const Neighbor& neighbor) {
  Peer& peer = peers_[neighbor.index];
  peer.is_answer_pending = false;
  if (const auto hello = std::exchange(peer.queued_hello, std::nullopt))
    schedule_reply(neighbor, *hello);
}

void Handshake::handle_proof(const Frame& frame, std::int8_t snr_db) {
  const bool is_reply = frame.header.type == FrameType::kHelloReply;
  Reader reader(frame.body);
  const auto peer_nonce = reader.read_array<HandshakeNonce>();
  const ByteView certificate = reader.read_view(is_reply ? kCertificateBytes : 0);
  const Tag session_name = is_reply ? reader.read_array<Tag>() : Tag{};
  const Epoch epoch{is_reply ? reader.read_u24() : 0};
  const ByteView tag = reader.read_view(kTagBytes);
  if (!reader.is_complete()) return environment_.count_drop(DropReason::kMalformed);

  Neighbor* neighbor = neighbors_.find_neighbor(frame.header.source);
  if (neighbor == nullptr) return environment_.count_drop(DropReason::kUnknownNeighbor);
  if (is_reply && neighbor->has_session() && session_name == compute_session_name(*neighbor))
    return;
  Peer& peer = peers_[neighbor->index];
  if (!peer.static_secret && is_reply &&
      (std::exchange(peer.is_solicited, false) || consume_budget(neighbor, snr_db))) {
    if (const auto static_secret = authenticate_certificate(neighbor->id, certificate))
      record_certificate(*neighbor, certificate, *static_secret);
  }
  if (!peer.static_secret) return;

  LinkSession session =
      derive_link_session(environment_.crypto, *peer.static_secret,
                          {environment_.own_id, peer.own_nonce}, {neighbor->id, peer_nonce});
  const Tag expected_tag = compute_handshake_tag(environment_.crypto, session,
                                                 frame.bytes.first(frame.bytes.size() - kTagBytes));
  if (!is_equal_constant_time(tag, expected_tag)) {
    return environment_.count_drop(DropReason::kBadTag);
  }

  peer.pending_nonce = peer.own_nonce;
  peer.needs_weak_link = peer.demand != LinkDemand::kOptional && snr_db < kRobustSnrDb;
  peer.epoch = epoch;
  environment_.entropy.fill_random(peer.own_nonce);
  session.send_counter = std::exchange(peer.send_counter, 0);
  get_budget(snr_db).steps.refund_tokens(1);
  first_contact_budget_.refund_tokens(1);
  peer.reply_budget = {};
  unanswered_hello_count_ = unanswered_hello_counts_[get_signal_class(snr_db)] = 0;
  throttle_.record_session();
  weak_reply_budget_ = {};
  schedule_.cancel_timer(neighbor->index);
  peer.is_answer_pending = false;
  peer.queued_hello.reset();
  if (is_reply) schedule_frame(*neighbor, FrameType::kHelloConfirm);
  if (peer.sampled_at) neighbor->sampled_at = peer.sampled_at;
  neighbors_.start_session(*neighbor, session, snr_db, environment_.get_time());
}

void Handshake::transmit_next(Instant now) {
  Neighbor& neighbor = neighbors_[schedule_.pop_earliest()];
  Peer& peer = peers_[neighbor.index];
  if (neighbor.id == kNoNode) return;
  if (peer.pending_type == FrameType::kHello) return schedule_.defer_attempt(neighbor.index);

  const bool is_reply = peer.pending_type == FrameType::kHelloReply;
  if (is_reply ? !peer.static_secret : !neighbor.has_session()) return finish_answer(neighbor);
  if (is_reply)
    peer.needs_weak_link = peer.needs_weak_link && weak_reply_budget_.try_consume_token(now);
  links_.transmitter.send_handshake(neighbor,
                                    is_reply ? build_reply(neighbor) : build_confirmation(neighbor),
                                    peer.sampled_at, choose_answer_length(neighbor));
}

StrobeLength Handshake::choose_answer_length(const Neighbor& neighbor) const {
  const Peer& peer = peers_[neighbor.index];
  if (!peer.is_weak_answer()) return StrobeLength::kShort;
  return peer.epoch < statuses_.get_epoch() ? choose_key_strobe_length(neighbor)
                                            : StrobeLength::kLong;
}

Burst Handshake::build_reply(const Neighbor& neighbor) {
  Peer& peer = peers_[neighbor.index];
  // The hello may be forged, so its session replaces nothing yet.
  Neighbor candidate = neighbor;
  candidate.state = LinkState::kMismatched;
  candidate.quality.set_signal(peer.snr_db);
  candidate.session =
      derive_link_session(environment_.crypto, peer.static_secret.value_or(SymmetricKey{}),
                          {environment_.own_id, peer.own_nonce}, {neighbor.id, peer.pending_nonce});
  Burst frames;
  frames.push_back(
      encode_frame_header({FrameType::kHelloReply, environment_.own_id, neighbor.id, kNoKeyId}));
  Writer writer(frames[0]);
  writer.write_bytes(peer.own_nonce)
      .write_bytes(encode_certificate(environment_.identity.certificate))
      .write_bytes(compute_session_name(neighbor))
      .write_u24(to_underlying(statuses_.get_epoch()));
  writer.write_bytes(compute_handshake_tag(environment_.crypto, candidate.session, frames[0]));
  candidate.session.send_counter = peer.send_counter;
  statuses_.append_introduction(candidate, peer.epoch, frames);
  peer.send_counter = align_counter(candidate.session.send_counter);
  return frames;
}

Burst Handshake::build_confirmation(Neighbor& neighbor) {
  const Peer& peer = peers_[neighbor.index];
  Burst frames;
  frames.push_back(
      encode_frame_header({FrameType::kHelloConfirm, environment_.own_id, neighbor.id, kNoKeyId}));
  Writer writer(frames[0]);
  writer.write_bytes(peer.pending_nonce);
  writer.write_bytes(compute_handshake_tag(environment_.crypto, neighbor.session, frames[0]));
  statuses_.append_introduction(neighbor, peer.epoch, frames);
  return frames;
}

void Handshake::transmit_background_frame(Instant /*now*/) {
  const Neighbor& neighbor = neighbors_[schedule_.pop_deferred(neighbors_)];
  const Peer& peer = peers_[neighbor.index];
  if (neighbor.id != kNoNode && has_capacity(neighbor.id, peer.demand))
    send_hello(neighbor, peer.sampled_at, StrobeLength::kShort);
}

void Handshake::send_hello(const Neighbor& neighbor, std::optional<Instant> strobe_at,
                           StrobeLength length) {
  Peer& peer = peers_[neighbor.index];
  peer.is_solicited = true;
  peer.is_required = peer.demand == LinkDemand::kRequired;
  const Tag session_name = neighbor.has_session() || !peer.static_secret
                               ? compute_session_name(neighbor)
                               : compute_hello_tag(environment_.crypto, *peer.static_secret,
                                                   {environment_.own_id, peer.own_nonce});
  FrameBuffer frame =
      encode_frame_header({FrameType::kHello, environment_.own_id, neighbor.id, kNoKeyId});
  Writer(frame)
      .write_bytes(peer.own_nonce)
      .write_bytes(encode_certificate(environment_.identity.certificate))
      .write_u8(to_underlying(peer.demand))
      .write_u16(links_.duty_cycle.encode_own_phase(peer.sampled_at))
      .write_bytes(session_name)
      .write_u24(to_underlying(statuses_.get_epoch()));
  links_.transmitter.send_handshake(neighbor, Burst(std::span(&frame, 1)), strobe_at, length);
}

void Handshake::handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) {
  if (neighbor == nullptr || schedule_.is_scheduled(neighbor->index)) return;
  const Peer& peer = peers_[neighbor->index];
  if (result.status == TransmitStatus::kSent && peer.pending_type == FrameType::kHello &&
      !neighbor->has_session()) {
    throttle_.record_delivered_hello();
  }
  if (schedule_.get_attempt_count(neighbor->index) >= get_attempt_limit(peer) ||
      (result.status == TransmitStatus::kSent && peer.pending_type != FrameType::kHello)) {
    return finish_answer(*neighbor);
  }
  const Duration reply_timeout = environment_.get_reply_timeout();
  const Instant now = environment_.get_time();
  if (result.status != TransmitStatus::kSent && peer.is_weak_answer()) {
    schedule_.lower_deadline(neighbor->index,
                             now + environment_.draw_delay({}, environment_.get_hop_time()));
  } else if (result.status != TransmitStatus::kSent) {
    schedule_.schedule_retry(neighbor->index, reply_timeout / 4);
  } else if (peer.pending_type == FrameType::kHello && peer.demand == LinkDemand::kRequired &&
             unanswered_hello_count_ <= kMaxUnansweredHelloCount) {
    schedule_.schedule_retry(neighbor->index, 2 * reply_timeout);  // The reply may be lost.
  }
}

unsigned Handshake::get_attempt_limit(const Peer& peer) const {
  if (peer.is_weak_answer()) {
    return peer.pending_type == FrameType::kHelloReply ? kMaxWeakReplyAttemptCount
                                                       : kMaxWeakConfirmAttemptCount;
  }
  if (peer.pending_type == FrameType::kHelloConfirm) return kMaxAttemptCount;
  if (peer.pending_type == FrameType::kHelloReply) return kMaxUnprovenAttemptCount;
  // In a dense layout, the next beacon comes sooner than a retry, and from a link that may be
  // better.
  if (links_.scheduler.is_dense() || peer.is_probable_replay) return 1;
  return peer.demand == LinkDemand::kRequired ? kMaxAttemptCount : kMaxUnprovenAttemptCount;
}

bool Handshake::meets_snr_threshold(std::int8_t snr_db, LinkDemand demand) const {
  if (snr_db >= kGoodSnrDb) return true;
  if (snr_db < kMinSnrDb || environment_.get_time() < Instant{kWeakLinkDelay}) return false;
  return demand != LinkDemand::kOptional ||
         (snr_db > kMinSnrDb && neighbors_.count_current_sessions() < kSparseSessionCount);
}

bool Handshake::has_capacity(NodeId id, LinkDemand demand) const {
  if (neighbors_.find_session(id) != nullptr) return true;
  // A node that has been sent a reply already counts, or a dense layout would overfill the table.
  const Instant now = environment_.get_time();
  std::size_t count = 0;
  for (NeighborIndex index = 0; index < kNeighborCapacity; ++index) {
    const Neighbor& neighbor = neighbors_[index];
    if (neighbors_.get_current_sessions().contains(index) ||
        (neighbor.id != id && now < peers_[index].reserved_until))
      ++count;
  }
  if (demand == LinkDemand::kOptional) return count < kOptionalSessionCount;
  // In a very dense layout, another node has room, and an evicted one would hear no beacon soon.
  const Duration min_idle_time =
      links_.scheduler.is_very_dense() ? kActivityTimeout : kMinIdleTimeForEviction;
  return count < kMaxSessionCount ||
         (demand == LinkDemand::kRequired && count <= kMaxSessionCount + 1 &&
          neighbors_.can_evict(now, min_idle_time));
}

Tag Handshake::compute_session_name(const Neighbor& neighbor) const {
  return neighbor.has_session() ? compute_handshake_tag(environment_.crypto, neighbor.session, {})
                                : Tag{};
}

bool Handshake::has_hello_tag(const Neighbor& sender, const HandshakeNonce& nonce,
                              const Tag& tag) const {
  const std::optional<SymmetricKey>& secret = peers_[sender.index].static_secret;
  return secret && tag != Tag{} &&
         is_equal_constant_time(
             tag, compute_hello_tag(environment_.crypto, *secret, {sender.id, nonce}));
}

bool Handshake::consume_budget(const Neighbor* sender, std::int8_t snr_db) {
  const Instant now = environment_.get_time();
  const bool is_known = sender != nullptr && peers_[sender->index].static_secret;
  if (get_budget(snr_db).steps.try_consume_token(now) &&
      (is_known ? peers_[sender->index].reply_budget.try_consume_token(now)
                : first_contact_budget_.try_consume_token(now))) {
    return true;
  }
  if (sender != nullptr && !is_known && peers_[sender->index].is_required &&
      flood_sampler_.draw_check(environment_)) {
    return true;
  }
  environment_.count_drop(DropReason::kRateLimited);
  return false;
}

Handshake::Budget& Handshake::get_budget(std::int8_t snr_db) {
  return budgets_[get_signal_class(snr_db)];
}

Neighbor& Handshake::find_or_add_neighbor(NodeId id) {
  const Instant now = environment_.get_time();
  if (Neighbor* existing = neighbors_.find_neighbor(id)) {
    if (!existing->has_session()) existing->used_at = now;
    return *existing;
  }
  Neighbor& neighbor = neighbors_.add_neighbor(id, now);
  peers_[neighbor.index] = {.own_nonce = environment_.entropy.generate_array<HandshakeNonce>()};
  schedule_.cancel_timer(neighbor.index);
  return neighbor;
}

std::optional<SymmetricKey> Handshake::authenticate_certificate(NodeId id,
                                                                ByteView certificate_bytes) {
  const auto certificate = parse_certificate(certificate_bytes);
  if (!certificate || certificate->id != id ||
      !verify_certificate(environment_.crypto, environment_.identity.root_key, *certificate)) {
    environment_.count_drop(DropReason::kBadCertificate);
    return std::nullopt;
  }
  return derive_static_secret(environment_.crypto, environment_.identity, certificate->public_key);
}

void Handshake::record_certificate(Neighbor& neighbor, ByteView certificate_bytes,
                                   const SymmetricKey& static_secret) {
  const auto certificate = parse_certificate(certificate_bytes);
  neighbor.is_pump = certificate && certificate->role == Role::kPump;
  peers_[neighbor.index].static_secret = static_secret;
  peers_[neighbor.index].certificate_suffix = get_suffix(certificate_bytes);
}

void Handshake::schedule_frame(const Neighbor& neighbor, FrameType type, Duration delay) {
  peers_[neighbor.index].pending_type = type;
  peers_[neighbor.index].is_answer_pending = type != FrameType::kHello;
  schedule_.schedule_first(neighbor.index, environment_.get_time() + delay);
}

}  // namespace fieldmesh
