// A part of the field with its own medium and event queues, which one thread runs at a time.
//
// A radio prepares each frame one turnaround before it starts. A region may therefore run a step of
// that duration once its neighbours have ended the previous step: conservative parallel simulation,
// in which each region publishes its clock instead of sending null messages.
#pragma once

#include <deque>
#include <unordered_map>

#include "core/mesh_memory.h"
#include "crypto/host_crypto.h"
#include "harness/sim/huge_page_allocator.h"
#include "harness/sim/member_prefetcher.h"
#include "harness/sim/memoizing_crypto.h"
#include "harness/sim/region_layout.h"
#include "harness/sim/report_log.h"
#include "harness/sim/scheduler.h"
#include "harness/sim/signal_queue.h"
#include "harness/sim/sparse_array.h"
#include "harness/sim/timer_tree.h"
#include "harness/sim/worker_pool.h"
#include "harness/sim/world.h"

namespace fieldmesh::harness {

class SimulatedNode;

/// An index into RegionLayout::nodes, as the region's medium and timers take it.
using LocalIndex = radio::NodeIndex;

class Region final : private radio::MediumListener {
 public:
  /// `links` has the nodes of every network.
  Region(World& world, const radio::LinkTable& links, const radio::MediumOptions& options,
         RegionLayout layout);
  ~Region();

  // ---- For the region's nodes ----

  World& get_world() const { return world_; }
  Adversary& get_adversary() const { return *adversary_; }
  Scheduler& get_scheduler() { return scheduler_; }
  TimerTree& get_timers() { return timers_; }
  radio::Medium& get_medium() { return medium_; }
  Crypto& get_crypto() { return seal_recorder_; }
  MeshTables get_mesh_tables(LocalIndex node) { return mesh_memories_[node].get_tables(); }
  bool is_whole_field() const { return is_whole_field_; }
  /// Names the node whose handler runs, for the nonce audit.
  void set_current_node(NodeIndex node) { current_node_ = node; }

  /// Calls `function` with the present time, once it has the World to itself.
  template <typename Function>
  void submit_report(Function function) {
    if (is_whole_field_) return function(scheduler_.get_time());
    reports_->add_report(scheduler_.get_time(), std::move(function));
  }

  // ---- Concurrently with other regions ----

  /// Creates and boots the region's own nodes, and enters each in `field_nodes` at its NodeIndex.
  void create_nodes(std::span<SimulatedNode*> field_nodes);
  /// Runs one step of the events up to and including `limit`, if the neighbours' clocks allow it.
  TaskStatus advance_towards(ScenarioTime limit);
  std::span<const NodeIndex> get_own_nodes() const {
    return std::span(layout_.nodes).first(layout_.own_count);
  }
  /// What the region reported before the last start_batch().
  ReportLog& get_previous_reports() { return *previous_reports_; }

  // ---- While no region runs ----

  /// Makes `source` export the signals of its nodes that are in this region's halo.
  void subscribe_to_signals(Region& source);
  /// Precedes each series of advance_towards() calls. The previous reports must have been cleared.
  void start_batch();
  /// Passes `offer` to `node` after the other events at its time. Offers arrive in time order.
  void schedule_offer(SimulatedNode& node, const Offer& offer) {
    offers_.emplace_back(&node, offer);
  }
  /// For the region's thieves, instead of the World's.
  void set_adversary(Adversary& adversary) { adversary_ = &adversary; }
  /// Also truncates the node's frame in the other regions.
  void power_off_radio(LocalIndex node);
  void apply_step_to_medium(const Step& step);
  /// Passes each transmission to the NodeTrace of its sender, while that has one.
  void trace_transmissions();
  /// `tap` runs as a report, and its senders are indices of the field. It must outlive the region.
  void add_tap(const radio::Tap& tap);

 private:
  /// A node in the halo of another region.
  struct Mirror {
    Region* region;
    SignalQueue* queue;
    LocalIndex node;
  };

  /// The bytes of a halo node's signal in the air, and of its next one.
  struct HaloFrames {
    std::array<FrameBuffer, 2> buffers;
    std::size_t count = 0;
  };

  /// Always engaged: optional allows an array of an immovable type.
  using NodeSlot = std::optional<SimulatedNode>;

  void handle_frame_queued(LocalIndex node) override;
  void handle_transmit_result(LocalIndex node, const TransmitResult& result) override;
  void prefetch_node(LocalIndex node) override;

  void report_transmission(const radio::Transmission& transmission, const radio::Tap& tap);
  void export_signal(radio::Signal signal);
  void add_neighbor(const Region& neighbor);
  /// Imports the signals of the present step that start before `end_time`.
  void import_signals(radio::MediumTime end_time);
  void run_traffic(ScenarioTime limit);
  void run_events(ScenarioTime limit);
  void run_earliest_timer();

  World& world_;
  Adversary* adversary_ = &world_.adversary;
  const RegionLayout layout_;
  const bool is_whole_field_;
  std::unordered_map<NodeIndex, LocalIndex> local_indices_;
  std::vector<std::vector<Mirror>> mirrors_;  // Of each own node.
  std::vector<bool> is_mirrored_;             // Summarizes `mirrors_`, and fits in the cache.
  /// The regions whose signals reach this one, or that its signals reach.
  std::vector<const Region*> neighbors_;
  /// One for each region whose signals reach this one.
  std::vector<std::unique_ptr<SignalQueue>> import_queues_;
  /// One turnaround. Steps are aligned to MediumTime 0.
  const Duration step_duration_;
  radio::Medium medium_;
  radio::Tap audit_tap_;
  HostCrypto host_crypto_;
  MemoizingCrypto memoizing_crypto_{host_crypto_};
  SealRecorder seal_recorder_;
  SparseArray<ControllerMeshMemory> mesh_memories_;
  std::vector<NodeSlot, HugePageAllocator<NodeSlot>> nodes_;
  MemberPrefetcher firmware_prefetcher_;

  Scheduler scheduler_;
  TimerTree timers_;
  NodeIndex current_node_ = 0;
  std::deque<std::pair<SimulatedNode*, Offer>> offers_;
  std::unique_ptr<ReportLog> reports_ = std::make_unique<ReportLog>();
  std::unique_ptr<ReportLog> previous_reports_ = std::make_unique<ReportLog>();
  std::vector<HaloFrames> halo_frames_;
  /// Every signal that starts before this time has been imported.
  radio::MediumTime imported_until_{};

  /// The region has run every event before this time, and exported their signals.
  alignas(kCacheLineBytes) std::atomic<ScenarioTime> clock_;
};

using Regions = std::vector<std::unique_ptr<Region>>;

}  // namespace fieldmesh::harness
