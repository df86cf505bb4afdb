// What a back end measured beside the history.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "harness/scenario.h"
#include "harness/violation.h"
#include "radio/observation.h"

namespace fieldmesh::harness {

/// What a node, or a set of nodes, has used since the cold start.
struct Consumption {
  Duration transmit_time{};
  /// In mA x s. The simulator includes the CPU and the flash.
  double charge_millicoulombs = 0;
  /// Only the simulator counts these.
  std::uint64_t frame_count = 0;
};

struct RadioSample {
  ScenarioTime time{};
  radio::MediumCounters counters;  // Totals since the cold start.
  /// Summed over the nodes, each until it is stolen.
  Consumption honest_consumption;
};

/// One node's consumption from time 0 to Scenario::duration.
struct NodeUsage {
  /// Radio, CPU and flash, in mA x s.
  double charge_millicoulombs = 0;
  /// Erases per page of the flash. Empty if not measured.
  std::optional<double> erases_per_page;
  /// The charge of each whole segment. See get_segment_duration().
  std::vector<double> segment_charges;
};

struct Step;

/// When `pump` gave its final lockout answer to the query that started at `step`.
struct LockoutAnswer {
  const Step* step = nullptr;
  NodeIndex pump = 0;
  ScenarioTime time{};
};

/// A node has durably stored a whole verified image.
struct StoredImage {
  NodeIndex node = 0;
  std::uint32_t serial = 0;
  ScenarioTime time{};
};

/// The frames that honest nodes send per second, in the interval that ends at `time`.
struct FrameRates {
  ScenarioTime time{};
  double measured_per_s = 0;
  /// In a run without the faults that have ended.
  double undisturbed_per_s = 0;
  /// An excess up to this is no storm, however low the undisturbed rate is.
  double allowance_per_s = 0;
};

struct Measurements {
  /// "sim" or "cluster".
  std::string backend;
  /// When the run stopped.
  ScenarioTime end_time{};
  /// The longest time from a commit to a running node's inbox until its `deliver` event.
  Duration max_read_lag = 100ms;
  /// In time order: those that RadioSampler schedules, and one at `end_time`.
  std::vector<RadioSample> radio_samples;
  /// Indexed by NodeIndex.
  std::vector<NodeUsage> usage;
  /// Indexed by DropReason; summed over honest nodes and their boots.
  std::array<std::uint64_t, kDropReasonNames.size()> drop_counts{};
  /// Indexed by Attack.
  std::array<std::uint64_t, kAttackNames.size()> attack_attempts{};
  /// Empty if the back end does not ask the pumps.
  std::optional<std::vector<LockoutAnswer>> lockout_answers;
  /// Empty if the back end does not measure them, or the scenario ends too soon after its events.
  std::optional<FrameRates> final_frame_rates;
  /// The member `timing` of each traced rotation.
  std::map<const Step*, nlohmann::ordered_json> rotation_timings;
  std::vector<StoredImage> stored_images;
  /// From the back end's own checks.
  std::vector<Violation> violations;
  /// Further top-level members of report.json, such as "secrecy" or "medium_lag_s".
  nlohmann::ordered_json extra = nlohmann::ordered_json::object();
};

}  // namespace fieldmesh::harness
