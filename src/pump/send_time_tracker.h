// Gives one controller's messages their send times. See docs/transport.md#send-times.
#pragma once

#include "pump/origin_estimator.h"
#include "pump/pump_context.h"
#include "pump/reading_state.h"

namespace fieldmesh {

class SendTimeTracker {
 public:
  SendTimeTracker(const PumpContext& context, ReadingState& state)
      : context_(context), state_(state) {}

  /// Drops the clock samples that have not become the origin.
  void start_session();
  /// The pump has requested messages from the first one of `entry` on.
  void start_range(const InventoryEntry& entry);
  /// Takes the clock of a page whose range is of the running boot. That page may have waited, so
  /// its sample becomes the origin only if the same session continues.
  void handle_page_clock(const ClockSample& clock);
  /// Takes the clock of a report. Returns true if the controller needs a better origin.
  bool handle_report_clock(const ClockSample& clock);
  /// Returns the send time of the requested message, whose segment has `header`.
  PumpTime take_send_time(const UpHeader& header);
  /// Returns zero if the time is unknown or implausible.
  PumpTime convert_send_time(TimeAnchor time) const;

 private:
  void add_sample(const ClockSample& clock);
  PumpTime estimate_origin() const;

  const PumpContext& context_;
  ReadingState& state_;
  OriginEstimator origin_;
};

}  // namespace fieldmesh
