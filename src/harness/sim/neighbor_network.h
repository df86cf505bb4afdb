// Another authority's mesh beside the simulated one; see [neighbor_network] in docs/scenarios.md.
//
// It is a run of its own in one more region, so only its signals reach the first network, and no
// report of that network counts its nodes.
#pragma once

#include "harness/sim/simulated_node.h"

namespace fieldmesh::harness {

class NeighborNetwork {
 public:
  /// `first_run` has Scenario::neighbor_network, and must outlive this object.
  explicit NeighborNetwork(const ScenarioRun& first_run);

  /// The nodes of the first network, and then those of this one.
  const radio::LinkTable& get_links() const { return links_; }
  /// Adds the nodes of this network whose signals can reach a region of the first one.
  void extend_halo(RegionLayout& layout) const;
  /// Creates this network's region and boots its nodes.
  std::unique_ptr<Region> create_region();
  /// Passes the offers before `limit` to that region.
  void schedule_offers(ScenarioTime limit);

 private:
  const ScenarioRun& first_run_;
  std::unique_ptr<ScenarioRun> run_;
  World world_;
  radio::LinkTable links_;
  SimulatedNodes nodes_;
};

}  // namespace fieldmesh::harness
