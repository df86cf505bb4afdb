// Takes a ContactSnapshot at each change of the revocation state, and keeps it true afterwards.
#pragma once

#include <set>

#include "pump/contact_snapshot.h"
#include "pump/freshness_tracker.h"
#include "pump/pump_context.h"
#include "pump/pump_status.h"

namespace fieldmesh {

/// What the pump knows about its own controllers.
struct SummarySource {
  std::function<ConfirmationTable()> build_table;
  /// True if the controller's entry in build_table() is unconfirmed, and it reports to this pump
  /// as its owner or its standby. It takes constant time.
  std::function<bool(NodeId)> is_confirmation_due;
  /// Asks a controller for a segment. Returns false if the mesh has no room for the request.
  std::function<bool(NodeId)> solicit_confirmation;
  /// Everything but PumpStatus::host.
  std::function<PumpStatus()> build_status;
  /// Returns when this boot last heard a controller of build_table().
  std::function<std::optional<Instant>(NodeId)> find_contact_time;
  /// True while the pump waits for witnesses.
  std::function<bool()> is_waiting;
};

class ContactRecorder {
 public:
  ContactRecorder(const PumpContext& context, const SummarySource& source,
                  const FreshnessTracker& freshness);

  /// Of the present state. Empty if an earlier boot stored that state and left no snapshot.
  const std::optional<ContactSnapshot>& get_snapshot() const { return snapshot_; }
  /// Changes with get_snapshot().
  std::uint64_t get_revision() const { return revision_; }
  /// True if this boot has stored the present state.
  bool has_new_state() const { return snapshot_at_.has_value(); }
  /// Until then, devices that a healed partition had cut off may still appear.
  Instant get_settle_time() const;
  /// Returns the fields of a summary that is signed now.
  std::optional<OrderEvidence> make_evidence() const;
  /// Returns SummarySource::build_table(), with its times on the clock of the snapshot.
  ConfirmationTable build_table();

  /// Takes the snapshot of an earlier boot, unless it is of another state.
  void restore_snapshot(ContactSnapshot snapshot);
  /// `previous_table` is that of the state before. The FreshnessTracker must still have the pumps
  /// that the new state revokes. Returns false if the state is not new.
  bool handle_state_change(const ConfirmationTable& previous_table);
  /// The FreshnessTracker has taken `summary`.
  void handle_summary(const Summary& summary);
  /// The pump has not opened a segment that names `origin`, because it waits for witnesses.
  void record_discarded_segment(NodeId origin);
  /// A longer gap between two calls than kMaxListeningGap is a pause of the process.
  void update_listening();
  void add_settled_silence(ContactSnapshot::SettledSilence silence);
  /// Fills in the ids of the latest Revocation. It enumerates all revoked ids if they have changed.
  void index_revocations();

 private:
  /// The last summary of another pump that had this pump's state.
  struct SharedState {
    StateDigest digest{};
    std::optional<Instant> signed_at;
  };

  Instant get_time() const { return context_.clock.get_time(); }
  WallTime to_snapshot_time(Instant time) const;
  std::optional<Instant> find_contact_time(NodeId id) const;
  void date_contacts(ConfirmationTable& table) const;
  void detect_heal(const ConfirmationTable& table);
  void record_pump_contacts();
  /// Keeps the revocations of `previous`, which was taken at `previous_at`.
  void inherit_revocations(ContactSnapshot previous, Instant previous_at);
  void remove_silent_pump(NodeId pump_id);
  void compare_order_time(NodeId pump_id, const OrderEvidence& evidence, Instant heard_at);
  void bound_revocation_times(const Summary& summary, Instant heard_at);

  const PumpContext& context_;
  const SummarySource& source_;
  const FreshnessTracker& freshness_;
  Instant started_at_;
  Instant listening_since_;
  Instant listening_checked_at_;
  std::map<NodeId, Instant> discard_times_;
  StateDigest digest_;
  StateDigest previous_digest_{};
  std::optional<ContactSnapshot> snapshot_;
  /// Empty unless this boot has taken `snapshot_`.
  std::optional<Instant> snapshot_at_;
  std::uint64_t revision_ = 0;
  /// The controllers that had confirmed the previous state, and were silent at the order.
  std::vector<NodeId> newly_silent_ids_;
  std::map<NodeId, SharedState> shared_states_;
  /// As of the last index_revocations(), ascending.
  std::vector<NodeId> revoked_ids_;
  bool has_unindexed_ids_ = false;
};

}  // namespace fieldmesh
