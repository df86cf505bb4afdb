// Tracks the controllers that have yet to confirm the pump's state, and pings those whose
// confirmations are probably lost.
//
// See docs/summaries.md#confirmations.
#pragma once

#include "pump/contact_recorder.h"

namespace fieldmesh {

class ConfirmationTracker {
 public:
  ConfirmationTracker(const PumpContext& context, const SummarySource& source)
      : context_(context), source_(source) {}

  const std::vector<NodeId>& get_awaited_ids() const { return awaited_ids_; }

  void handle_state_change();
  /// Awaits the unconfirmed controllers of `table`, except for those that were silent at the order
  /// of `snapshot`, and those that report to another pump.
  void select_awaited(const ConfirmationTable& table,
                      const std::optional<ContactSnapshot>& snapshot);
  /// Returns true if the last awaited controller has just confirmed.
  [[nodiscard]] bool run_timers();
  Instant get_deadline() const { return poll_at_; }

 private:
  Duration get_solicitation_timeout() const;
  /// Without progress for this long, the merged confirmations have ended.
  Duration get_stall_time() const;
  void solicit_confirmations(Instant now);

  const PumpContext& context_;
  const SummarySource& source_;
  std::vector<NodeId> awaited_ids_;
  Instant poll_at_ = kNever;
  Instant count_at_{};
  /// The awaited count when it last fell by an eighth.
  std::size_t progress_count_ = 0;
  Instant progress_at_{};
  Instant solicit_at_ = kNever;
  Instant solicit_until_{};
  unsigned solicitation_count_ = 0;
};

}  // namespace fieldmesh
