// What all nodes of a simulation share.
#pragma once

#include "crypto/host_crypto.h"
#include "harness/adversary/adversary.h"
#include "harness/audit/frame_audit.h"
#include "harness/audit/nonce_audit.h"
#include "harness/sim/memoizing_crypto.h"
#include "harness/sim/scheduler.h"
#include "harness/sim/timer_tree.h"

namespace fieldmesh::harness {

/// Returns true to discard `frame`, which the radio of `receiver` has already acknowledged.
using DropPredicate = std::function<bool(NodeId receiver, const Frame& frame)>;

struct World {
  World(ScenarioRun& scenario_run, radio::MediumListener& listener);

  ScenarioRun& run;
  /// The scenario time at MediumTime 0.
  const ScenarioTime start_time;
  Scheduler scheduler;
  TimerTree timers;
  radio::Medium medium;
  /// The node whose handler runs, or ran last.
  NodeIndex current_node = 0;
  DropPredicate should_drop;

  HostCrypto host_crypto;
  MemoizingCrypto memoizing_crypto;
  NonceAudit crypto;
  ViolationList violations;
  FrameAudit audit;
  Adversary adversary;
};

}  // namespace fieldmesh::harness
