// Battery and flash life.
#pragma once

#include "harness/check/evidence.h"
#include "harness/measurements.h"
#include "harness/report/distribution.h"

namespace fieldmesh::harness {

/// The mesh is not yet in its steady state this long after the cold start.
inline constexpr Duration kColdStartConvergenceTime = 60s;

inline constexpr double kBatteryCapacityMah = 19'000;
inline constexpr double kHoursPerYear = 8766;
inline constexpr double kTargetBatteryLifeYears = 5;
inline constexpr double kTargetCurrentMa =
    kBatteryCapacityMah / kHoursPerYear / kTargetBatteryLifeYears;

/// Rounded down to hundredths.
double get_battery_life_years(double current_ma);

/// Several measurements of one node's current, in mA. The figures are NaN while there is none.
class CurrentRange {
 public:
  void add_current(double current_ma);
  double get_mean() const { return count_ == 0 ? NAN : sum_ / count_; }
  double get_max() const { return max_; }
  /// Returns describe_site() with the mean current, and the battery life and its bounds.
  Json describe_battery(const FieldNode& node) const;

 private:
  unsigned count_ = 0;
  unsigned above_target_count_ = 0;
  double sum_ = 0;
  double min_ = NAN;
  double max_ = NAN;
};

/// Returns the nodes that satisfy `is_selected`, in descending order of mean current.
std::vector<NodeIndex> rank_by_current(std::span<const CurrentRange> currents,
                                       const std::function<bool(const CurrentRange&)>& is_selected);

/// By node, one measurement for each segment of the steady state. There is none for a pump, a
/// solar or a stolen node, or if the run has fewer than two such segments.
std::vector<CurrentRange> get_steady_currents(const Evidence& evidence,
                                              std::span<const NodeUsage> usage);

/// Lists the pumps whose neighbours cannot all last five years, however they share the relaying.
/// `idle_current_ma` is the current of a controller that relays nothing.
Json describe_pumps_with_few_neighbors(const ScenarioRun& run, double idle_current_ma);

Json describe_energy(const Evidence& evidence, std::span<const NodeUsage> usage);
Json describe_flash_wear(const Evidence& evidence, std::span<const NodeUsage> usage);

}  // namespace fieldmesh::harness
