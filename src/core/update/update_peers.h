// The nodes that update messages are exchanged with: the neighbours, over their link sessions, and
// the peer of the frozen link. Every transmission to a peer takes a token from its budget.
#pragma once

#include <bitset>

#include "core/epoch/reconciler.h"
#include "core/update/frozen_link.h"

namespace fieldmesh {

/// A NeighborIndex, or kFrozenPeer.
using PeerIndex = std::uint8_t;
inline constexpr PeerIndex kFrozenPeer = kNeighborCapacity;
inline constexpr PeerIndex kPeerCount = kFrozenPeer + 1;
using PeerSet = std::bitset<kPeerCount>;

class UpdatePeers {
 public:
  UpdatePeers(Environment& environment, Links& links, const RevocationLog& revocations,
              const Reconciler& reconciler)
      : frozen_link(environment, links, revocations),
        environment_(environment),
        links_(links),
        revocations_(revocations),
        reconciler_(reconciler) {}

  /// True if the peer is alive and unrevoked, and has a token left.
  bool is_usable(PeerIndex peer) const;
  PeerSet get_usable_peers() const;
  /// True if the node itself may lack a revocation.
  bool is_withholding_parts() const;
  /// True if `peer` may get a chunk, or a manifest other than a cancellation. Such a part must not
  /// overtake a revocation, so neither end may be known or suspected to lack one.
  bool may_serve_parts(PeerIndex peer) const;
  /// The node has stored a part from the frozen link, which compares no revocation states.
  void record_frozen_part();
  NodeId get_id(PeerIndex peer) const;
  /// The expected transmissions. The frozen link keeps both receivers on, so it is the last resort.
  Cost get_cost(PeerIndex peer) const;
  /// When a failed transmission may be repeated.
  Instant get_retry_time(PeerIndex peer) const;
  /// The time between two requests to `peer`.
  Duration get_request_interval(PeerIndex peer) const;

  /// These three require is_usable().
  FrameBuffer seal_message(PeerIndex peer, ByteView message);
  void send_frames(PeerIndex peer, const Burst& frames);
  void send_status(PeerIndex peer, const UpdateStatus& status);

  void refund_token(PeerIndex peer) { budgets_[peer].refund_tokens(1); }
  void refill_budgets() { budgets_ = {}; }

  FrozenLink frozen_link;
  /// See Updater::set_parts_predate_revocations().
  bool do_parts_predate_revocations = false;

 private:
  /// A series of parts from the frozen link.
  struct FrozenTransfer {
    NodeId source_id{};
    Instant started_at{};
    Instant last_part_at{};
    /// It has begun while the state of an earlier source was unknown.
    bool has_earlier_source = false;
  };

  /// True while the source of the last transfer may have an order that the node lacks.
  bool is_awaiting_source_state() const;

  Environment& environment_;
  Links& links_;
  const RevocationLog& revocations_;
  const Reconciler& reconciler_;
  std::optional<FrozenTransfer> transfer_;
  /// A new session does not refill its entry, because an insider can start any number.
  std::array<RateLimiter<kUpdatePeerRate>, kPeerCount> budgets_{};
};

}  // namespace fieldmesh
