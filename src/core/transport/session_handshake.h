// The handshake between a controller and its pump. It follows the Noise pattern IX, with a
// certificate in place of each bare static key:
//
//   hello  -> e, s
//   reply  <- e, ee, se, s, es
//
// A hello proves nothing, so the pump uses the keys only after a segment has arrived under them.
//
// See docs/transport.md#sessions.
#pragma once

#include <optional>

#include "core/identity/identity.h"
#include "core/platform/platform.h"
#include "core/transport/inventory.h"
#include "core/transport/segment.h"

namespace fieldmesh {

/// Changes whenever a pump may have lost what it stored about a controller: when it starts from an
/// empty disk, or from one that its host knows to be restored.
enum class DiskGeneration : std::uint32_t {};

/// The encrypted payload of a reply.
struct SessionOffer {
  /// The controller sends nothing until it has reached this epoch.
  Epoch epoch{};
  ResumePoint resume_point;
  PumpTime time{};
  /// The controller's position in the pump's messages, as last acknowledged.
  MessageId acknowledged_position;
  /// As StreamRequest::first and StreamRequest::anchor, for commands.
  MessageId first_command;
  std::optional<StreamId> command_anchor;
  /// The first bytes of the pump's state digest.
  Bytes<4> state_prefix{};
  DiskGeneration disk_generation{};
  /// Many other handshakes have just been slow, so a further clock sample would be as late.
  bool is_congested = false;
};

/// Random in each copy of a hello. The reply echoes that of the copy that it was made for, so a
/// relay cannot make a reply seem to answer a later copy.
using HelloToken = Bytes<3>;

/// The controller's side of one handshake.
class SessionInitiator {
 public:
  struct Result {
    SessionKeys keys;
    SessionOffer offer;
    /// The pump has read SessionOffer::time after this instant.
    Instant hello_sent_at{};
  };

  SessionInitiator(Crypto& crypto, Entropy& entropy, const Identity& identity);

  /// Returns a copy that is sent at `now`. Copies differ only in the token, and need no public-key
  /// work.
  Segment make_hello(Instant now);
  /// Succeeds only for a reply to this hello from `pump_id`.
  [[nodiscard]] std::optional<Result> open_reply(ByteView reply, NodeId pump_id) const;

 private:
  struct SentHello {
    HelloToken token{};
    Instant sent_at{};
  };

  Crypto& crypto_;
  Entropy& entropy_;
  const Identity& identity_;
  PrivateKey ephemeral_private_key_;
  PublicKey ephemeral_public_key_;
  /// The first copy and the latest ones.
  StaticVector<SentHello, 8> sent_hellos_;
};

struct SessionHello {
  PublicKey ephemeral_key{};
  Certificate certificate;  // Unverified.
  HelloToken token{};

  /// True for all copies of one hello.
  bool operator==(const SessionHello& other) const {
    return ephemeral_key == other.ephemeral_key && certificate == other.certificate;
  }
};

[[nodiscard]] std::optional<SessionHello> parse_session_hello(ByteView segment);

struct SessionResponse {
  SessionKeys keys;
  Segment reply;
};

/// The pump's side of all its handshakes.
///
/// One ephemeral key serves several controllers, which saves one of five public-key operations. It
/// serves each only once, so no two handshakes have the same keys, even for a replayed hello.
class SessionResponder {
 public:
  /// Returns nullopt unless the hello has a controller's valid certificate.
  [[nodiscard]] std::optional<SessionResponse> respond_to_hello(Crypto& crypto, Entropy& entropy,
                                                                const Identity& identity,
                                                                const SessionHello& hello,
                                                                const SessionOffer& offer);

 private:
  PrivateKey ephemeral_private_key_;
  PublicKey ephemeral_key_{};
  /// The controllers that have had `ephemeral_key_`.
  StaticVector<NodeId, 64> served_ids_;
};

}  // namespace fieldmesh
