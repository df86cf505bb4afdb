#include "radio/interference.h"

#include "radio/power_cache.h"

namespace fieldmesh::radio {

void InterferenceSet::add_interference(const Interference& interference) {
  sources_.push_back({interference, to_power(interference.snr_db), Random(random_.draw_bits())});
}

MediumTime InterferenceSet::find_next_burst(Position position, std::uint8_t channel,
                                            MediumTime time) const {
  MediumTime next_time = kMaxTime;
  for (const Source& source : sources_) {
    if (!source.reaches_receiver(position, channel)) continue;
    const Duration duration = source.interference.burst_duration;
    next_time = std::min(next_time, (time / duration + 1) * duration);
  }
  return next_time;
}

}  // namespace fieldmesh::radio
