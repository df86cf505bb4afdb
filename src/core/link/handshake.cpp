#include "core/link/handshake.h"

namespace fieldmesh {
namespace {

constexpr unsigned kMaxAttemptCount = 5;
/// A hello may be addressed to a forged id, and the next beacon repeats it anyway.
constexpr unsigned kMaxHelloAttemptCount = 2;
/// Spreads the hellos of all the nodes that heard the same beacon.
constexpr int kHelloJitterHopTimes = 32;

bool is_pump(ByteView certificate_bytes) {
  const auto certificate = parse_certificate(certificate_bytes);
  return certificate && certificate->role == Role::kPump;
}

}  // namespace

Handshake::Handshake(Environment& environment, NeighborTable& neighbors, Transmitter& transmitter)
    : schedule_(environment),
      environment_(environment),
      neighbors_(neighbors),
      transmitter_(transmitter) {}

void Handshake::request_session(NodeId id, std::int8_t snr_db, LinkDemand demand) {
  if (!is_worthwhile(snr_db, demand) || !has_capacity(demand)) return;
  const Neighbor* existing = neighbors_.find_neighbor(id);
  if (existing != nullptr && (schedule_.is_scheduled(existing->index) ||
                              (demand == LinkDemand::kOptional &&
                               !existing->quality.is_probe_due(environment_.get_time())))) {
    return;
  }
  if (!consume_budget(snr_db)) return;
  const Neighbor& neighbor = find_or_add_neighbor(id);
  peers_[neighbor.index].demand = demand;
  schedule_frame(neighbor, FrameType::kHello,
                 environment_.draw_delay({}, kHelloJitterHopTimes * environment_.get_hop_time()));
}

void Handshake::handle_missing_session(NodeId id, std::int8_t snr_db) {
  environment_.count_drop(DropReason::kUnknownNeighbor);
  if (has_capacity(LinkDemand::kOptional)) {
    request_session(id, snr_db, LinkDemand::kRequired);
  } else if (consume_budget(snr_db)) {
    schedule_frame(find_or_add_neighbor(id), FrameType::kHelloReject);
  }
}

void Handshake::handle_frame(const Frame& frame, std::int8_t snr_db) {
  if (frame.header.type == FrameType::kHello) {
    handle_hello(frame, snr_db);
  } else {
    handle_proof(frame, snr_db);
  }
}

void Handshake::handle_hello(const Frame& frame, std::int8_t snr_db) {
  Reader reader(frame.body);
  const auto peer_nonce = reader.read_array<HandshakeNonce>();
  const ByteView certificate = reader.read_view(kCertificateBytes);
  const LinkDemand demand{reader.read_u8()};
  if (!reader.is_complete()) return environment_.count_drop(DropReason::kMalformed);

  const NodeId id = frame.header.source;
  if (neighbors_.find_session(id) == nullptr && !has_capacity(demand)) return;
  if (!consume_budget(snr_db)) return;
  const Neighbor* existing = neighbors_.find_neighbor(id);
  auto static_secret = existing != nullptr ? peers_[existing->index].static_secret : std::nullopt;
  if (!static_secret) static_secret = authenticate_certificate(id, certificate);
  if (!static_secret) return;

  Neighbor& neighbor = find_or_add_neighbor(id);
  if (!peers_[neighbor.index].static_secret) neighbor.is_pump = is_pump(certificate);
  peers_[neighbor.index].static_secret = static_secret;
  peers_[neighbor.index].pending_nonce = peer_nonce;
  schedule_frame(neighbor, FrameType::kHelloReply);
}

void Handshake::handle_proof(const Frame& frame, std::int8_t snr_db) {
  const bool is_reply = frame.header.type == FrameType::kHelloReply;
  Reader reader(frame.body);
  const auto peer_nonce = reader.read_array<HandshakeNonce>();
  const ByteView certificate = reader.read_view(is_reply ? kCertificateBytes : 0);
  const ByteView tag = reader.read_view(kTagBytes);
  if (!reader.is_complete()) return environment_.count_drop(DropReason::kMalformed);

  Neighbor* neighbor = neighbors_.find_neighbor(frame.header.source);
  if (neighbor == nullptr) return environment_.count_drop(DropReason::kUnknownNeighbor);
  Peer& peer = peers_[neighbor->index];
  if (!peer.static_secret && is_reply && consume_budget(snr_db)) {
    peer.static_secret = authenticate_certificate(neighbor->id, certificate);
    neighbor->is_pump = is_pump(certificate);
  }
  if (!peer.static_secret) return;

  const LinkSession session =
      derive_link_session(environment_.crypto, *peer.static_secret,
                          {environment_.own_id, peer.own_nonce}, {neighbor->id, peer_nonce});
  const Tag expected_tag = compute_handshake_tag(environment_.crypto, session,
                                                 frame.bytes.first(frame.bytes.size() - kTagBytes));
  if (!is_equal_constant_time(tag, expected_tag)) {
    return environment_.count_drop(DropReason::kBadTag);
  }

  peer.pending_nonce = peer.own_nonce;
  environment_.entropy.fill_random(peer.own_nonce);
  get_budget(snr_db).refund_tokens(is_reply ? 2 : 1);
  schedule_.cancel_timer(neighbor->index);
  if (is_reply) schedule_frame(*neighbor, FrameType::kHelloConfirm);
  neighbors_.start_session(*neighbor, session, environment_.get_time());
}

void Handshake::transmit_next(Instant /*now*/) {
  const Neighbor& neighbor = neighbors_[schedule_.pop_earliest()];
  const Peer& peer = peers_[neighbor.index];
  if (neighbor.id == kNoNode) return;

  Crypto& crypto = environment_.crypto;
  const auto certificate = encode_certificate(environment_.identity.certificate);
  FrameBuffer frame =
      encode_frame_header({peer.pending_type, environment_.own_id, neighbor.id, kNoKeyId});
  Writer writer(frame);
  if (peer.pending_type == FrameType::kHello) {
    if (!has_capacity(peer.demand)) return;
    writer.write_bytes(peer.own_nonce)
        .write_bytes(certificate)
        .write_u8(to_underlying(peer.demand));
  } else if (peer.pending_type == FrameType::kHelloReply && peer.static_secret) {
    const LinkSession session =
        derive_link_session(crypto, *peer.static_secret, {environment_.own_id, peer.own_nonce},
                            {neighbor.id, peer.pending_nonce});
    writer.write_bytes(peer.own_nonce).write_bytes(certificate);
    writer.write_bytes(compute_handshake_tag(crypto, session, frame));
  } else if (peer.pending_type == FrameType::kHelloConfirm) {
    if (!neighbor.has_session()) return;
    writer.write_bytes(peer.pending_nonce);
    writer.write_bytes(compute_handshake_tag(crypto, neighbor.session, frame));
  }
  transmitter_.send_unicast(neighbor, frame);
}

void Handshake::handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) {
  if (neighbor == nullptr || result.status == TransmitStatus::kSent) return;
  const unsigned max_attempt_count =
      peers_[neighbor->index].static_secret ? kMaxAttemptCount : kMaxHelloAttemptCount;
  if (schedule_.get_attempt_count(neighbor->index) < max_attempt_count) {
    schedule_.schedule_retry(neighbor->index, environment_.get_reply_timeout() / 4);
  }
}

