#pragma once

#include "harness/sim/cpu.h"
#include "radio/medium.h"

namespace fieldmesh::harness {

/// One node's radio in the medium. Each command takes effect at the time that the CPU has reached.
class RadioPort final : public Radio {
 public:
  RadioPort(radio::Medium& medium, radio::NodeIndex node, Cpu& cpu)
      : medium_(medium), cpu_(cpu), node_(node) {}

  void configure_listening(const ListenSettings& settings) override {
    // Only the wake wave postpones the detection of tones.
    if (cpu_.get_trace() != nullptr && settings.detect_tones_from != kNever &&
        settings.detect_tones_from > cpu_.get_time())
      cpu_.get_trace()->record_first_event(TraceEvent::Type::kWoken, cpu_.get_scenario_time());
    cpu_.emit_effect([this, settings] { medium_.configure_listening(node_, settings); });
  }
  void start_transmit(const TransmitRequest& request) override {
    has_outstanding_request_ = true;
    cpu_.emit_effect([this, request] {
      if (NodeTrace* trace = cpu_.get_trace())
        trace->record_request(cpu_.get_event_time(), request);
      medium_.start_transmit(node_, request);
    });
  }
  void cancel_transmit() override {
    cpu_.emit_effect([this] { medium_.cancel_transmit(node_); });
  }
  void set_promiscuous(bool is_promiscuous) {
    cpu_.emit_effect([this, is_promiscuous] { medium_.set_promiscuous(node_, is_promiscuous); });
  }

  bool has_outstanding_request() const { return has_outstanding_request_; }
  void end_request() { has_outstanding_request_ = false; }

 private:
  radio::Medium& medium_;
  Cpu& cpu_;
  radio::NodeIndex node_;
  bool has_outstanding_request_ = false;
};

/// The Radio that the firmware sees, so that a thief can be interposed while it runs.
class RadioProxy final : public Radio {
 public:
  explicit RadioProxy(Radio& target) : target_(&target) {}

  void set_target(Radio& target) { target_ = &target; }

  void configure_listening(const ListenSettings& settings) override {
    target_->configure_listening(settings);
  }
  void start_transmit(const TransmitRequest& request) override { target_->start_transmit(request); }
  void cancel_transmit() override { target_->cancel_transmit(); }

 private:
  Radio* target_;
};

}  // namespace fieldmesh::harness
