// The frames that a radio holds until its node's CPU reads them.
#pragma once

#include "core/platform/radio.h"

namespace fieldmesh {

inline constexpr std::size_t kReceiveQueueCapacity = 8;

/// A ReceivedFrame that owns its bytes.
struct QueuedFrame {
  FrameBuffer bytes;
  std::int8_t snr_db = 0;
  Instant received_at{};

  ReceivedFrame get_view() const { return {bytes, snr_db, received_at}; }
};

}  // namespace fieldmesh
