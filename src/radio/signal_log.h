#pragma once

#include <vector>

#include "radio/interference.h"
#include "radio/signal.h"
#include "radio/topology.h"

namespace fieldmesh::radio {

/// The recent signals by channel. Interference is computed from it only for a radio that
/// senses or decodes, so a transmission does not visit the many nodes that it merely disturbs.
class SignalLog {
 public:
  /// No query reaches further than `max_airtime` into the past.
  SignalLog(Topology& topology, const InterferenceSet& interference, Duration max_airtime);

  /// `signal` starts at the present time `now`, or later.
  void add_signal(const Signal& signal, MediumTime now);
  void truncate_signal(NodeIndex sender, MediumTime end_time);

  /// Returns the total power at `receiver` at the present time `now`.
  float measure_power(NodeIndex receiver, std::uint8_t channel, MediumTime now);
  /// Returns the highest total power of other signals at `receiver` during `signal`.
  float measure_peak_interference(NodeIndex receiver, const Signal& signal);

 private:
  struct Entry {
    MediumTime start_time;
    MediumTime end_time;
    Position position;
    NodeIndex sender;
    std::uint8_t attenuation_db;
  };
  /// In ascending order of end time.
  using Entries = std::vector<Entry>;

  struct Interferer {
    MediumTime start_time;
    MediumTime end_time;
    float power;
  };

  void collect_interferers(NodeIndex receiver, const Signal& interval);
  float sum_power(MediumTime time) const;

  Topology& topology_;
  const InterferenceSet& interference_;
  Duration max_airtime_;
  double radius_m_;
  std::array<Entries, kChannelCount> channels_;
  /// Both are reused by every query.
  std::vector<const Entry*> candidates_;
  std::vector<Interferer> interferers_;
};

}  // namespace fieldmesh::radio
