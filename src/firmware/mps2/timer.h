// The board's two CMSDK timers: one counts time, and the other ends a sleep.
#pragma once

#include <cstdint>

#include "core/platform/platform.h"

namespace fieldmesh::mps2 {

using Ticks = std::chrono::duration<std::int64_t, std::ratio<1, 25'000'000>>;

void start_timer();
/// Returns the low 32 bits of the ticks since start_timer(). They wrap after 171 s.
std::uint32_t read_tick_count();
/// Halts the processor for `duration`, which is in (0 s, 171 s).
void sleep_for(Duration duration);
/// Resets the processor after `timeout`, or after the counter's limit of 171 s.
void start_watchdog(Duration timeout);
void stop_watchdog();

/// Must be read at least once between two wraps of read_tick_count().
class TimerClock final : public Clock {
 public:
  Instant get_time() override;

 private:
  Ticks elapsed_{};
};

}  // namespace fieldmesh::mps2
