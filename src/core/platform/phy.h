// The radio hardware, as medium access (core/mac) drives it. A port implements this interface, and
// calls Mac::handle_timer(), Mac::handle_carrier() and Mac::handle_frame() from the radio's
// interrupts.
#pragma once

#include "core/platform/radio.h"

namespace fieldmesh {

/// Tag of the radio's microsecond timer. Its origin is arbitrary, and it times only the steps of
/// one exchange. Schedules that span a sleep are on the node's BootClock.
struct RadioClock {};
using RadioInstant = std::chrono::time_point<RadioClock, Duration>;
inline constexpr RadioInstant kRadioNever = RadioInstant::max();

/// A sleeping radio hears nothing for this long after it is woken.
inline constexpr Duration kWakeUpTime = 400us;
/// Energy and frames extend a sample by at most this many times ListenSettings::sample_extension.
inline constexpr int kMaxSampleExtensionCount = 3;

/// Simultaneous timers expire in this order, after any frame that ends or starts at that instant.
enum class PhyTimer : std::uint8_t { kDwell, kScheduledReception, kRequest, kToneCheck, kVisit };
inline constexpr std::size_t kPhyTimerCount = 5;

class Phy {
 public:
  /// In an interrupt, the time of its event, not of the handler's progress: the expiry of the timer
  /// or, within kMaxReceptionError, the end of the frame.
  virtual RadioInstant get_time() const = 0;
  virtual Instant to_node_time(RadioInstant time) const = 0;
  virtual RadioInstant to_radio_time(Instant time) const = 0;
  /// Replaces the deadline of `timer`; kRadioNever stops it. A past deadline expires at once. While
  /// the radio sleeps, a timer expires up to kSleepTimerTick late.
  virtual void set_timer(PhyTimer timer, RadioInstant deadline) = 0;
  /// For backoff and jitter, not for secrets.
  virtual std::uint64_t draw_random_bits() = 0;

  /// Sets when the receiver is on without being asked to, and the initial value of the checksum.
  virtual void configure_listening(const ListenSettings& settings) = 0;
  /// Ends a sample that has lasted for its window, although it has just received a frame.
  virtual void end_sample() = 0;
  /// Wakes the radio if it sleeps, and keeps it awake at least until `until`.
  virtual void keep_awake(RadioInstant until) = 0;
  /// A held radio stays awake whatever its settings are.
  virtual void set_held(bool is_held) = 0;
  /// Takes one turnaround and drops a lock, unless the radio is already on `channel`.
  virtual void tune_channel(std::uint8_t channel) = 0;

  /// When the latest wake-up, retuning or transmission lets the radio listen again.
  virtual RadioInstant get_ready_time() const = 0;
  /// The end of the latest frame that the receiver locked on to since then, or a time long past.
  virtual RadioInstant get_lock_end() const = 0;
  /// True while the receiver is locked on or the channel's total power is 8 dB or more.
  virtual bool is_carrier_busy() const = 0;

  /// Sends `bytes` one turnaround after get_time(), without carrier sense, and returns their end.
  /// The radio listens on `channel` from one turnaround after that. `bytes` must stay valid until
  /// their end. With RadioProfile::has_energy_samples(), a call one turnaround before the end of a
  /// frame, and for its channel, appends `bytes` to it without a gap.
  virtual RadioInstant send_frame(ByteView bytes, std::uint8_t channel) = 0;

 protected:
  ~Phy() = default;
};

}  // namespace fieldmesh
