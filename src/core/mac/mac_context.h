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
  /// As Phy::send_frame().
  RadioInstant send_frame(ByteView bytes, std::uint8_t channel);
  /// The same for a frame that the caller does not keep.
  RadioInstant send_short_frame(const ShortFrame& frame, std::uint8_t channel);
  const Transmission& get_last_transmission() const { return last_transmission_; }
  bool has_joined_wave() const {
    return phy.to_node_time(phy.get_time()) < settings.detect_tones_from;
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
  Transmission last_transmission_;
  ShortFrame short_frame_;
  std::uint8_t holder_mask_ = 0;
};

}  // namespace fieldmesh::mac
