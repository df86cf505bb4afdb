// What the medium records about the air. None of it is available to a node.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <string>

#include "core/platform/radio.h"
#include "radio/link_table.h"
#include "radio/local_clock.h"

namespace fieldmesh::radio {

struct Transmission {
  MediumTime start_time{};
  NodeIndex sender = 0;
  std::uint8_t channel = 0;
  /// Without the checksum. Valid only during the call of the tap.
  ByteView bytes;
};

/// Sees every transmission at its start, the radio's own frames included. It must not call a
/// non-const method of the medium.
using Tap = std::function<void(const Transmission&)>;

struct MediumCounters {
  std::uint64_t frame_count = 0;
  /// Frames that a receiver was decoding and would have received without interference.
  std::uint64_t collision_count = 0;
  /// With the checksum.
  std::size_t max_frame_bytes = 0;
  /// Indexed by the first byte of the frame.
  std::array<std::uint64_t, 256> frame_count_by_type{};

  MediumCounters& operator+=(const MediumCounters& other);
  /// Returns the nonzero counts, keyed by get_frame_type_name().
  std::map<std::string, std::uint64_t> get_counts_by_type_name() const;
};

/// The time that one radio has spent in each state, over all boots. Time without power is in none.
struct RadioUsage {
  /// Includes receiving, turnarounds and the kWakeUpTime of each wake-up.
  Duration listen_time{};
  Duration transmit_time{};
  Duration sleep_time{};
  std::uint64_t wake_up_count = 0;
  std::uint64_t sent_frame_count = 0;

  /// Returns the charge drawn, in mA x s.
  double get_charge_millicoulombs() const;
};

}  // namespace fieldmesh::radio
