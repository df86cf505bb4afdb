// Several nodes in one image, in virtual time, on a radio that loses nothing. Each run is the same.
#pragma once

#include <deque>
#include <memory>

#include "core/controller_node.h"
#include "cost_meter.h"
#include "pump/memory_pump_store.h"
#include "pump/pump_node.h"
#include "test_authority.h"

namespace fieldmesh::test {

/// The calls of one method of Node.
struct HandlerCost {
  Cost cost;
  int call_count = 0;
};

struct NodeCosts {
  HandlerCost construction;
  HandlerCost frames;
  HandlerCost transmit_results;
  HandlerCost timers;
  HandlerCost sends;
  /// Of one call, with its flash writes and erases.
  CpuTime longest_time{};

  Cost sum_costs() const;
};

/// Drives one node as the firmware's main loop does, and measures each call.
class MeteredDevice final : private Clock, private Radio, private WallClock, private Observer {
 public:
  MeteredDevice(const Instant& mesh_time, Entropy& entropy, Crypto& crypto,
                const Identity& identity);

  NodeId get_id() const { return identity_.get_id(); }
  Node& get_node() { return pump_ ? static_cast<Node&>(*pump_) : *controller_; }
  CostMeter& get_meter() { return meter_; }
  /// Returns the costs since the previous call.
  NodeCosts take_costs() { return std::exchange(costs_, {}); }

  /// Constructs the node on the flash of the previous boot.
  void boot_node();
  /// Sends the largest payload. Returns false if the node refuses it.
  bool send_message(NodeId destination);
  void submit_order(ByteView order);

  /// The mesh time of the next run_events().
  Instant get_event_time() const { return std::min(timer_time_, transmit_time_); }
  void run_events();

  std::vector<MeteredDevice*> neighbors;

 private:
  void on_revocation(NodeId /*id*/) override { meter_.add_model_time(harness::kNewIdCost); }
  void on_ids_loaded(std::size_t id_count) override {
    meter_.add_model_time(static_cast<int>(id_count) * harness::kLoadedIdCost);
  }
  void on_ids_scanned(std::size_t id_count) override {
    meter_.add_model_time(static_cast<int>(id_count) * harness::kScannedIdCost);
  }
  Instant get_time() override { return mesh_time_ - boot_time_; }
  WallTime get_wall_time() override;
  void configure_listening(const ListenSettings& /*settings*/) override {}
  void start_transmit(const TransmitRequest& request) override;
  void cancel_transmit() override { is_cancelled_ = true; }

  template <typename Function>
  void run_handler(HandlerCost& total, CpuTime base_cost, Function function) {
    const Cost cost = meter_.measure_cost(base_cost, function);
    costs_.longest_time = std::max(costs_.longest_time, cost.estimate_blocked_time());
    total.cost += cost;
    ++total.call_count;
  }
  void run_timers();
  void receive_frame(ByteView bytes);
  TransmitResult deliver_frames(const TransmitRequest& request);

  const Instant& mesh_time_;
  Entropy& entropy_;
  CostMeter meter_;
  Identity identity_;
  MemoryPumpStore pump_store_;
  std::unique_ptr<PumpNode> pump_;
  std::unique_ptr<ControllerNode> controller_;
  Duration boot_time_{};
  Instant timer_time_ = kNever;
  Instant transmit_time_ = kNever;
  std::optional<TransmitRequest> request_;
  bool is_cancelled_ = false;
  NodeCosts costs_;
};

class MeteredMesh {
 public:
  MeteredMesh(Crypto& crypto, Entropy& entropy, const TestAuthority& authority)
      : crypto_(crypto), entropy_(entropy), authority_(authority) {}

  /// Boots a node that is in range of `neighbors`.
  MeteredDevice& add_device(NodeId id, const std::vector<MeteredDevice*>& neighbors);
  void run_for(Duration duration);

 private:
  /// Advances to the next event, or to `end_time` if that is earlier.
  void run_step(Instant end_time);

  Crypto& crypto_;
  Entropy& entropy_;
  const TestAuthority& authority_;
  Instant time_{};
  std::deque<MeteredDevice> devices_;
};

}  // namespace fieldmesh::test