bool Handshake::is_worthwhile(std::int8_t snr_db, LinkDemand demand) const {
  if (snr_db >= kGoodSnrDb) return true;
  if (snr_db < kMinSnrDb || environment_.get_time() < Instant{kWeakLinkDelay}) return false;
  return demand == LinkDemand::kRequired ||
         (snr_db > kMinSnrDb && neighbors_.get_sessions().size() < kSparseSessionCount);
}

bool Handshake::has_capacity(LinkDemand demand) const {
  return demand == LinkDemand::kRequired ? neighbors_.has_session_capacity(environment_.get_time())
                                         : neighbors_.get_sessions().size() < kOptionalSessionCount;
}

bool Handshake::consume_budget(std::int8_t snr_db) {
  if (get_budget(snr_db).try_consume_token(environment_.get_time())) return true;
  environment_.count_drop(DropReason::kRateLimited);
  return false;
}

RateLimiter<kHandshakeRate>& Handshake::get_budget(std::int8_t snr_db) {
  return budgets_[static_cast<std::uint8_t>(snr_db) % budgets_.size()];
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

void Handshake::schedule_frame(const Neighbor& neighbor, FrameType type, Duration delay) {
  peers_[neighbor.index].pending_type = type;
  schedule_.schedule_first(neighbor.index, environment_.get_time() + delay);
}

}  // namespace fieldmesh
