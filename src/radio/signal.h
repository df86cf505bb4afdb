#pragma once

#include <functional>

#include "core/mac/air_frame.h"
#include "radio/link_table.h"
#include "radio/local_clock.h"

namespace fieldmesh::radio {

using mac::AirFrame;
using mac::FrameKind;

/// One frame in the air.
struct Signal {
  AirFrame frame;
  MediumTime start_time{};
  MediumTime end_time{};
  NodeIndex sender = 0;
  std::uint8_t channel = 0;
  std::uint8_t attenuation_db = 0;
  /// The initial value of its checksum.
  std::uint16_t network_tag = 0;
};

/// Sees a signal one turnaround before its start. It must not call the medium.
using SignalExporter = std::function<void(const Signal&)>;

}  // namespace fieldmesh::radio
