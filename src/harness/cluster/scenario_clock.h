// The scenario's clock in terms of Unix time, which nodes report and which hosts have in common.
#pragma once

#include "client/protocol.h"
#include "harness/scenario.h"

namespace fieldmesh::cluster {

using client::Timestamp;
using harness::NodeIndex;
using harness::ScenarioTime;

inline Timestamp get_unix_time() {
  return std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
}

class ScenarioClock {
 public:
  ScenarioClock(const harness::Scenario& scenario, Timestamp cold_start)
      : origin_(cold_start - scenario.get_start_time()) {}

  ScenarioTime get_time() const { return to_scenario_time(get_unix_time()); }
  ScenarioTime to_scenario_time(Timestamp time) const { return time - origin_; }

 private:
  Timestamp origin_;
};

}  // namespace fieldmesh::cluster
