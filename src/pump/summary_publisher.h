// Decides when this pump signs a new summary, and what it says.
#pragma once

#include <functional>

#include "pump/confirmation_tracker.h"
#include "pump/summary_overlay.h"

namespace fieldmesh {

class SummaryPublisher {
 public:
  /// `complete_census` sets Summary::device_hash and `missing_devices`, after the other fields.
  SummaryPublisher(const PumpContext& context, const SummarySource& source,
                   const DeviceSigner& signer, SummaryOverlay& overlay, FreshnessTracker& freshness,
                   ContactRecorder& contacts, std::function<void(Summary&)> complete_census);

  const ConfirmationTable& get_table() const { return table_; }
  const StateDigest& get_table_digest() const { return table_digest_; }
  /// Changes with get_table().
  std::uint64_t get_table_revision() const { return table_revision_; }
  bool has_published_result() const { return has_published_result_; }
  PumpStatus build_status() const;

  void set_host_status(HostStatus status) { host_status_ = std::move(status); }
  /// The controllers that the site list gives this pump, all confirmed.
  void set_listed_table(ConfirmationTable table) { listed_table_ = std::move(table); }
  /// Makes a summary due as a changed table does.
  void mark_outdated();
  /// Another pump holds this summary of an earlier boot, whose clock was ahead.
  void skip_version(SummaryVersion version);
  /// The state is new.
  void handle_state_change();
  void refresh_table();
  void run_timers();
  Instant get_deadline() const;

 private:
  Instant get_time() const { return context_.clock.get_time(); }
  void refresh_status();
  bool is_table_due() const;
  bool is_summary_due() const;
  /// The time until the next summary, beyond a burst, given the size of the last.
  Duration get_publish_interval() const;
  void replace_table_attachments();
  void attach_table();
  void publish_summary();

  const PumpContext& context_;
  const SummarySource& source_;
  const DeviceSigner& signer_;
  SummaryOverlay& overlay_;
  FreshnessTracker& freshness_;
  ContactRecorder& contacts_;
  std::function<void(Summary&)> complete_census_;
  StateDigest digest_;
  HostStatus host_status_;

  ConfirmationTable table_;
  StateDigest table_digest_{};
  std::uint64_t table_revision_ = 0;
  Instant table_changed_at_{};
  /// Of the changes from `patched_table_` to `table_`.
  std::size_t change_size_ = 0;
  /// Set while the last summary has an older table, or older missing ids.
  std::optional<Instant> outdated_since_;
  ConfirmationTracker confirmations_{context_, source_};
  /// The last awaited controller of this state has confirmed it, and no summary says so yet.
  bool is_result_due_ = false;
  bool has_published_result_ = true;
  Instant refresh_at_{};

  /// The last summary, and the content of its attachments.
  Summary summary_;
  std::size_t fragment_count_ = 0;
  ConfirmationTable listed_table_;
  ConfirmationTable base_table_;
  ConfirmationTable patched_table_;
  PumpStatus status_;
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
