#include "firmware/mps2/timer.h"

#include <algorithm>

namespace fieldmesh::mps2 {

extern "C" void wait_for_interrupt();

namespace {

/// The value counts down. At 0 it is reloaded, and the interrupt is raised.
struct TimerRegisters {
  std::uint32_t control;
  std::uint32_t value;
  std::uint32_t reload_value;
  std::uint32_t interrupt_clear;
};
constexpr std::uint32_t kTimerEnable = 1;
constexpr std::uint32_t kTimerInterruptEnable = 8;

constexpr std::uintptr_t kClockTimerAddress = 0x40000000;
constexpr std::uintptr_t kSleepTimerAddress = 0x40001000;
constexpr std::uintptr_t kWatchdogLoadAddress = 0x40008000;
constexpr std::uintptr_t kWatchdogControlAddress = 0x40008008;
constexpr std::uintptr_t kInterruptEnableAddress = 0xE000E100;
constexpr std::uintptr_t kInterruptClearPendingAddress = 0xE000E280;
constexpr std::uint32_t kSleepTimerInterruptMask = 1U << 9U;

template <typename Registers>
volatile Registers& get_registers(std::uintptr_t address) {
  return *reinterpret_cast<volatile Registers*>(address);  // NOLINT(performance-no-int-to-ptr)
}

}  // namespace

void start_timer() {
  auto& timer = get_registers<TimerRegisters>(kClockTimerAddress);
  timer.reload_value = UINT32_MAX;
  timer.value = UINT32_MAX;  // The bootloader has used the timer.
  timer.control = kTimerEnable;
  get_registers<std::uint32_t>(kInterruptEnableAddress) = kSleepTimerInterruptMask;
}

std::uint32_t read_tick_count() { return ~get_registers<TimerRegisters>(kClockTimerAddress).value; }

void sleep_for(Duration duration) {
  auto& timer = get_registers<TimerRegisters>(kSleepTimerAddress);
  timer.reload_value = static_cast<std::uint32_t>(Ticks{duration}.count());
  timer.control = kTimerEnable | kTimerInterruptEnable;
  wait_for_interrupt();
  timer.control = 0;
  timer.interrupt_clear = 1;
  get_registers<std::uint32_t>(kInterruptClearPendingAddress) = kSleepTimerInterruptMask;
}

void start_watchdog(Duration timeout) {
  get_registers<std::uint32_t>(kWatchdogLoadAddress) =
      static_cast<std::uint32_t>(std::min<std::int64_t>(Ticks{timeout}.count(), UINT32_MAX));
  get_registers<std::uint32_t>(kWatchdogControlAddress) = 1;
}

void stop_watchdog() { get_registers<std::uint32_t>(kWatchdogControlAddress) = 0; }

Instant TimerClock::get_time() {
  elapsed_ += Ticks{read_tick_count() - static_cast<std::uint32_t>(elapsed_.count())};
  return Instant{std::chrono::floor<Duration>(elapsed_)};
}

}  // namespace fieldmesh::mps2
