// Gives every pump a copy of every other pump's summary, so that each can tell whether the whole
// farm has confirmed its revocation state. Nothing is transmitted while no summary changes
// and no client asks.
#pragma once

#include <set>

#include <functional>

#include "pump/summary_peer.h"

namespace fieldmesh {

class SummaryExchange {
 public:
  using TableBuilder = std::function<ConfirmationTable()>;

  /// `build_table` returns the pump's own table for its current state.
  SummaryExchange(const PumpContext& context, TableBuilder build_table, HeardDevices heard_devices);

  static bool is_summary_segment(ByteView segment);
  void handle_segment(NodeId origin, ByteView segment);
  void run_timers();
  Instant get_deadline() const { return peers_.empty() ? kNever : publish_at_; }

  /// Returns the pump's own report, followed by those of the unrevoked pumps that it has
  /// ever authenticated. They are valid until the next non-const call.
  std::vector<const PumpReport*> list_reports() const;
  /// Brings the own report up to date, and probes the pumps not heard within `max_age`.
  void refresh_reports(Duration max_age = kPumpProbeInterval);
  /// Refreshes PumpReport::is_unconfirmed where it is set, once per kPumpProbeInterval.
  void probe_unconfirmed_pumps();
  const HeardDevices& get_heard_devices() const { return heard_devices_; }
  Instant get_time() const { return context_.clock.get_time(); }

 private:
  SummaryPeer& get_or_create_peer(NodeId id);
  bool is_missing(NodeId id, NodeId reporter, const Summary& summary) const;
  std::vector<NodeId> list_missing_ids(const Summary& summary) const;
  void refresh_own_summary();

  const PumpContext& context_;
  TableBuilder build_table_;
  HeardDevices heard_devices_;
  bool has_new_update_ = false;
  /// The pumps that have been unreachable in this boot. Another pump may never have heard them.
  std::set<NodeId> lost_pump_ids_;
  bool has_new_lost_pump_ = false;
  PumpReport own_report_;
  Instant changed_at_{};
  Instant publish_at_{};
  std::map<NodeId, SummaryPeer> peers_;
};

}  // namespace fieldmesh
