// A session with one node of the same network and any protocol version, for update messages only.
// Its frames and keys are frozen, and share nothing with the link layer's; see docs/updates.md.
#pragma once

#include "core/epoch/revocation_log.h"
#include "core/link/links.h"
#include "core/update/update_limits.h"
#include "core/update/update_messages.h"

namespace fieldmesh {

class FrozenLink {
 public:
  FrozenLink(Environment& environment, Links& links, const RevocationLog& revocations)
      : environment_(environment), links_(links), revocations_(revocations) {}

  bool has_session() const;
  NodeId get_peer_id() const { return peer_id_; }

  /// Schedules a hello to `id`, unless another session is in use or the budget is exhausted.
  void request_session(NodeId id);
  void handle_hello(const Frame& frame);
  /// Returns true if the frame completes a session that this node has requested.
  [[nodiscard]] bool handle_reply(const Frame& frame);
  /// The session has served its purpose, so its handshake does not count against the budgets.
  void record_progress();

  /// Requires has_session().
  FrameBuffer seal_message(ByteView message);
  std::optional<EncodedUpdateMessage> open_message(const Frame& frame);
  void send_frames(const Burst& frames);
  void stay_awake();

  /// When send_handshake_frame() is due. It repeats a hello that has had no reply.
  Instant get_handshake_deadline() const;
  void send_handshake_frame();

 private:
  using Nonce = Bytes<16>;
  enum class State : std::uint8_t { kIdle, kAwaitingReply, kAwaitingProof, kEstablished };

  struct Greeting {
    Certificate certificate;
    Nonce nonce{};
  };

  Duration get_awake_time() const;
  bool is_allowed_peer(NodeId id) const;
  bool is_in_use() const;
  std::optional<Greeting> parse_greeting(const Frame& frame) const;
  /// Verifies the certificate and replaces the key.
  bool derive_key(const Greeting& peer, const Nonce& own_nonce, bool is_initiator);

  Environment& environment_;
  Links& links_;
  const RevocationLog& revocations_;
  State state_ = State::kIdle;
  bool is_refundable_ = false;
  std::uint8_t hello_count_ = 0;
  std::optional<FrameType> pending_type_;
  NodeId peer_id_{};
  Nonce own_nonce_{};
  SymmetricKey key_;
  std::uint32_t send_counter_ = 0;
  std::uint32_t receive_counter_ = 0;
  /// The node's own last frame. The peer's do not count, so that they cannot hold the session.
  Instant used_at_{};
  RateLimiter<kFrozenHandshakeRate> hello_budget_;
  RateLimiter<kFrozenHandshakeRate> reply_budget_;
};

}  // namespace fieldmesh
