// Gives every pump a copy of every other pump's summary, so that each can tell whether the whole
// farm has confirmed its revocation state. docs/summaries.md explains the protocol.
#pragma once

#include "pump/heard_devices.h"
#include "pump/summary_publisher.h"

namespace fieldmesh {

struct PumpReport : PumpContact {
  NodeId pump_id{};
  /// The state in its latest summary.
  std::optional<StateDigest> digest;
  /// Its last complete table, and the state for which that is.
  ConfirmationTable controllers;
  StateDigest table_digest{};
  /// When the first table for `table_digest` arrived, or the first without an awaited controller.
  Instant table_received_at{};
  /// Converts the times of that pump to this pump's wall clock.
  WallTime::duration clock_offset{};
  /// As in Summary.
  std::optional<WallTime> state_changed_at;
  std::optional<WallTime> listening_since;
  bool is_unconfirmed = false;
  /// Its summary is of this pump's boot, and names the missing devices that this pump must count.
  bool has_checked_table = false;
  /// Its last complete status, and the earliest time at which that was still current.
  std::optional<PumpStatus> status;
  std::optional<Instant> status_at;

  /// True if `controller` belongs to this report's pump, and has confirmed `state` to it.
  bool has_own_confirmation(NodeId controller, const StateDigest& state) const;
};

class SummaryExchange final : private OverlayListener {
 public:
  SummaryExchange(const PumpContext& context, SummarySource source, HeardDevices heard_devices);
  SummaryExchange(const SummaryExchange&) = delete;
  SummaryExchange& operator=(const SummaryExchange&) = delete;

  /// Takes the pump of each controller in the site list. Most tables differ little from that list,
  /// so pumps that have the same one exchange only the differences.
  void set_listed_pumps(const std::map<NodeId, NodeId>& pump_ids);
  void handle_segment(NodeId origin, ByteView segment);
  void handle_state_change();
  void run_timers();
  Instant get_deadline() const;

  /// Returns the pump's own report, followed by those of the unrevoked pumps that it has ever heard
  /// of. They are valid until the next non-const call.
  std::vector<const PumpReport*> list_reports() const;
  /// Brings the reports up to date, but for this pump's own status.
  void refresh_reports();
  void refresh_status(NodeId pump_id);
  /// Asks each pump that was last heard before `time` for a new summary.
  void challenge_pumps(Instant time);
  Duration get_challenge_timeout() const { return freshness_.get_timeout(); }
  /// Changes whenever the lockout answer may.
  std::uint64_t get_revision() const { return revision_ + publisher_.get_table_revision(); }
  SummaryPublisher& get_publisher() { return publisher_; }
  const HeardDevices& get_heard_devices() const { return heard_devices_; }
  Instant get_time() const { return context_.clock.get_time(); }
  WallTime get_wall_time() const { return context_.wall_clock.get_wall_time(); }

 private:
  struct Peer {
    PumpReport report;
    /// What `report.controllers` and `report.status` were decoded from.
    AttachmentId table;
    AttachmentId table_patch;
    ByteVector table_changes;
    AttachmentId status;
    SummaryVersion table_version = 0;
    std::uint32_t clock_id = 0;
    /// The latest time on this pump's clock that Summary::state_changed_at may mean.
    std::optional<WallTime> ordered_at;
    /// As the last update_contacts() has found it.
    std::optional<Instant> unreachable_since;
    /// An earlier boot's table may list controllers that the pump has lost with its disk.
    bool has_table_of_boot = false;
    /// The state of its last urgent summary.
    StateDigest completed_digest{};

    bool lists_id(NodeId id) const {
      return has_table_of_boot && find_table_entry(report.controllers, id) != nullptr;
    }
  };

  void handle_pump(NodeId pump_id) override;
  void handle_summary(const SignedSummary& summary) override;
  void handle_attachment() override;
  void handle_link_loss(NodeId pump_id) override;

  void apply_table(Peer& peer, const Summary& summary);
  void apply_status(Peer& peer, const Summary& summary);
  bool is_listed(NodeId id) const;
  bool is_missing(NodeId id, NodeId reporter) const;
  std::vector<NodeId> list_missing_ids() const;
  /// Keeps the time of the order, in case the pumps that got it first lose their disks.
  void adopt_order_time(const Peer& peer);
  void copy_contact(PumpReport& report);
  void update_contacts();
  /// Repeats until every pump has completed the new state.
  void wake_paths();

  const PumpContext& context_;
  HeardDevices heard_devices_;
  DeviceSigner signer_;
  SummaryOverlay overlay_;
  FreshnessTracker freshness_;
  SummaryPublisher publisher_;
  PumpReport own_report_;
  std::map<NodeId, Peer> peers_;
  std::uint64_t revision_ = 0;
  /// A table of another pump has gained or lost an id since the last list_missing_ids().
  bool has_new_ids_ = true;
  std::size_t own_id_count_ = 0;
  Instant check_at_{};
  Instant wake_at_ = kNever;
  /// Set until the pumps that have not shown the new state have been challenged.
  std::optional<Instant> state_changed_at_;
  /// Empty unless this boot has taken the ContactSnapshot.
  std::optional<Instant> snapshot_at_;
};

}  // namespace fieldmesh
