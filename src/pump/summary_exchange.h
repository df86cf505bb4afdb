// Gives every pump a copy of every other pump's summary, so that each can tell whether the whole
// farm has confirmed its revocation state. docs/summaries.md explains the protocol.
#pragma once

#include "pump/device_census.h"
#include "pump/silence_proof.h"
#include "pump/summary_publisher.h"

namespace fieldmesh {

class SummaryExchange final : private OverlayListener {
 public:
  SummaryExchange(const PumpContext& context, SummarySource source, HeardDevices heard_devices);
  SummaryExchange(const SummaryExchange&) = delete;
  SummaryExchange& operator=(const SummaryExchange&) = delete;

  /// Takes the pump of each controller in the site list. Most tables differ little from that list,
  /// so pumps that have the same one exchange only the differences.
  void set_listed_pumps(const std::map<NodeId, NodeId>& pump_ids);
  /// As in DeviceCensus. `pump_ids` are those of the list's pumps.
  void set_site_list(std::set<NodeId> listed_ids, std::set<NodeId> replaced_ids,
                     std::set<NodeId> pump_ids);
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
  /// Asks each pump for a new summary that was last heard before `time`, or that has this pump's
  /// state and another DeviceCensus. Unless `pump_ids` is empty, it asks only those.
  void challenge_pumps(Instant time, std::span<const NodeId> pump_ids = {});
  /// As fieldmesh::prove_silence(), as of the last refresh_reports().
  SilenceProof prove_silence(std::span<const NodeId> revoked_ids);
  Duration get_challenge_timeout() const { return freshness_.get_timeout(); }
  /// Changes whenever the lockout answer may.
  std::uint64_t get_revision() const { return revision_ + publisher_.get_table_revision(); }
  SummaryPublisher& get_publisher() { return publisher_; }
  ContactRecorder& get_contacts() { return contacts_; }
  const HeardDevices& get_heard_devices() const { return heard_devices_; }
  Instant get_time() const { return context_.clock.get_time(); }
  WallTime get_wall_time() const { return context_.wall_clock.get_wall_time(); }

 private:
  struct Peer {
    PumpReport report;
    /// Its record with the highest version, whether a summary or a statement.
    std::optional<Summary> latest;
    /// Its latest statement, until the summary that is its base has arrived.
    std::optional<SignedStatement> waiting_statement;
    /// What `report.controllers` and `report.status` were decoded from.
    AttachmentId table;
    AttachmentId table_patch;
    std::optional<ByteVector> table_changes;
    AttachmentId status;
    SummaryVersion table_version = 0;
    SummaryVersion subset_version = 0;
    /// OrderEvidence::ordered_at of the summary that had `report.controllers`.
    std::optional<WallTime> table_snapshot_id;
    /// As the last update_contacts() has found it.
    std::optional<Instant> unreachable_since;
    /// An earlier boot's table may list controllers that the pump has lost with its disk.
    bool has_table_of_boot = false;
    /// Summary::is_complete of the record that had `report.controllers`.
    bool is_table_complete = false;
    /// The state of its last complete summary.
    StateDigest completed_digest{};

    bool lists_id(NodeId id) const {
      return has_table_of_boot && find_table_entry(report.controllers, id) != nullptr;
    }
  };

  void handle_pump(NodeId pump_id) override;
  void handle_summary(const SignedSummary& summary) override;
  void handle_statement(const SignedStatement& statement) override;
  void handle_attachment() override;
  void handle_link_loss(NodeId pump_id) override;

  /// Introductions are not stored, so a dead pump may be known only as a missing device. It is
  /// excused only if every pump has challenged it, and only the site list can prove its role.
  void add_missing_pumps();
  void take_statement(Peer& peer);
  /// Takes a record of `size` bytes.
  void handle_record(const Summary& summary, std::size_t size);
  void take_latest_record(Peer& peer, const Summary& summary);
  void apply_table(Peer& peer, const Summary& summary);
  void apply_subset(Peer& peer, const Summary& summary);
  void store_table(Peer& peer, ConfirmationTable table);
  void record_table_arrival(Peer& peer, const Summary& summary);
  void apply_status(Peer& peer, const Summary& summary);
  bool is_confirmed_elsewhere(NodeId id) const;
  bool is_listed(NodeId id, bool includes_unreachable) const;
  /// The overlay may be unable to pass on the table of an unreachable pump. If
  /// `includes_unreachable`, its devices count as missing too.
  bool is_missing(NodeId id, NodeId reporter, bool includes_unreachable) const;
  ConfirmationTable select_missing_devices(bool includes_unreachable) const;
  /// True if the peer's latest record has this pump's state, and its census may have a device that
  /// this pump's lacks.
  bool has_other_devices(const Peer& peer);
  void complete_census(Summary& summary);
  /// Makes a summary due if a device has become missing, so that it outlasts this pump's disk.
  void check_missing_devices();
  /// Sets PumpReport::evidence and the clock offsets.
  void read_latest_summary(Peer& peer);
  /// Makes a revoked pump the reporter of exactly the devices that it may have heard last.
  void update_reporters(const StateDigest& previous_digest);
  void copy_contact(PumpReport& report);
  /// Challenges the pumps whose time of the order is inexact, if an exact one could prove silence.
  void refine_order_times();
  /// Saves who was silent before each revocation, once no heal can change that.
  void settle_silences();
  /// A suspended host stops its monotonic clock, which looks like a step of its wall clock.
  void detect_suspension();
  void update_contacts();
  /// Repeats until every pump has completed the new state.
  void wake_paths();

  const PumpContext& context_;
  SummarySource source_;
  HeardDevices heard_devices_;
  DeviceCensus census_;
  DeviceSigner signer_;
  SummaryOverlay overlay_;
  FreshnessTracker freshness_;
  ContactRecorder contacts_;
  SummaryPublisher publisher_;
  PumpReport own_report_;
  std::map<NodeId, Peer> peers_;
  std::set<NodeId> listed_pump_ids_;
  std::uint64_t revision_ = 0;
  /// A table of another pump has gained or lost an id since the last check for missing devices.
  bool has_new_ids_ = true;
  /// Those of this pump's last summary.
  ConfirmationTable named_devices_;
  std::size_t own_id_count_ = 0;
  WallTime wall_origin_ = read_wall_origin(context_);
  Instant check_at_{};
  Instant settle_at_{};
  Instant wake_at_ = kNever;
  /// Set until the pumps that have not shown the new state have been challenged.
  std::optional<Instant> state_changed_at_;
  /// When this boot last stored a new state.
  std::optional<Instant> snapshot_at_;
};

}  // namespace fieldmesh
