// A node's single CPU. The host runs a handler to completion at the virtual time of its start,
// while the CPU's own time runs ahead by each charged cost. Whatever the handler does to the
// outside is deferred until virtual time has caught up, and is discarded if power is lost first.
#pragma once

#include "core/platform/platform.h"
#include "harness/sim/cost_model.h"
#include "harness/sim/node_trace.h"
#include "harness/sim/scheduler.h"
#include "radio/local_clock.h"

namespace fieldmesh::harness {

class Cpu final : public Clock {
 public:
  Cpu(Scheduler& scheduler, const CostModel& costs)
      : scheduler_(scheduler), costs_(costs), busy_until_(scheduler.get_time()) {}

  /// Restarts the node's clock at 0.
  void power_on(std::int32_t drift_ppb) { clock_ = {scheduler_.get_time(), drift_ppb}; }
  void power_off() {
    charged_time_ = get_busy_time();
    busy_until_ = scheduler_.get_time();
    pending_effect_count_ = 0;
    ++power_loss_count_;
  }

  Instant get_time() override { return clock_.to_local_time(get_scenario_time()); }
  /// The time of the simulation, which the CPU's own may be ahead of.
  ScenarioTime get_event_time() const { return scheduler_.get_time(); }
  /// The time that the running handler has reached, or at which the CPU becomes idle.
  ScenarioTime get_scenario_time() const { return std::max(scheduler_.get_time(), busy_until_); }
  ScenarioTime to_scenario_time(Instant instant) const { return clock_.to_medium_time(instant); }

  const CostModel& get_costs() const { return costs_; }
  /// Null unless a TimingRecorder traces the node.
  NodeTrace* get_trace() const { return trace_; }
  void set_trace(NodeTrace* trace) { trace_ = trace; }
  void charge_time(Duration cost, Activity activity = Activity::kFlash) {
    if (trace_ != nullptr) trace_->record_cpu_work(get_scenario_time(), cost, activity);
    busy_until_ = get_scenario_time() + cost;
    charged_time_ += cost;
  }
  /// `cost` is that on a controller.
  void charge_computation(CpuTime cost) {
    uncharged_time_ += cost / costs_.speedup;
    const Duration whole_time = std::chrono::floor<Duration>(uncharged_time_);
    uncharged_time_ -= whole_time;
    charge_time(whole_time, Activity::kComputing);
  }
  /// The charged time that has elapsed, over all boots.
  Duration get_busy_time() const {
    return charged_time_ - (get_scenario_time() - scheduler_.get_time());
  }
  bool is_idle() const {
    return busy_until_ <= scheduler_.get_time() && pending_effect_count_ == 0;
  }

  /// Calls `effect` at get_scenario_time(), which may be at once.
  template <typename Effect>
  void emit_effect(Effect&& effect) {
    if (is_idle()) return effect();
    defer_effect(std::forward<Effect>(effect));
  }
  /// As emit_effect(), but never before the running handler has returned.
  void defer_effect(std::function<void()> effect) {
    ++pending_effect_count_;
    scheduler_.push_effect(get_scenario_time(), {this, power_loss_count_, std::move(effect)});
  }
  void apply_effect(const DeferredEffect& effect) {
    if (effect.power_loss_count != power_loss_count_) return;
    --pending_effect_count_;
    effect.apply();
  }

 private:
  Scheduler& scheduler_;
  const CostModel& costs_;
  NodeTrace* trace_ = nullptr;
  radio::LocalClock clock_;  // Its boot_time is a ScenarioTime.
  ScenarioTime busy_until_;
  Duration charged_time_{};
  CpuTime uncharged_time_{};  // Below 1 us.
  std::uint32_t pending_effect_count_ = 0;
  std::uint32_t power_loss_count_ = 0;
};

}  // namespace fieldmesh::harness
