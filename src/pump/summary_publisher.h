// Decides when this pump signs a new summary, and what it says.
#pragma once

#include <functional>

#include "pump/contact_snapshot.h"
#include "pump/freshness_tracker.h"
#include "pump/pump_context.h"
#include "pump/pump_status.h"
#include "pump/summary_overlay.h"

namespace fieldmesh {

/// What the pump knows about its own controllers.
struct SummarySource {
  std::function<ConfirmationTable()> build_table;
  /// True if the controller's entry in build_table() is confirmed. It takes constant time.
  std::function<bool(NodeId)> is_confirmed;
  /// Asks a controller for a segment. Returns false if the mesh has no room for the request.
  std::function<bool(NodeId)> solicit_confirmation;
  /// Everything but PumpStatus::host.
  std::function<PumpStatus()> build_status;
};

class SummaryPublisher {
 public:
  SummaryPublisher(const PumpContext& context, SummarySource source, const DeviceSigner& signer,
                   SummaryOverlay& overlay, FreshnessTracker& freshness);

  const ConfirmationTable& get_table() const { return table_; }
  const StateDigest& get_table_digest() const { return table_digest_; }
  /// Changes with get_table().
  std::uint64_t get_table_revision() const { return table_revision_; }
  /// Of the present state. Empty if an earlier boot stored that state and left no snapshot.
  std::optional<ContactSnapshot>& get_snapshot() { return snapshot_; }
  bool has_published_result() const { return has_published_result_; }
  PumpStatus build_status() const;

  /// Takes the snapshot of an earlier boot, unless it is of another state.
  void restore_snapshot(ContactSnapshot snapshot);
  void set_host_status(HostStatus status) { host_status_ = std::move(status); }
  /// The controllers that the site list gives this pump, all confirmed.
  void set_listed_table(ConfirmationTable table) { listed_table_ = std::move(table); }
  void set_missing_ids(std::vector<NodeId> ids);
  /// Another pump holds this summary of an earlier boot, whose clock was ahead.
  void skip_version(SummaryVersion version);
  /// Returns true if the state is new.
  bool handle_state_change();
  void refresh_table();
  void run_timers();
  Instant get_deadline() const;

 private:
  Instant get_time() const { return context_.clock.get_time(); }
  void detect_clock_step();
  /// Without progress for this long, the merged confirmations have ended.
  Duration get_stall_time() const;
  void poll_confirmations();
  void solicit_confirmations();
  void refresh_status();
  bool is_table_due() const;
  bool is_summary_due() const;
  /// The time until the next summary, beyond a burst, given the size of the last.
  Duration get_publish_interval() const;
  void replace_table_attachments();
  void attach_table();
  void publish_summary();

  const PumpContext& context_;
  SummarySource source_;
  const DeviceSigner& signer_;
  SummaryOverlay& overlay_;
  FreshnessTracker& freshness_;
  /// As in ContactSnapshot.
  WallTime listening_since_;
  /// The wall time at Instant{}.
  WallTime wall_origin_;
  StateDigest digest_;
  std::optional<ContactSnapshot> snapshot_;
  bool is_snapshot_restored_ = false;
  HostStatus host_status_;

  ConfirmationTable table_;
  StateDigest table_digest_{};
  std::uint64_t table_revision_ = 0;
  Instant table_changed_at_{};
  /// Of the changes from `patched_table_` to `table_`.
  std::size_t change_size_ = 0;
  /// Set while the last summary has an older table, or older missing ids.
  std::optional<Instant> outdated_since_;
  std::vector<NodeId> awaited_ids_;
  /// The last awaited controller of this state has confirmed it, and no summary says so yet.
  bool is_result_due_ = false;
  bool has_published_result_ = true;
  Instant refresh_at_{};
  Instant poll_at_ = kNever;
  Instant solicit_at_ = kNever;
  Instant solicit_until_{};
  unsigned solicitation_count_ = 0;

  /// The last summary, and the content of its attachments.
  Summary summary_;
  std::size_t fragment_count_ = 0;
  ConfirmationTable listed_table_;
  ConfirmationTable base_table_;
  ConfirmationTable patched_table_;
  PumpStatus status_;
  std::vector<NodeId> missing_ids_;
  bool is_status_due_ = false;
  /// The next summary is the first from `version_origin_`.
  bool is_version_due_ = true;
  Instant status_at_{};
  Instant published_at_{};
  /// When the token bucket of summaries is full again.
  Instant bucket_full_at_{};
  Instant publish_at_ = kNever;
  /// The version at Instant{}.
  SummaryVersion version_origin_;
};

}  // namespace fieldmesh
