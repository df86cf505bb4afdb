// The interface to medium access (core/mac), which does the microsecond work with parameters that
// the node chooses.
//
// An idle radio listens on kControlChannel, continuously or in short periodic samples, and visits
// kAlternateControlChannel. Strobes use either. There are five ways to send:
//
//   unicast, control channel    Carrier sense, then each frame with its link acknowledgement.
//   unicast, data channel       Carrier sense, then a strobe that names the destination and
//                               the channel, repeated until it is acknowledged. Both radios retune,
//                               exchange the frames and acknowledgements, and return.
//   broadcast, control channel  Carrier sense, then the frame.
//   broadcast, data channel     Broadcast strobes that name the channel and count down to the
//                               frame, repeated for `strobe_duration`; then the frames, once each.
//   wake strobe                 A broadcast of kWake. For `strobe_duration` and without carrier
//                               sense, the frame alternates between a wake channel and, padded to
//                               about the largest size, the control channel.
#pragma once

#include <algorithm>
#include <optional>

#include "core/base/time.h"
#include "core/base/types.h"
#include "core/wire/frame.h"

namespace fieldmesh {

inline constexpr std::uint8_t kChannelCount = 16;
inline constexpr std::uint8_t kControlChannel = 0;
inline constexpr std::uint8_t kWakeChannel = 15;
/// No 4 adjacent channels include both control channels, or both wake channels.
inline constexpr std::uint8_t kAlternateControlChannel = 8;
inline constexpr std::uint8_t kAlternateWakeChannel = 7;

constexpr bool is_control_channel(std::uint8_t channel) {
  return channel == kControlChannel || channel == kAlternateControlChannel;
}

/// The frames that one strobe announces: of any type, and packets for one neighbour.
inline constexpr std::size_t kMaxBurstFrameCount = 4;
inline constexpr std::size_t kMaxUnicastFrameCount = 8;
/// Sizes on the air, with the checksum.
inline constexpr std::size_t kLinkAckBytes = 5;
inline constexpr std::size_t kPhaseAckBytes = 9;
inline constexpr std::size_t kStrobeBytes = 8;
inline constexpr std::size_t kWakeFrameBytes = 20;
inline constexpr std::size_t kBroadcastStrobeBytes = 7;
inline constexpr std::size_t kPreambleBytes = 8;

/// Every version of the protocol visits kAlternateControlChannel at least this often: 0.005 mA.
inline constexpr Duration kMaxVisitInterval = 590ms;

/// Exceeds the countdown of a broadcast on both control channels. Over a longer one, the drift of
/// two clocks can exceed kGuardTime.
inline constexpr Duration kMaxCountdown = 140ms;

/// A timer that spans a sleep runs on a 32,768 Hz crystal. This is its tick, rounded up.
inline constexpr Duration kSleepTimerTick = 31us;
/// How early or late a radio may report a reception.
inline constexpr Duration kMaxReceptionError = 3us;
/// How early or late a frame may be. It covers the reception errors of both radios and the
/// propagation delay, or one error and the relative drift of two clocks over the longest countdown.
inline constexpr Duration kGuardTime = 10us;
static_assert(kGuardTime > 2 * kMaxReceptionError);

struct RadioProfile {
  std::uint32_t bits_per_second;
  Duration turnaround;
  Duration backoff_slot;
  /// The shortest measurement of energy.
  Duration energy_time;

