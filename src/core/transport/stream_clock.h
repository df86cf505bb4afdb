// Gives each message a send time, although a controller has no wall clock and a full frame has
// room for only kSendTimeBitCount bits of one.
//
// A message has the low bits of the controller's uptime. Consecutive messages of a stream are less
// than kSendTimePeriod apart, so the pump expands each from its predecessor, and the first from the
// inventory. Adding the origin, the pump's time at which the controller booted, gives the send
// time. The pump estimates the origin, and the controller keeps a copy for a later boot or pump
// disk.
#pragma once

#include "core/message.h"

namespace fieldmesh {

inline constexpr unsigned kSendTimeBitCount = 12;
inline constexpr Uptime kSendTimePeriod{1U << kSendTimeBitCount};

/// Stands for a time that corruption has taken. Each time that is expanded from it is in the
/// future.
inline constexpr Uptime kUnknownUptime{0xF000'0000};

constexpr Uptime to_uptime(Instant instant) {
  return std::chrono::floor<Uptime>(instant.time_since_epoch());
}

constexpr std::uint16_t truncate_send_time(Uptime time) {
  return static_cast<std::uint16_t>((time % kSendTimePeriod).count());
}

/// Returns the first time at or after `previous` whose low bits are `low_bits`.
constexpr Uptime expand_send_time(std::uint16_t low_bits, Uptime previous) {
  return previous + (Uptime{low_bits} - previous) % kSendTimePeriod;
}

constexpr Duration to_unix_time(PumpTime time) {
  return static_cast<std::int64_t>(time) * kPumpTimeTick;
}

/// A time before 1970 is unknown.
constexpr PumpTime to_pump_time(Duration unix_time) {
  return static_cast<PumpTime>(std::max(unix_time, Duration{}) / kPumpTimeTick);
}

/// A message's whole send time, from which those of its neighbours in the stream are expanded.
struct TimeAnchor {
  Uptime uptime{};
  /// The clock origin of the boot that appended the message; zero if it is unknown.
  PumpTime origin{};
};

/// The clock of a controller's running boot.
struct ClockSample {
  Instant now{};
  /// The controller's copy of the origin; zero if it has none.
  PumpTime origin{};
  /// A lower bound of the origin, from the session's handshake.
  PumpTime earliest_origin{};
};

}  // namespace fieldmesh
