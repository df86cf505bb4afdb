// Decides when this pump signs a new record, and what it says.
//
// What a question waits for is a statement: the result of a rotation, a challenge or an answer.
// Tables, statuses and heartbeats are routine summaries, which yield to the other pumps' records.
#pragma once

#include <functional>

#include "pump/confirmation_tracker.h"
#include "pump/summary_overlay.h"
#include "pump/table_encoder.h"

namespace fieldmesh {

/// What the publisher needs to know of the other pumps' tables.
struct FarmView {
  /// Sets the hashes of the census and Summary::missing_devices, after the other fields.
  std::function<void(Summary&)> complete_census;
  /// True if the controller has confirmed this pump's state to another pump.
  std::function<bool(NodeId)> is_confirmed_elsewhere;
};

/// Returns the wall time at Instant{}.
WallTime read_wall_origin(const PumpContext& context);

class SummaryPublisher {
 public:
  SummaryPublisher(const PumpContext& context, const SummarySource& source,
                   const DeviceSigner& signer, SummaryOverlay& overlay, FreshnessTracker& freshness,
                   ContactRecorder& contacts, FarmView farm);

  const ConfirmationTable& get_table() const { return table_; }
  const StateDigest& get_table_digest() const { return table_digest_; }
  /// Changes with get_table().
  std::uint64_t get_table_revision() const { return table_revision_; }
  bool has_published_result() const { return has_published_result_; }
  PumpStatus build_status() const;

  void set_host_status(HostStatus status) { host_status_ = std::move(status); }
  /// As in TableEncoder.
  void set_listed_table(ConfirmationTable table) { encoder_.set_listed_table(std::move(table)); }
  /// Makes a summary due as a changed table does.
  void mark_outdated();
  /// Another pump holds this record of an earlier boot, whose clock was ahead.
  void skip_version(SummaryVersion version);
  /// Makes a summary with a new clock id due.
  void renew_clock_id() { is_version_due_ = true; }
  /// The state is new.
  void handle_state_change();
  void refresh_table();
  void run_timers();
  Instant get_deadline() const;

 private:
  /// Why a record is due.
  struct Reasons {
    /// The last awaited controller has confirmed, or the confirmations have stalled just before.
    bool is_result = false;
    bool is_progress = false;
    /// A challenge, an answer, or the end of the wait for witnesses.
    bool is_demanded = false;
    /// The record may have new attachments.
    bool is_routine = false;

    bool needs_statement() const { return is_result || is_progress || is_demanded; }
  };

  Instant get_time() const { return context_.clock.get_time(); }
  SummaryVersion get_version() const;
  void update_progress();
  void refresh_status();
  /// A table without a change for this long names only controllers that are off or cut off.
  Duration get_stable_time() const;
  bool is_table_due() const;
  bool is_routine_due() const;
  Reasons list_reasons() const;
  /// The time until the next record, beyond a burst, given the size of the last.
  Duration get_publish_interval() const;
  /// The earliest time for a record that is no result.
  Instant get_earliest_time() const;
  void attach_table(const Reasons& reasons);
  void attach_status(const Reasons& reasons);
  void publish_record(const Reasons& reasons);
  void sign_record(RecordKind kind);

  const PumpContext& context_;
  const SummarySource& source_;
  const DeviceSigner& signer_;
  SummaryOverlay& overlay_;
  FreshnessTracker& freshness_;
  ContactRecorder& contacts_;
  FarmView farm_;
  ConfirmationTracker confirmations_{context_, source_};
  TableEncoder encoder_{overlay_.get_attachments()};
  StateDigest digest_;
  HostStatus host_status_;

  ConfirmationTable table_;
  StateDigest table_digest_{};
  std::uint64_t table_revision_ = 0;
  Instant table_changed_at_{};
  /// Of TableEncoder::encode_changes().
  std::size_t change_size_ = 0;
  /// Set while the last record has an older table, or older missing ids.
  std::optional<Instant> outdated_since_;
  Instant refresh_at_{};

  /// The last awaited controller of this state has confirmed it, and no record says so yet.
  bool is_result_due_ = false;
  bool has_published_result_ = true;
  /// The last table that a record had, if that was of the present state.
  std::optional<ConfirmationTable> published_table_;
  /// When one of the pump's own controllers last confirmed, and how many have.
  Instant confirmed_at_{};
  std::size_t confirmed_count_ = 0;
  bool is_progress_due_ = false;

  /// The last record, and the content of its status.
  Summary summary_;
  PumpStatus status_;
  std::size_t fragment_count_ = 0;
  /// The last record that was a summary.
  std::optional<SignedSummary> base_;
  Instant base_published_at_{};
  bool is_status_due_ = false;
  /// The next record is the first from `version_origin_`.
  bool is_version_due_ = true;
  /// That of the first record with the present clock id.
  SummaryVersion first_version_ = 0;
  Instant status_at_{};
  /// Of the last record that was no result, and of the last routine one.
  Instant limited_at_{};
  Instant routine_at_{};
  /// When the token bucket of records is full again.
  Instant bucket_full_at_{};
  Instant publish_at_ = kNever;
  /// The version at Instant{}.
  SummaryVersion version_origin_;
};

}  // namespace fieldmesh
