// One pump's side of the exchange of summaries with one other pump.
//
// Each direction is a stop-and-wait stream of changes to the receiver's copy of the table. The
// table outlives a change of state, so a rotation that every controller confirms costs two updates
// without changes: one when the pump has the new state, and one when its table is complete again.
#pragma once

#include "pump/pump_context.h"
#include "pump/summary_messages.h"

namespace fieldmesh {

struct PumpReport {
  NodeId pump_id{};
  /// The latest state that the pump has reported.
  std::optional<StateDigest> digest;
  /// Its last complete summary, which may be for an earlier state.
  Summary summary;
  /// Set while there is no route to the pump.
  std::optional<Duration> unreachable_for;
};

class SummaryPeer {
 public:
  SummaryPeer(const PumpContext& context, NodeId pump_id);

  bool is_authenticated() const { return codec_.has_value(); }
  const PumpReport& get_report() const { return report_; }

  void handle_segment(ByteView segment);
  /// The own summary differs from that of the previous call of send_summary().
  void mark_outdated();
  /// Sends the next segment, if one is due. Changes that take several segments wait until `summary`
  /// is stable, because most of them are about to be reversed.
  void send_summary(const Summary& summary, bool is_stable);
  /// Replaces send_summary() while there is no route.
  void record_outage();

 private:
  void handle_introduction(const PumpIntroduction& introduction);
  void handle_update(const SummaryUpdate& update);
  [[nodiscard]] bool apply_update(const SummaryUpdate& update);
  void handle_acknowledgement(const SummaryAcknowledgement& acknowledgement);
  std::optional<SummaryUpdate> prepare_update(const Summary& summary, bool is_stable);
  bool send_segment(ByteView segment) const;

  const PumpContext& context_;
  std::optional<SummaryCodec> codec_;
  Instant reachable_at_;

  // Receiving.
  PumpReport report_;
  SummaryUpdateId received_id_;
  ConfirmationTable received_table_;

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