  /// `air_bytes` counts the checksum.
  constexpr Duration get_airtime(std::size_t air_bytes) const {
    return Duration{static_cast<std::int64_t>(air_bytes + kPreambleBytes) * 8'000'000 /
                    bits_per_second};
  }
  /// The shortest time between two repeated strobes. The radio adds up to one backoff slot.
  constexpr Duration get_strobe_period() const {
    return get_airtime(kStrobeBytes) + get_airtime(kPhaseAckBytes) + 2 * turnaround;
  }
  constexpr Duration get_max_strobe_period() const { return get_strobe_period() + backoff_slot; }
  /// The shortest time from a broadcast strobe to its frame, in which the receivers retune.
  constexpr Duration get_min_countdown() const { return turnaround + kGuardTime; }
  /// The longest silence between strobes with TransmitRequest::has_short_gaps.
  constexpr Duration get_max_strobe_gap() const { return 2 * turnaround + turnaround / 3; }
  /// The shortest sample that cannot miss them.
  constexpr Duration get_sample_window() const { return get_max_strobe_gap() + energy_time; }
  /// True if a sample is one measurement of energy, outside congestion. Elsewhere that saves
  /// little.
  constexpr bool has_energy_samples() const { return 2 * energy_time < turnaround; }
  /// With its strobe, a longer preamble would be taken for a tone.
  constexpr Duration get_max_preamble_duration() const {
    return 7 * turnaround - get_airtime(kStrobeBytes);
  }
  /// Returns the fewest bytes, with the checksum, that take at least `airtime`.
  constexpr std::size_t get_air_bytes(Duration airtime) const {
    const auto byte_count = (airtime.count() * bits_per_second + 7'999'999) / 8'000'000;
    return std::max(static_cast<std::size_t>(byte_count), kPreambleBytes) - kPreambleBytes;
  }
  /// A strobe with short gaps starts within every visit to the other control channel.
  constexpr Duration get_visit_window() const {
    return get_max_strobe_gap() + get_airtime(kStrobeBytes) + kGuardTime;
  }
  /// How long before a sample its visit starts.
  constexpr Duration get_visit_offset() const { return 4 * get_max_strobe_period(); }
  /// The time from one frequent visit of a receiver that is on continuously to the next.
  constexpr Duration get_awake_visit_gap() const { return 4 * get_max_strobe_period(); }
  /// The shortest strobe duration that meets such a visit.
  constexpr Duration get_visit_strobe_duration() const {
    return get_awake_visit_gap() + get_visit_window() + turnaround;
  }
  bool operator==(const RadioProfile&) const = default;
};

/// How long a wake strobe leaves the control channel between two of its frames.
constexpr Duration get_wake_strobe_gap(const RadioProfile& profile) {
  return profile.get_airtime(kWakeFrameBytes) + 2 * profile.turnaround;
}

inline constexpr RadioProfile kGfsk2m{2'000'000, 100us, 120us, 20us};
inline constexpr RadioProfile kGfsk1m{1'000'000, 100us, 120us, 20us};
inline constexpr RadioProfile kOqpsk250k{250'000, 192us, 320us, 128us};

/// The instants anchor + k * interval, for every integer k.
struct PeriodicSchedule {
  Instant anchor{};
  Duration interval{};

  constexpr Instant get_next(Instant earliest) const {
    const Duration offset = (anchor - earliest) % interval;
    return earliest + (offset < Duration::zero() ? offset + interval : offset);
  }
  bool operator==(const PeriodicSchedule&) const = default;
};

/// Names the frames that a congested receiver can refuse together.
enum class Flow : std::uint8_t {};
inline constexpr std::uint8_t kFlowCount = 32;
/// Never refused.
inline constexpr Flow kControlFlow{0};
/// One bit for each Flow.
using FlowMask = std::uint32_t;
constexpr FlowMask to_mask(Flow flow) { return FlowMask{1} << to_underlying(flow) % kFlowCount; }

/// What a node's beacons and its answers to strobes say of the traffic that it relays.
struct LoadReport {
  /// See LoadMeter.
  std::uint8_t level = 0;
  /// What a sender adds to the cost of a route through the node; see routing/drain_cost.h.
  std::uint8_t drain_cost = 0;

  bool operator==(const LoadReport&) const = default;
};

struct ListenSettings {
  NodeId address{};
  /// The initial value of each frame's checksum, so the frames of another network are corrupt.
  std::uint16_t network_tag = 0;
  /// The receiver is on continuously before this instant and samples afterwards.
  Instant continuous_until = kNever;
  /// When each sample starts, rounded to the nearest tick of the sleep timer, and how long it
  /// listens for energy or the start of a frame.
  PeriodicSchedule samples;
  Duration sample_window{};
  /// How long a sample goes on after either; at most kMaxSampleExtensionCount times this in all.
  Duration sample_extension{};
  /// The multiple of `samples.interval` that neighbours can rely on. If it is not zero, the answer
  /// to a strobe reports the phase of that schedule, and `load`.
  Duration base_interval{};
  LoadReport load;
  /// How long the receiver stays on after a unicast exchange, for further senders.
  Duration linger{};
  /// Backpressure: strobes for these flows are answered with kLinkBusy.
  FlowMask refused_flows = 0;
  /// From this instant, lasting energy on the control channel starts a scan of kWakeChannel.
  Instant detect_tones_from = kNever;
  /// Between visits to kAlternateControlChannel without interference: a multiple or a
  /// divisor of `base_interval`. If it is zero, the radio never uses that channel unasked.
  Duration visit_interval{};

  bool has_samples() const { return samples.interval > 0us && sample_window > 0us; }
  bool operator==(const ListenSettings&) const = default;
};

using Burst = StaticVector<FrameBuffer, kMaxUnicastFrameCount>;

struct TransmitRequest {
  NodeId destination{};  // kNoNode broadcasts. On the control channel, one frame only.
  Burst frames;          // A broadcast has at most kMaxBurstFrameCount.
  std::uint8_t channel = kControlChannel;
  /// Unless it is kControlChannel: the data channel on which a unicast is repeated at once if
  /// `channel` fails, and that of a broadcast on the control channel that must use both.
  std::uint8_t fallback_channel = kControlChannel;
  /// A unicast strobes on kAlternateControlChannel. The radio overrides this choice if it finds
  /// exactly one of the two jammed. On that channel, `start` is moved to the visit.
  /// A broadcast is then a search: its sender and each radio that hears a countdown above
  /// kMaxCountdown assume interference nearby for a few seconds.
  bool prefers_alternate_control = false;
  Flow flow = kControlFlow;
  /// If set, each attempt starts at the next instant of this schedule. The radio keeps receiving
  /// while it waits, as it does during a backoff.
  std::optional<PeriodicSchedule> start;
  /// Each attempt, and each retry of a busy carrier sense, first waits a uniform number of slots
  /// in [0, backoff_slot_count). Without `start`, each busy result doubles that.
  std::uint16_t backoff_slot_count = 8;
  /// The limit of that doubling. At the default, a few hundred contenders rarely collide.
  std::uint16_t max_backoff_slot_count = 1024;
  /// An attempt fails if no strobe is answered, if a frame is unacknowledged, or if the carrier is
  /// busy 16 times in a row.
  std::uint8_t max_attempt_count = 1;
  /// How long one attempt repeats its strobe. Zero sends one.
  Duration strobe_duration{};
  /// Keeps the gaps between strobes below RadioProfile::get_sample_window(), for receivers of
  /// uncertain phase. With energy samples, a broadcast's strobes on kControlChannel have no gaps.
  bool has_short_gaps = false;
  /// Unless it is zero, padding precedes the first strobe of a unicast on kControlChannel without a
  /// gap, and with `has_short_gaps` every strobe. It lasts this long, but at least one turnaround
  /// and at most RadioProfile::get_max_preamble_duration().
  Duration preamble_duration{};
  /// Below full power. The core always uses 0; a simulated thief varies it.
  std::uint8_t attenuation_db = 0;
};

enum class TransmitStatus : std::uint8_t {
  kSent,
  kNoAcknowledgement,
  kReceiverBusy,
  kChannelBusy,
  kCancelled,
};

/// What a sampling radio says of itself in its answer to a strobe. It is not authenticated.
struct ReceiverReport {
  /// The middle of a sample of its base schedule.
  Instant sampled_at{};
  LoadReport load;
};

/// Where kControlChannel is jammed.
enum class InterferenceLevel : std::uint8_t { kNone, kNearby, kLocal };

struct TransmitResult {
  TransmitStatus status{};
  /// The number of leading frames that were acknowledged.
  std::uint8_t acknowledged_count = 0;
  /// Transmissions of the request's frames, retries included and calls excluded.
  std::uint8_t transmission_count = 0;
  /// The start of the last strobe that was answered, if any.
  std::optional<Instant> answered_at;
  std::optional<ReceiverReport> receiver;
  /// Another radio was using the channel when the request first tried to access it.
  bool was_channel_busy = false;
  /// The last attempt was on kAlternateControlChannel.
  bool used_alternate_control = false;
  /// The first data channel on which a frame stayed unacknowledged, or else kControlChannel.
  std::uint8_t failed_channel = kControlChannel;
  InterferenceLevel interference_level = InterferenceLevel::kNone;
};

/// A broadcast, or a unicast to ListenSettings::address, with its checksum verified and removed.
struct ReceivedFrame {
  ByteView bytes;
  std::int8_t snr_db = 0;  // Signal strength above the noise floor.
  Instant received_at{};   // The start of the frame.
};

class Radio {
 public:
  /// The radio is off until the first call.
  virtual void configure_listening(const ListenSettings& settings) = 0;
  /// At most one request is outstanding. The host answers each with exactly one later call of
  /// Node::handle_transmit_result(), even if the radio is lost.
  virtual void start_transmit(const TransmitRequest& request) = 0;
  /// Ends the outstanding request without starting another frame. Its result still follows.
  virtual void cancel_transmit() = 0;

 protected:
  ~Radio() = default;
};

}  // namespace fieldmesh
