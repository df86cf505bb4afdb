// The hardware of one node, which runs the production firmware: a ControllerNode or a PumpNode.
#pragma once

#include <list>

#include "core/controller_node.h"
#include "harness/adversary/thief.h"
#include "harness/seeded_entropy.h"
#include "harness/sim/metered_crypto.h"
#include "harness/sim/node_client.h"
#include "harness/sim/radio_port.h"
#include "harness/sim/simulated_disk.h"
#include "pump/pump_node.h"

namespace fieldmesh::harness {

/// A method that does not apply in the node's state, such as pausing a stopped node, does nothing.
class SimulatedNode final : private WallClock {
 public:
  SimulatedNode(Region& region, NodeIndex index, LocalIndex local_index);

  // ---- Inspection ----

  bool is_running() const { return firmware_ != nullptr; }
  bool is_paused() const { return is_paused_; }
  /// The node must be running. The firmware's state is that at the end of its current handler.
  const Node& get_firmware() const { return *firmware_; }
  /// The node must be a running pump.
  PumpNode& get_pump() { return *pump_; }
  const Identity& get_identity() const { return identity_; }
  const Cpu& get_cpu() const { return cpu_; }
  Region& get_region() const { return region_; }
  radio::RadioUsage get_radio_usage() const { return region_.get_medium().get_usage(local_index_); }
  SimulatedDisk& get_disk() { return disk_; }
  const SimulatedDisk& get_disk() const { return disk_; }
  SimulatedUpdateFlash& get_update_flash() { return update_flash_; }
  /// Summed over all boots.
  DropCounts get_drop_counts() const;

  /// Null ends the tracing.
  void set_trace(NodeTrace* trace) { cpu_.set_trace(trace); }

  // ---- Input, which waits for the CPU ----

  void send_offer(const Offer& offer);
  void submit_order(const SignedOrder& order);
  /// Hands over one chunk at a time, between which the node handles frames.
  void submit_update(const SignedUpdate& update);
  /// Passes `bytes` to the firmware as a received frame, bypassing the medium.
  void inject_frame(ByteView bytes, std::int8_t snr_db = 20);
  /// Runs `call` as a handler, with its costs charged.
  void post_call(std::function<void(Node&)> call);

  // ---- Faults ----

  /// Cuts the power first if the node is running. kSnapshot without a snapshot is an empty disk.
  void boot_firmware(DiskMode disk_mode = DiskMode::kKeep);
  void cut_power();
  /// Cuts the power in the middle of the disk operation that follows `skipped_count` others.
  void schedule_power_loss(std::uint64_t skipped_count);
  void take_snapshot();
  /// The current handler completes. The clock and the radio co-processor keep running.
  void set_paused(bool is_paused);
  /// Hands the disk and the running firmware to the adversary, which has stolen this node.
  void surrender_to_thief();

  // ---- Events ----

  void handle_transmit_result(const TransmitResult& result);
  /// Runs handlers while the CPU is idle and work is due, and then arranges the next call.
  void run_handlers();
  /// Loads what run_handlers() will read into the cache.
  void prefetch_state() const;
  std::span<const std::byte> get_controller_memory() const {
    return std::as_bytes(std::span(&controller_, 1));
  }

 private:
  struct Snapshot {
    DiskImage image;
    InboxCursor inbox_cursor{};
    SimulatedUpdateFlash::Contents update_contents;
  };

  WallTime get_wall_time() override;
  void create_firmware();
  void replace_disk(DiskMode disk_mode);
  void restate_revocations();
  void attach_thief();
  bool has_input() const;
  void handle_input();
  void handle_frame(const ReceivedFrame& frame);
  void trace_frame(NodeTrace& trace, const ReceivedFrame& frame) const;
  void end_traced_request() const;
  void run_timers();

  // Members that every frame needs come first, so that they share cache lines.
  World& world_;
  Region& region_;
  NodeIndex index_;
  LocalIndex local_index_;
  bool is_paused_ = false;
  bool has_booted_ = false;
  /// Calls and frames take turns, as in the event loop of fieldmeshd.
  bool was_call_last_ = false;
  bool is_waiting_for_cpu_ = false;
  int past_deadline_count_ = 0;
  ScenarioTime deadline_ = kMaxTime;
  Node* firmware_ = nullptr;  // `pump_` or `controller_`, while the node runs.
  std::unique_ptr<PumpNode> pump_;
  std::unique_ptr<Thief> thief_;
  std::optional<TransmitResult> transmit_result_;
  std::list<std::function<void(Node&)>> calls_;
  Cpu cpu_;
  MeteredCrypto crypto_;
  RadioPort radio_;
  RadioProxy firmware_radio_;
  NodeClient client_;
  SimulatedDisk disk_;

  SimulatedUpdateFlash update_flash_{world_.update_pages, cpu_};
  radio::Random random_;
  SeededEntropy entropy_;
  std::int32_t drift_ppb_;
  Identity identity_;
  DropCounts earlier_drop_counts_{};
  std::unique_ptr<Snapshot> snapshot_;
  /// Inline, so that a handler does not wait for a pointer.
  std::optional<BasicControllerNode<HostMeshMemory>> controller_;
};

/// Indexed by NodeIndex. The regions own the nodes.
using SimulatedNodes = std::vector<SimulatedNode*>;

}  // namespace fieldmesh::harness
