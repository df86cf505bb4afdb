// Delays an activation while a newer file that withdraws it may be on its way.
//
// Two cases suggest such a file. A peer has named it. Or the node has booted with the activation,
// and so has every neighbour, so that all of them may have been off when the file was staged.
#pragma once

#include "core/update/update_peers.h"
#include "core/update/update_store.h"

namespace fieldmesh {

class ActivationGuard {
 public:
  ActivationGuard(Environment& environment, UpdatePeers& peers, const UpdateStore& store);

  /// No image starts before this time.
  Instant get_release_time() const;
  /// A peer has named `claim`.
  void record_claim(const UpdateProgress& claim);
  /// The node has got a newer manifest of `kind`.
  void handle_new_revision(UpdateKind kind);
  /// Tells the farm of an image that its source withholds. Takes effect once for each image that
  /// the node gets, which bounds the frames and the delay that a thief can cause.
  void announce_withheld_image(Revision revision);
  /// Asks a new neighbour whether it has restarted too.
  void query_neighbor(PeerIndex peer);
  void end_restart_delay() { restart_delay_end_ = {}; }

  /// Returns false if `bytes` are another message than a notice. The frozen link carries none.
  [[nodiscard]] bool handle_notice(PeerIndex peer, ByteView bytes);
  Instant get_transmit_deadline() const { return recipients_.any() ? notice_at_ : kNever; }
  void transmit_next();
  void handle_transmit_result(const TransmitResult& result);

 private:
  bool has_open_claim() const;
  /// True if the node may have missed a withdrawal of its activation while it was off.
  bool has_restarted_recently() const;

  Environment& environment_;
  UpdatePeers& peers_;
  const UpdateStore& store_;
  /// The highest revision of each kind that a peer has named.
  std::array<Revision, kUpdateKinds.size()> claimed_revisions_{};
  Instant claim_expires_at_{};
  Revision withheld_revision_{};
  /// The activation that the node has booted with, or 0 once it has a newer one.
  Revision boot_activation_;
  Instant restart_delay_end_{};
  Instant notice_at_{};
  PeerSet recipients_;
  PeerIndex last_recipient_ = 0;
};

}  // namespace fieldmesh
