#include "core/update/frozen_link.h"

#include <utility>

namespace fieldmesh {
namespace {

constexpr std::size_t kFrozenHeaderBytes = 13;
static_assert(kFrozenHeaderBytes + kMaxUpdateMessageBytes + kTagBytes <= kMaxFrameBytes);
/// In awake times since the node's last frame: no other peer may replace the session, and it ends.
constexpr int kReservedAwakeTimes = 4;
constexpr int kSessionAwakeTimes = 64;
/// The peer answers no other hello for one awake time after its reply.
constexpr int kHelloRetryAwakeTimes = 3;
/// The next advert may be an hour away.
constexpr std::uint8_t kMaxHelloCount = 3;

AeadNonce build_frozen_nonce(NodeId source, std::uint32_t counter) {
  return encode_integer<sizeof(AeadNonce)>(std::uint64_t{to_underlying(source)} << 32U | counter);
}

}  // namespace

Duration FrozenLink::get_awake_time() const {
  return kFrozenAwakeFrameCount * environment_.settings.profile.get_airtime(kMaxAirFrameBytes);
}

bool FrozenLink::is_allowed_peer(NodeId id) const {
  return !revocations_.is_excluded(id) && !revocations_.may_have_lost_id(id);
}

bool FrozenLink::has_session() const {
  return state_ == State::kEstablished && is_allowed_peer(peer_id_) &&
         environment_.get_time() < used_at_ + kSessionAwakeTimes * get_awake_time();
}

bool FrozenLink::is_in_use() const {
  const int awake_time_count = state_ == State::kEstablished ? kReservedAwakeTimes : 1;
  return state_ != State::kIdle &&
         environment_.get_time() < used_at_ + awake_time_count * get_awake_time();
}

void FrozenLink::request_session(NodeId id) {
  if (is_in_use() || !is_allowed_peer(id) ||
      !hello_budget_.try_consume_token(environment_.get_time()))
    return;
  state_ = State::kAwaitingReply;
  pending_type_ = FrameType::kUpdateHello;
  hello_count_ = 1;
  peer_id_ = id;
  own_nonce_ = environment_.entropy.generate_array<Nonce>();
  used_at_ = environment_.get_time();
}

std::optional<FrozenLink::Greeting> FrozenLink::parse_greeting(const Frame& frame) const {
  Reader reader(frame.body);
  const auto certificate = parse_certificate(reader.read_view(kCertificateBytes));
  const auto nonce = reader.read_array<Nonce>();
  if (!reader.is_valid() || !certificate || certificate->id != frame.header.source ||
      !is_allowed_peer(certificate->id))
    return std::nullopt;
  return Greeting{*certificate, nonce};
}

bool FrozenLink::derive_key(const Greeting& peer, const Nonce& own_nonce, bool is_initiator) {
  Crypto& crypto = environment_.crypto;
  const Identity& identity = environment_.identity;
  const auto secret =
      verify_certificate(crypto, identity.root_key, peer.certificate)
          ? crypto.compute_shared_secret(identity.private_key, peer.certificate.public_key)
          : std::nullopt;
  if (!secret) {
    environment_.count_drop(DropReason::kBadCertificate);
    return false;
  }
  key_ = take_prefix<SymmetricKey>(crypto.compute_prf(
      *secret, {to_bytes("fieldmesh update session:"), identity.root_key,
                is_initiator ? own_nonce : peer.nonce, is_initiator ? peer.nonce : own_nonce}));
  send_counter_ = receive_counter_ = 0;
  is_refundable_ = true;
  used_at_ = environment_.get_time();
  return true;
}

void FrozenLink::handle_hello(const Frame& frame) {
  const auto greeting = parse_greeting(frame);
  if (!greeting) return environment_.count_drop(DropReason::kMalformed);
  // Of two hellos that cross, that of the lower id is answered.
  const bool yields = state_ == State::kAwaitingReply && peer_id_ == frame.header.source &&
                      peer_id_ < environment_.own_id;
  if ((is_in_use() && !yields) || !reply_budget_.try_consume_token(environment_.get_time()))
    return environment_.count_drop(DropReason::kRateLimited);
  const auto nonce = environment_.entropy.generate_array<Nonce>();
  if (!derive_key(*greeting, nonce, /*is_initiator=*/false)) return;
  state_ = State::kAwaitingProof;
  pending_type_ = FrameType::kUpdateReply;
  peer_id_ = frame.header.source;
  own_nonce_ = nonce;
}

bool FrozenLink::handle_reply(const Frame& frame) {
  const auto greeting = parse_greeting(frame);
  if (!greeting || state_ != State::kAwaitingReply || frame.header.source != peer_id_) return false;
  // One hello pays for one check.
  state_ =
      derive_key(*greeting, own_nonce_, /*is_initiator=*/true) ? State::kEstablished : State::kIdle;
  pending_type_.reset();
  return state_ == State::kEstablished;
}

void FrozenLink::record_progress() {
  if (!std::exchange(is_refundable_, false)) return;
  hello_budget_ = {};
  reply_budget_ = {};
}

Instant FrozenLink::get_handshake_deadline() const {
  if (pending_type_) return used_at_;
  if (state_ != State::kAwaitingReply || hello_count_ == kMaxHelloCount) return kNever;
  return std::max(used_at_ + kHelloRetryAwakeTimes * get_awake_time(),
                  hello_budget_.get_available_time());
}

void FrozenLink::send_handshake_frame() {
  if (!is_allowed_peer(peer_id_)) {
    state_ = State::kIdle;
    return pending_type_.reset();
  }
  if (!pending_type_) {
    ++hello_count_;
    hello_budget_.consume_token(environment_.get_time());
  }
  const auto type = std::exchange(pending_type_, std::nullopt).value_or(FrameType::kUpdateHello);
  Burst frames;
  Writer(frames.push_back(encode_frame_header({type, environment_.own_id, peer_id_, kNoKeyId})))
      .write_bytes(encode_certificate(environment_.identity.certificate))
      .write_bytes(own_nonce_);
  send_frames(frames);
}

void FrozenLink::stay_awake() { links_.duty_cycle.keep_awake(get_awake_time()); }

void FrozenLink::send_frames(const Burst& frames) {
  used_at_ = environment_.get_time();
  stay_awake();
  links_.transmitter.send_without_session(peer_id_, frames);
}

FrameBuffer FrozenLink::seal_message(ByteView message) {
  FrameBuffer frame =
      encode_frame_header({FrameType::kUpdateSealed, environment_.own_id, peer_id_, kNoKeyId});
  Writer(frame).write_u32(++send_counter_);
  frame.resize(kFrozenHeaderBytes + message.size() + kTagBytes);
  const MutableByteView bytes(frame);
  environment_.crypto.seal_aead(key_, build_frozen_nonce(environment_.own_id, send_counter_),
                                bytes.first(kFrozenHeaderBytes), message,
                                bytes.subspan(kFrozenHeaderBytes));
  return frame;
}

std::optional<EncodedUpdateMessage> FrozenLink::open_message(const Frame& frame) {
  Reader reader(frame.body);
  const std::uint32_t counter = reader.read_u32();
  const ByteView sealed = reader.read_remaining();
  if (frame.header.source != peer_id_ || (state_ != State::kAwaitingProof && !has_session()) ||
      counter <= receive_counter_ || sealed.size() < kTagBytes)
    return std::nullopt;
  EncodedUpdateMessage message;
  message.resize(sealed.size() - kTagBytes);
  if (!environment_.crypto.open_aead(key_, build_frozen_nonce(peer_id_, counter),
                                     frame.bytes.first(kFrozenHeaderBytes), sealed, message)) {
    environment_.count_drop(DropReason::kBadTag);
    return std::nullopt;
  }
  receive_counter_ = counter;
  state_ = State::kEstablished;
  return message;
}

}  // namespace fieldmesh
