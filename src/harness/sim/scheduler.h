// Virtual time, and the effects of handlers that are not yet visible.
#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "harness/scenario_time.h"

namespace fieldmesh::harness {

class Cpu;

struct DeferredEffect {
  Cpu* cpu;
  /// The effect is void if the CPU has lost power since.
  std::uint32_t power_loss_count;
  std::function<void()> apply;
};

class Scheduler {
 public:
  explicit Scheduler(ScenarioTime start_time) : now_(start_time), horizon_(start_time) {}

  ScenarioTime get_time() const { return now_; }
  void set_time(ScenarioTime now) { now_ = now; }

  /// No node is killed, and no snapshot is taken, from outside the node before this time.
  ScenarioTime get_horizon() const { return horizon_; }
  void set_horizon(ScenarioTime horizon) { horizon_ = horizon; }

  /// Effects with equal times keep their order.
  void push_effect(ScenarioTime time, DeferredEffect effect) {
    heap_.push_back({time, push_count_++, std::move(effect)});
    std::push_heap(heap_.begin(), heap_.end(), std::greater{});
  }
  ScenarioTime get_next_effect_time() const { return heap_.empty() ? kMaxTime : heap_[0].time; }
  DeferredEffect pop_effect() {
    std::pop_heap(heap_.begin(), heap_.end(), std::greater{});
    DeferredEffect effect = std::move(heap_.back().effect);
    heap_.pop_back();
    return effect;
  }

 private:
  struct Entry {
    ScenarioTime time;
    std::uint64_t sequence;
    DeferredEffect effect;

    bool operator>(const Entry& other) const {
      return std::tie(time, sequence) > std::tie(other.time, other.sequence);
    }
  };

  ScenarioTime now_;
  ScenarioTime horizon_;
  std::uint64_t push_count_ = 0;
  std::vector<Entry> heap_;
};

}  // namespace fieldmesh::harness
