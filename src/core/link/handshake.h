// The neighbour handshake: static-static X25519 with a nonce and a key confirmation from each side.
//
//   A -> B  kHello         nonce A, certificate A, demand, A's sample phase, A's session name,
//   epoch B -> A  kHelloReply    nonce B, certificate B, B's session name, epoch, tag A -> B
//   kHelloConfirm  nonce A, tag
//
// An introduction follows the reply and the confirmation. Only A can open that of the reply, so B
// need not wait for A's proof.
//
// A node keeps its nonce for a neighbour until a session uses it. A replayed hello therefore
// changes no state, and a replayed reply or confirmation fails its tag. A node ignores a hello or
// reply that names its own session. So a hello can be sent on any suspicion, and a forged one
// cannot make two nodes replace a session that they share.
//
// See docs/links.md#handshake.
#pragma once

#include "core/link/flood_sampler.h"
#include "core/link/hello_throttle.h"
#include "core/link/link_keys.h"
#include "core/link/links.h"
#include "core/link/neighbor_schedule.h"
#include "core/link/status_exchange.h"

namespace fieldmesh {

enum class LinkDemand : std::uint8_t {
  kOptional = 0,  // Accepted below kOptionalSessionCount.
  kUseful = 1,    // One end already has a session. Accepted below kMaxSessionCount.
  kRequired = 2,  // The only known way to a route or a key. It may evict another link.
};

class Handshake final : public FrameSource {
 public:
  Handshake(Environment& environment, Links& links, StatusExchange& statuses)
      : schedule_(environment),
        environment_(environment),
        links_(links),
        neighbors_(links.neighbors),
        statuses_(statuses) {}

  /// Starts a handshake with a node that was heard without a session, if the link is worth it.
  void request_session(NodeId id, std::int8_t snr_db, LinkDemand demand,
                       std::optional<Instant> sampled_at);
  /// Replaces the session with `neighbor` if the neighbour has lost it.
  void check_session(const Neighbor& neighbor);
  /// Keeps the strength and phase of a node without a session for send_required_hello(). Returns
  /// null if all table entries are in use.
  const Neighbor* record_candidate(NodeId id, std::int8_t snr_db,
                                   std::optional<Instant> sampled_at);
  /// Sends one hello now, if the table has room for the link. The Transmitter must be idle.
  void send_required_hello(const Neighbor& neighbor, StrobeLength length);
  /// True while the neighbour probably lacks the session that this node has started.
  bool is_confirming(const Neighbor& neighbor) const {
    const Peer& peer = peers_[neighbor.index];
    return peer.is_answer_pending && peer.pending_type == FrameType::kHelloConfirm;
  }
  /// The caller has checked that the source is not revoked.
  void handle_frame(const Frame& frame, std::int8_t snr_db, Instant received_at);

  void handle_state_change() { flood_sampler_.reset_budget(); }

