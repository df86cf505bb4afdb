// Plays a scenario's steps and offers in real time.
#pragma once

#include "harness/cluster/event_loop.h"
#include "harness/cluster/scenario_clock.h"
#include "harness/scenario_run.h"

namespace fieldmesh::cluster {

inline constexpr Duration kTickInterval = 50ms;

class TimelineHandler {
 public:
  [[nodiscard]] virtual Result<> execute_step(const harness::Step& step) = 0;
  virtual void send_offer(const harness::Offer& /*offer*/) {}
  /// Called once per kTickInterval and at the end. Returns true to end the run early.
  [[nodiscard]] virtual Result<bool> handle_tick(ScenarioTime now) = 0;
  /// See harness::TransmitTimeProbe.
  virtual Duration get_transmit_time(NodeIndex /*node*/) { return {}; }

 protected:
  ~TimelineHandler() = default;
};

/// Returns at the scenario's end time, or when `handler` ends the run.
[[nodiscard]] Result<> run_timeline(harness::ScenarioRun& run, const ScenarioClock& clock,
                                    EventLoop& loop, TimelineHandler& handler);

/// Limits some work in TimelineHandler::handle_tick() to once per `interval`.
class PeriodicDeadline {
 public:
  explicit PeriodicDeadline(Duration interval) : interval_(interval) {}

  /// Returns true, and starts the next interval, if the current one has ended.
  bool check_expiry(ScenarioTime now) {
    if (now < deadline_) return false;
    deadline_ = now + interval_;
    return true;
  }

 private:
  Duration interval_;
  ScenarioTime deadline_ = ScenarioTime::min();
};

}  // namespace fieldmesh::cluster
