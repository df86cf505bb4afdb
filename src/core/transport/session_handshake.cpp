#include "core/transport/session_handshake.h"

#include <algorithm>

#include "core/transport/field_codec.h"

namespace fieldmesh {
namespace {

/// Epoch 3, three message ids 36, sequence number 4, time 5, flags 1, anchor 8, state prefix 4,
/// disk generation 4, token 3.
constexpr std::size_t kOfferBytes = 68;
constexpr unsigned kHasAnchor = 0x01;
constexpr unsigned kIsCongested = 0x02;
/// The controller knows the other fields of its pump's certificate.
constexpr std::size_t kPumpCredentialBytes = sizeof(PublicKey) + sizeof(Signature);
static_assert(1 + sizeof(PublicKey) + kPumpCredentialBytes + kOfferBytes + 2 * kTagBytes <=
                  kMaxSegmentBytes,
              "a reply must fit in one segment");

/// Noise's SymmetricState. Each key seals one field, so the nonce is always zero.
class SymmetricState {
 public:
  /// Absorbs the prologue (the root key), the hello and the reply's ephemeral key.
  SymmetricState(Crypto& crypto, const RootPublicKey& root_key, ByteView hello,
                 const PublicKey& pump_ephemeral_key)
      : crypto_(crypto),
        hash_(crypto.compute_hash(
            {to_bytes("fieldmesh/1/session-start"), root_key, hello, pump_ephemeral_key})),
        chaining_key_(take_prefix<Secret<32>>(hash_)) {}

  [[nodiscard]] bool mix_shared_secret(const PrivateKey& private_key, const PublicKey& public_key) {
    const auto secret = crypto_.compute_shared_secret(private_key, public_key);
    if (!secret) return false;
    chaining_key_ =
        crypto_.compute_prf(chaining_key_, {to_bytes("fieldmesh/1/session-chain"), *secret});
    return true;
  }

  void encrypt_and_hash(ByteView plaintext, Segment& segment) {
    segment.resize(segment.size() + plaintext.size() + kTagBytes);
    const MutableByteView sealed = MutableByteView(segment).last(plaintext.size() + kTagBytes);
    crypto_.seal_aead(derive_key("fieldmesh/1/session-field"), {}, hash_, plaintext, sealed);
    mix_hash(sealed);
  }

  [[nodiscard]] bool decrypt_and_hash(ByteView sealed, MutableByteView plaintext) {
    if (!crypto_.open_aead(derive_key("fieldmesh/1/session-field"), {}, hash_, sealed, plaintext)) {
      return false;
    }
    mix_hash(sealed);
    return true;
  }

  SessionKeys split_keys() const {
    return {derive_key("fieldmesh/1/session-up"), derive_key("fieldmesh/1/session-down")};
  }

 private:
  void mix_hash(ByteView bytes) {
    hash_ = crypto_.compute_hash({to_bytes("fieldmesh/1/session-hash"), hash_, bytes});
  }
  SymmetricKey derive_key(std::string_view label) const {
    return take_prefix<SymmetricKey>(crypto_.compute_prf(chaining_key_, {to_bytes(label)}));
  }

