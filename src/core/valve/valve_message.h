// The payloads of MessageKind::kValve: commands from a pump and reports from a controller.
#pragma once

#include <chrono>
#include <optional>

#include "core/transport/message.h"

namespace fieldmesh {

enum class ValveAction : std::uint8_t { kClose = 0, kOpen = 1 };

/// What a controller did with a command. The values are stored and sent.
enum class ValveOutcome : std::uint8_t {
  kNone = 0,
  kApplied = 1,
  kExpired = 2,      // It arrived after its expiry.
  kRefused = 3,      // It was malformed, or its duration was out of range.
  kElapsed = 4,      // An applied open, after which the valve closed at the end of the duration.
  kInterrupted = 5,  // An applied open, after which the valve closed because of a restart.
};

}  // namespace fieldmesh
