// Undecodable power from outside the mesh, such as a jammer or a wideband neighbour.
#pragma once

#include <bitset>
#include <vector>

#include "core/platform/radio.h"
#include "radio/link_table.h"
#include "radio/local_clock.h"

namespace fieldmesh::radio {

using ChannelSet = std::bitset<kChannelCount>;

/// Every receiver in the rectangle from `min` to `max` gets `snr_db` on `channels`. Time is divided
/// into bursts, each of which is on with the probability `duty`.
struct Interference {
  Position min;
  Position max;
  ChannelSet channels;
  float snr_db = 20;
  double duty = 1;
  Duration burst_duration = 2ms;

  bool contains_position(Position position) const {
    return min.x_m <= position.x_m && position.x_m <= max.x_m && min.y_m <= position.y_m &&
           position.y_m <= max.y_m;
  }
};

/// The bursts depend only on the seed and the time, so all media of a divided field agree on them.
class InterferenceSet {
 public:
  explicit InterferenceSet(Random random) : random_(random) {}

  void add_interference(const Interference& interference);
  void clear() { sources_.clear(); }

  /// Returns the start of the first burst after `time`, on or off, that could reach `position` on
  /// `channel`, or kMaxTime.
  MediumTime find_next_burst(Position position, std::uint8_t channel, MediumTime time) const;
  /// Calls `visit` with the start, the end and the power of each burst that is on in [begin, end).
  template <typename Visitor>
  void visit_bursts(Position position, std::uint8_t channel, MediumTime begin, MediumTime end,
                    Visitor visit) const {
    for (const Source& source : sources_) {
      if (!source.reaches_receiver(position, channel)) continue;
      const Duration duration = source.interference.burst_duration;
      for (std::int64_t index = begin / duration; index * duration < end; ++index) {
        if (source.random.derive_stream(index).draw_fraction() < source.interference.duty)
          visit(index * duration, (index + 1) * duration, source.power);
      }
    }
  }

 private:
  struct Source {
    Interference interference;
    float power;
    Random random;

    bool reaches_receiver(Position position, std::uint8_t channel) const {
      return interference.channels[channel] && interference.contains_position(position);
    }
  };

  Random random_;
  std::vector<Source> sources_;
};

}  // namespace fieldmesh::radio
