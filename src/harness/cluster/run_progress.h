// Running totals of what the clients have observed, for progress displays.
#pragma once

#include <set>

#include "harness/cluster/observation.h"

namespace fieldmesh::cluster {

class RunProgress {
 public:
  explicit RunProgress(const harness::Field& field) : field_(field) {}

  void record_observation(const Observation& observation);

  Epoch get_highest_epoch() const { return highest_epoch_; }
  /// The number of nodes that have adopted the highest epoch.
  std::size_t get_adopter_count() const { return adopters_.size(); }
  std::string format_totals() const;

 private:
  const harness::Field& field_;
  std::set<NodeIndex> routed_nodes_;
  Epoch highest_epoch_{};
  std::set<NodeIndex> adopters_;
  std::size_t reading_count_ = 0;
  std::size_t command_count_ = 0;
};

}  // namespace fieldmesh::cluster