  Instant get_transmit_deadline() const override { return schedule_.get_deadline(); }
  void transmit_next(Instant now) override;
  bool has_background_frame() const override { return schedule_.has_deferred(); }
  void transmit_background_frame(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  static constexpr std::size_t kSignalClassCount = 16;

  struct Budget {
    RateLimiter<kHandshakeRate> steps;  // Caused by received hellos and replies.
    Instant next_hello_at{};
  };

  /// What the reply to a hello depends on.
  struct Hello {
    HandshakeNonce nonce{};
    std::optional<Instant> sampled_at;
    Epoch epoch{};
    std::int8_t snr_db = 0;
    bool needs_weak_link = false;
  };

  struct Peer {
    /// Unauthenticated, so it replaces Neighbor::sampled_at only with a new session.
    std::optional<Instant> sampled_at;
    Instant reserved_until{};
    /// Replies once the certificate is verified. They cost no public-key operation.
    RateLimiter<kKnownPeerReplyRate> reply_budget;
    std::optional<SymmetricKey> static_secret;  // Set once the certificate is verified.
    /// The last bytes of that certificate. A hello with others is dropped at no cost.
    Tag certificate_suffix{};
    HandshakeNonce own_nonce{};
    /// What the pending frame needs: the peer's nonce for a reply, ours as used for a confirmation.
    HandshakeNonce pending_nonce{};
    /// The next frame counter of any session with `own_nonce`. A replayed hello gives the same keys
    /// again, so the introductions of all replies share it.
    std::uint32_t send_counter = 0;
    /// These two are from the frame that the pending one answers.
    Epoch epoch{};
    std::int8_t snr_db = 0;
    /// The last hello that arrived during another answer. Anyone can forge one, so it waits.
    std::optional<Hello> queued_hello;
    FrameType pending_type = FrameType::kHello;
    /// A reply or confirmation is scheduled or being sent.
    bool is_answer_pending = false;
    LinkDemand demand = LinkDemand::kOptional;
    /// The node has sent a hello, so one reply needs no budget, which a flood may have used up.
    bool is_solicited = false;
    /// That hello was for a key or a route, so a flood in the peer's name is sampled.
    bool is_required = false;
    bool is_probable_replay = false;
    /// The peer's last hello or reply was weak, and the link is not optional.
    bool needs_weak_link = false;

    bool is_weak_answer() const { return needs_weak_link && pending_type != FrameType::kHello; }
  };

  void handle_hello(const Frame& frame, std::int8_t snr_db, Instant received_at);
  void handle_proof(const Frame& frame, std::int8_t snr_db);
  void schedule_reply(const Neighbor& neighbor, const Hello& hello);
  /// Ends the attempts of a reply or confirmation, and answers the queued hello.
  void finish_answer(const Neighbor& neighbor);
  StrobeLength choose_answer_length(const Neighbor& neighbor) const;
  Burst build_reply(const Neighbor& neighbor);
  Burst build_confirmation(Neighbor& neighbor);
  void send_hello(const Neighbor& neighbor, std::optional<Instant> strobe_at, StrobeLength length);
  unsigned get_attempt_limit(const Peer& peer) const;
  bool meets_snr_threshold(std::int8_t snr_db, LinkDemand demand) const;
  bool has_capacity(NodeId id, LinkDemand demand) const;
  Tag compute_session_name(const Neighbor& neighbor) const;
  bool has_hello_tag(const Neighbor& sender, const HandshakeNonce& nonce, const Tag& tag) const;
  bool consume_budget(const Neighbor* sender, std::int8_t snr_db);
  static std::size_t get_signal_class(std::int8_t snr_db) {
    return static_cast<std::uint8_t>(snr_db) % kSignalClassCount;
  }
  Budget& get_budget(std::int8_t snr_db);
  Neighbor& find_or_add_neighbor(NodeId id);
  std::optional<SymmetricKey> authenticate_certificate(NodeId id, ByteView certificate_bytes);
  void record_certificate(Neighbor& neighbor, ByteView certificate_bytes,
                          const SymmetricKey& static_secret);
  void schedule_frame(const Neighbor& neighbor, FrameType type, Duration delay = {});

  NeighborSchedule schedule_;
  Environment& environment_;
  Links& links_;
  NeighborTable& neighbors_;
  StatusExchange& statuses_;
  /// A first contact cannot be authenticated cheaply. Budgets are separate per signal strength,
  /// so a flood from one transmitter does not use up those of most honest nodes.
  std::array<Budget, kSignalClassCount> budgets_{};
  /// Hellos since the last session at that strength. Weak links, which lose most, are not counted.
  std::array<std::uint8_t, kSignalClassCount> unanswered_hello_counts_{};
  /// Bounds the sum over all strengths, for a transmitter that sweeps its power.
  RateLimiter<kFirstContactRate> first_contact_budget_;
  RateLimiter<kWeakReplyRate> weak_reply_budget_;
  /// Replies to hellos with a valid tag, which only a replay can use up.
  RateLimiter<kKnownPeerReplyRate> tagged_hello_budget_;
  FloodSampler flood_sampler_;
  Instant last_hello_at_{};
  HelloThrottle throttle_;
  unsigned unanswered_hello_count_ = 0;
  PerNeighbor<Peer> peers_{};
};

}  // namespace fieldmesh