  Crypto& crypto_;
  Digest hash_;
  Secret<32> chaining_key_;
};

/// Omits the token, which differs between the copies.
Segment encode_session_hello(const SessionHello& hello) {
  Segment segment;
  Writer(segment)
      .write_u8(to_underlying(SegmentType::kHello))
      .write_bytes(hello.ephemeral_key)
      .write_bytes(encode_certificate(hello.certificate));
  return segment;
}

ByteBuffer<kOfferBytes> encode_offer(const SessionOffer& offer, const HelloToken& token) {
  ByteBuffer<kOfferBytes> bytes;
  Writer(bytes)
      .write_u24(to_underlying(offer.epoch))
      .write_bytes(encode_message_id(offer.resume_point.id))
      .write_u32(to_underlying(offer.resume_point.absent_end))
      .write_bytes(encode_pump_time(offer.time))
      .write_bytes(encode_message_id(offer.acknowledged_position))
      .write_bytes(encode_message_id(offer.first_command))
      .write_u8(static_cast<std::uint8_t>((offer.command_anchor ? kHasAnchor : 0) |
                                          (offer.is_congested ? kIsCongested : 0)))
      .write_u64(to_underlying(offer.command_anchor.value_or(StreamId{})))
      .write_bytes(offer.state_prefix)
      .write_u32(to_underlying(offer.disk_generation))
      .write_bytes(token);
  return bytes;
}

SessionOffer read_offer(Reader& reader) {
  SessionOffer offer{.epoch = Epoch{reader.read_u24()},
                     .resume_point = {read_message_id(reader), SequenceNumber{reader.read_u32()}},
                     .time = read_pump_time(reader),
                     .acknowledged_position = read_message_id(reader),
                     .first_command = read_message_id(reader)};
  const std::uint8_t flags = reader.read_u8();
  const StreamId anchor{reader.read_u64()};
  if (flags & kHasAnchor) offer.command_anchor = anchor;
  offer.is_congested = (flags & kIsCongested) != 0;
  offer.state_prefix = reader.read_array<Bytes<4>>();
  offer.disk_generation = DiskGeneration{reader.read_u32()};
  return offer;
}

}  // namespace

SessionInitiator::SessionInitiator(Crypto& crypto, Entropy& entropy, const Identity& identity)
    : crypto_(crypto),
      entropy_(entropy),
      identity_(identity),
      ephemeral_private_key_(entropy.generate_array<PrivateKey>()),
      ephemeral_public_key_(crypto.derive_public_key(ephemeral_private_key_)) {}

Segment SessionInitiator::make_hello(Instant now) {
  if (sent_hellos_.full()) sent_hellos_.erase(sent_hellos_.begin() + 1);
  const SentHello& sent = sent_hellos_.push_back({entropy_.generate_array<HelloToken>(), now});
  Segment segment = encode_session_hello({ephemeral_public_key_, identity_.certificate});
  Writer(segment).write_bytes(sent.token);
  return segment;
}

std::optional<SessionInitiator::Result> SessionInitiator::open_reply(ByteView reply,
                                                                     NodeId pump_id) const {
  Reader reader(reply);
  const SegmentType type{reader.read_u8()};
  const auto pump_ephemeral_key = reader.read_array<PublicKey>();
  const ByteView sealed_certificate = reader.read_view(kPumpCredentialBytes + kTagBytes);
  const ByteView sealed_offer = reader.read_view(kOfferBytes + kTagBytes);
  if (type != SegmentType::kHelloReply || !reader.is_complete()) return std::nullopt;

  const Segment hello = encode_session_hello({ephemeral_public_key_, identity_.certificate});
  SymmetricState state(crypto_, identity_.root_key, hello, pump_ephemeral_key);  // e
  Bytes<kPumpCredentialBytes> certificate_bytes{};
  if (!state.mix_shared_secret(ephemeral_private_key_, pump_ephemeral_key) ||  // ee
      !state.mix_shared_secret(identity_.private_key, pump_ephemeral_key) ||   // se
      !state.decrypt_and_hash(sealed_certificate, certificate_bytes)) {        // s
    return std::nullopt;
  }
  Reader certificate_reader(certificate_bytes);
  const Certificate certificate{.id = pump_id,
                                .role = Role::kPump,
                                .public_key = certificate_reader.read_array<PublicKey>(),
                                .signature = certificate_reader.read_array<Signature>()};
  if (!verify_certificate(crypto_, identity_.root_key, certificate)) return std::nullopt;
  Bytes<kOfferBytes> offer_bytes{};
  if (!state.mix_shared_secret(ephemeral_private_key_, certificate.public_key) ||  // es
      !state.decrypt_and_hash(sealed_offer, offer_bytes)) {
    return std::nullopt;
  }
  Reader offer_reader(offer_bytes);
  const SessionOffer offer = read_offer(offer_reader);
  const auto* sent =
      std::ranges::find(sent_hellos_, offer_reader.read_array<HelloToken>(), &SentHello::token);
  if (sent == sent_hellos_.end()) sent = sent_hellos_.begin();
  return Result{state.split_keys(), offer, sent->sent_at};
}

std::optional<SessionHello> parse_session_hello(ByteView segment) {
  Reader reader(segment);
  if (SegmentType{reader.read_u8()} != SegmentType::kHello) return std::nullopt;
  const auto ephemeral_key = reader.read_array<PublicKey>();
  const auto certificate = parse_certificate(reader.read_view(kCertificateBytes));
  const auto token = reader.read_array<HelloToken>();
  if (!certificate || !reader.is_complete()) return std::nullopt;
  return SessionHello{ephemeral_key, *certificate, token};
}

std::optional<SessionResponse> SessionResponder::respond_to_hello(Crypto& crypto, Entropy& entropy,
                                                                  const Identity& identity,
                                                                  const SessionHello& hello,
                                                                  const SessionOffer& offer) {
  if (hello.certificate.role != Role::kController ||
      !verify_certificate(crypto, identity.root_key, hello.certificate)) {
    return std::nullopt;
  }
  if (served_ids_.full() || std::ranges::count(served_ids_, hello.certificate.id) > 0)
    served_ids_.clear();
  if (served_ids_.empty()) {
    ephemeral_private_key_ = entropy.generate_array<PrivateKey>();
    ephemeral_key_ = crypto.derive_public_key(ephemeral_private_key_);
  }
  served_ids_.push_back(hello.certificate.id);
  Segment reply;
  Writer(reply).write_u8(to_underlying(SegmentType::kHelloReply)).write_bytes(ephemeral_key_);

  const Segment hello_bytes = encode_session_hello(hello);
  SymmetricState state(crypto, identity.root_key, hello_bytes, ephemeral_key_);          // e
  if (!state.mix_shared_secret(ephemeral_private_key_, hello.ephemeral_key) ||           // ee
      !state.mix_shared_secret(ephemeral_private_key_, hello.certificate.public_key)) {  // se
    return std::nullopt;
  }
  ByteBuffer<kPumpCredentialBytes> credentials;
  Writer(credentials)
      .write_bytes(identity.certificate.public_key)
      .write_bytes(identity.certificate.signature);
  state.encrypt_and_hash(credentials, reply);                                 // s
  if (!state.mix_shared_secret(identity.private_key, hello.ephemeral_key)) {  // es
    return std::nullopt;
  }
  state.encrypt_and_hash(encode_offer(offer, hello.token), reply);
  return SessionResponse{state.split_keys(), reply};
}

}  // namespace fieldmesh
