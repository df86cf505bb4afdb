// One pump's side of the exchange of summaries with one other pump.
//
// Each direction is a stop-and-wait stream of changes to the receiver's copy of the table. The
// table outlives a change of state, so a rotation that every controller confirms costs two updates
// without changes: one when the pump has the new state, and one when its table is complete again.
#pragma once

#include "pump/heard_devices.h"
#include "pump/pump_context.h"
#include "pump/summary_messages.h"

namespace fieldmesh {

/// While a client keeps asking, each relay on the path carries as much as for two more controllers.
inline constexpr Duration kPumpProbeInterval = 30s;

struct PumpReport {
  NodeId pump_id{};
  /// The latest state that the pump has reported.
  std::optional<StateDigest> digest;
  /// Its last complete summary, which may be for an earlier state.
  Summary summary;
  /// Its last acknowledgement, which cannot be a replay.
  std::optional<Instant> heard_at;
  /// Set from a request for an acknowledgement until it arrives.
  std::optional<Instant> probed_at;
  /// Counts its acknowledgements.
  std::uint64_t answer_count = 0;
  /// Its last acknowledgement was for this pump's whole table, and so named the missing devices.
  bool has_checked_table = false;
  /// As in its last acknowledgement.
  bool is_unconfirmed = false;
};

class SummaryPeer {
 public:
  using MissingIdLister = std::function<std::vector<NodeId>()>;

  SummaryPeer(const PumpContext& context, HeardDevices& heard_devices, NodeId pump_id);

  const PumpReport& get_report() const { return report_; }
  /// Also searches the part of a table that is still arriving.
  bool has_controller(NodeId id) const { return received_table_.contains(id); }

  void handle_segment(ByteView segment, const MissingIdLister& list_missing_ids);
  /// The own summary differs from that of the previous call of send_summary().
  void mark_outdated();
  /// Sends the next segment, if one is due. Changes that take several segments wait until `summary`
  /// is stable, because most of them are about to be reversed.
  void send_summary(const Summary& summary, bool is_stable);
  /// Skips the rest of the retransmission timeout.
  void expedite_retry() { retry_at_ = {}; }
  /// Makes the peer prove that it is still connected, unless it has done so within `max_age`.
  void request_probe(Duration max_age);

 private:
  void handle_introduction(const PumpIntroduction& introduction);
  void handle_update(const SummaryUpdate& update, const MissingIdLister& list_missing_ids);
  [[nodiscard]] bool apply_update(const SummaryUpdate& update);
  void handle_acknowledgement(const SummaryAcknowledgement& acknowledgement);
  void record_heard_devices(const SummaryUpdate& update);
  void record_missing_ids(const std::vector<NodeId>& ids);
  std::optional<SummaryUpdate> prepare_update(const Summary& summary, bool is_stable);
  bool send_segment(ByteView segment) const;

  const PumpContext& context_;
  HeardDevices& heard_devices_;
  std::optional<SummaryCodec> codec_;

  // Receiving.
  PumpReport report_;
  SummaryUpdateId received_id_;
  ConfirmationTable received_table_;
  /// Those of the acknowledgement of `received_id_`.
  std::vector<NodeId> missing_ids_;

  // Sending.
  SummaryUpdateId sent_id_;
  /// The peer's table and the last digest that it got. Empty if it needs a reset.
  std::optional<Summary> acknowledged_;
  std::optional<SummaryUpdate> unacknowledged_;
  std::optional<Instant> outdated_since_;
  Instant retry_at_{};
  unsigned attempt_count_ = 0;
};

}  // namespace fieldmesh
