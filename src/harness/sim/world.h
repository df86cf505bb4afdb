// What all regions of a simulation share. A region changes it only through its reports.
#pragma once

#include "harness/adversary/adversary.h"
#include "harness/audit/frame_audit.h"
#include "harness/audit/nonce_audit.h"
#include "harness/sim/simulated_update_flash.h"

namespace fieldmesh::harness {

/// Returns true to discard `frame`, which the radio of `receiver` has already acknowledged.
using DropPredicate = std::function<bool(NodeId receiver, const Frame& frame)>;

struct World {
  explicit World(ScenarioRun& scenario_run);

  ScenarioRun& run;
  /// The scenario time at MediumTime 0.
  const ScenarioTime start_time;
  DropPredicate should_drop;

  /// Thread-safe.
  PagePool update_pages;
  std::vector<StoredImage> stored_images;
  ViolationList violations;
  NonceAudit nonce_audit;
  FrameAudit audit;
  /// The attacking thieves of one region use it directly, and those of each other region a replica.
  Adversary adversary;
};

}  // namespace fieldmesh::harness
