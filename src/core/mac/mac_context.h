// What the parts of the MAC share: the PHY, the listen settings and the latest transmission.
#pragma once

#include "core/mac/air_frame.h"
#include "core/platform/phy.h"

namespace fieldmesh::mac {

/// How often one frame is sent during one dwell on a data channel.
inline constexpr int kMaxTransmissionsPerDwell = 8;

/// A timer that wakes the radio expires this long before the radio must listen.
inline constexpr Duration kWakeUpLeadTime = kWakeUpTime + kSleepTimerTick;

constexpr bool is_within_guard_time(RadioInstant first, RadioInstant second) {
  return std::chrono::abs(first - second) <= kGuardTime;
}

constexpr std::uint8_t get_other_control_channel(std::uint8_t channel) {
  return channel == kControlChannel ? kAlternateControlChannel : kControlChannel;
}
/// For an array with one element for each control channel.
constexpr std::size_t get_control_index(std::uint8_t channel) {
  return channel == kControlChannel ? 0 : 1;
}

/// A frame with a valid checksum, which has just ended.
struct Reception {
  const AirFrame& frame;
  RadioInstant start_time;
  std::uint8_t channel;
  std::int8_t snr_db;
};

/// Holds the MAC's output until the node's CPU is free. No method may call the MAC.
class MacListener {
 public:
  virtual bool is_queue_full() const = 0;
  /// Copies `frame` to the receive queue, which is not full.
  virtual void queue_frame(const ReceivedFrame& frame) = 0;
  virtual void queue_result(const TransmitResult& result) = 0;

 protected:
  ~MacListener() = default;
};

class MacContext {
 public:
  /// Who keeps the radio awake; one bit each.
  enum class Holder : std::uint8_t { kInitiator = 1, kResponder = 2 };

  struct Transmission {
    RadioInstant start_time{};
    RadioInstant end_time{};
    std::uint16_t token = 0;
    FrameType type{};
  };

  MacContext(Phy& radio_phy, MacListener& mac_listener, const RadioProfile& radio_profile)
      : phy(radio_phy), listener(mac_listener), profile(radio_profile) {}

  void set_held(Holder holder, bool is_held);
  /// The control channel of the initiator's attempt, if there is one, and else the idle channel.
  std::uint8_t get_control_channel() const { return attempt_channel_.value_or(idle_channel_); }
  /// Each retunes the radio to get_control_channel(), unless the caller does not own the radio.
  void set_attempt_channel(std::optional<std::uint8_t> channel);
  void set_idle_channel(std::uint8_t channel);
  bool has_attempt() const { return attempt_channel_.has_value(); }
  /// As Phy::send_frame().
  RadioInstant send_frame(ByteView bytes, std::uint8_t channel);
  /// As send_frame(), for a frame that the caller does not keep.
  RadioInstant send_short_frame(const ShortFrame& frame, std::uint8_t channel);
  const Transmission& get_last_transmission() const { return last_transmission_; }
  bool has_joined_wave() const {
    return phy.to_node_time(phy.get_time()) < settings.detect_tones_from;
  }
  bool is_listening_continuously() const {
    return phy.to_node_time(phy.get_time()) < settings.continuous_until;
  }
  /// Uniform in [0, bound).
  std::uint32_t draw_below(std::uint32_t bound) {
    return static_cast<std::uint32_t>((phy.draw_random_bits() >> 32U) * bound >> 32U);
  }

  Phy& phy;
  MacListener& listener;
  const RadioProfile& profile;
  ListenSettings settings{.continuous_until = Instant::min()};

 private:
  void tune_control_channel();

  Transmission last_transmission_;
  /// One may be prepared while the other is in the air.
  std::array<ShortFrame, 2> short_frames_;
  std::uint8_t short_frame_index_ = 0;
  std::uint8_t holder_mask_ = 0;
  std::optional<std::uint8_t> attempt_channel_;
  std::uint8_t idle_channel_ = kControlChannel;
};

}  // namespace fieldmesh::mac
