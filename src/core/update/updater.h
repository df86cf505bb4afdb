// Spreads signed images and activations in the background, and tells the host when to install one.
// See docs/updates.md.
#pragma once

#include "core/epoch/reconciler.h"
#include "core/update/activation_guard.h"
#include "core/update/update_advertiser.h"
#include "core/update/update_fetcher.h"
#include "core/update/update_server.h"

namespace fieldmesh {

class Updater final : public FrameSource {
 public:
  /// `platform.flash` is not null.
  Updater(Environment& environment, const UpdatePlatform& platform, Links& links,
          const RevocationLog& revocations, const Reconciler& reconciler);

  // ---- For the host ----

  const UpdateStore& get_store() const { return store_; }
  const FirmwareReport& get_report() const { return report_; }
  /// The operator's hand-over: a manifest, and then each chunk that the store lacks.
  [[nodiscard]] UpdateResult submit_manifest(const UpdateManifest& manifest);
  [[nodiscard]] UpdateResult submit_chunk(const ChunkMessage& message);
  /// Has the corrupt chunks of both slots fetched again. Reads all of them.
  void verify_slots();
  /// True if an activation selects the node, the neighbours have had time to fetch it, and the
  /// ActivationGuard expects no withdrawal.
  bool is_activation_due() const;
  /// The host has begun to install the image before this boot, so a withdrawal would be too late.
  void resume_installation();
  /// True while the node serves no neighbour anything but a cancellation.
  bool is_withholding_parts() const { return peers_.is_withholding_parts(); }
  /// Durably marks the newest image. Returns false on an I/O error.
  [[nodiscard]] bool mark_image(UpdateSlot::Mark mark);
  /// True once a peer has answered since the boot, which proves that a later update can arrive.
  bool has_reached_peer() const { return peer_heard_at_ != kNever; }
  void end_trial();

  // ---- For the node ----

  /// An order may have moved the controller from or back to a pump that the activation names.
  void handle_state_change();
  /// True says that the stored parts are older than any revocation that the node may lack. A pump
  /// then serves them without witnesses, until it stores another part. If it holds an image, the
  /// parts of an activation do not count, and are served too.
  void set_parts_predate_revocations(bool do_predate) {
    peers_.do_parts_predate_revocations = do_predate;
  }
  /// Takes the frames of is_frozen().
  void handle_frozen_frame(const Frame& frame);
  void handle_link_frame(const AuthenticatedFrame& frame);
  void handle_link_change(const LinkEvent& event);
  Instant run_timers(Instant now) { return now < timer_at_ ? timer_at_ : run_due_timers(now); }

  Instant get_transmit_deadline() const override {
    return std::min(transmit_at_, get_serving_time());
  }
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  enum class Sender : std::uint8_t { kOther, kServer, kFetcher, kGuard };

  /// Until it is reconciled, the node may not know that a requester is revoked. Without a neighbour
  /// of its own version it never is.
  Instant get_serving_time() const {
    if (serve_at_ == kNever || reconciler_.is_reconciled()) return serve_at_;
    return std::max(serve_at_, Instant{kUnreconciledServingDelay});
  }
  void handle_advert(const Frame& frame);
  void handle_message(PeerIndex peer, ByteView bytes);
  void handle_status(PeerIndex peer, const UpdateStatus& status);
  bool needs_trial_peer() const;
  /// True if the activated image would fail its trial, because no node could answer it.
  bool lacks_peer_for_trial() const;
  bool is_requested_from_bootloader() const;
  void retry_unstored_manifests();
  NodeId find_selectable_pump() const;
  /// When the activation is due, or kNever.
  Instant get_start_time() const;
  Instant run_due_timers(Instant now);
  /// Ends each handler: announces what has changed in the store, and recomputes the deadlines.
  void finish_step();
  void announce_progress(const UpdateProgress& progress);
  void refresh_image_state();

  // Every round of timers reads these four.
  FirmwareReport report_;
  Instant serve_at_ = kNever;
  Instant timer_at_ = kNever;
  Instant transmit_at_ = kNever;
  Environment& environment_;
  Links& links_;
  const RevocationLog& revocations_;
  const Reconciler& reconciler_;
  UpdateStore store_;
  UpdatePeers peers_;
  UpdateServer server_;
  UpdateFetcher fetcher_;
  UpdateAdvertiser advertiser_;
  ActivationGuard guard_;
  RateLimiter<kAdvertResponseRate> advert_budget_;
  UpdateProgress announced_progress_;
  Instant progressed_at_{};
  Instant activate_at_ = kNever;
  Instant store_retry_at_ = kNever;
  Instant peer_heard_at_ = kNever;
  Sender sender_{};
};

}  // namespace fieldmesh
