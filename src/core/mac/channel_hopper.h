// Decides on which control channel an idle radio listens. docs/medium-access.md has the rules.
//
// The radio listens on its home channel and visits the other one: rarely in a quiet field, and
// often near interference. The rare visit alone makes it reachable, so a wrong or forged judgement
// of interference costs only time and current.
#pragma once

#include <array>

#include "core/mac/mac_context.h"

namespace fieldmesh::mac {

class ChannelHopper {
 public:
  explicit ChannelHopper(MacContext& context) : context_(context) {}

  InterferenceLevel get_interference_level() const;
  /// True if the radio visits often, and broadcasts on both control channels.
  bool uses_both_channels() const { return context_.phy.get_time() < both_channels_until_; }
  bool is_jammed(std::uint8_t channel) const {
    return context_.phy.get_time() < jams_[get_control_index(channel)].until;
  }
  /// True if `channel` is jammed and the other control channel is not.
  bool is_avoided(std::uint8_t channel) const {
    return is_jammed(channel) && !is_jammed(get_other_control_channel(channel));
  }
  /// Returns `channel` unless it is avoided, and then the other control channel.
  std::uint8_t choose_channel(std::uint8_t channel) const {
    return is_avoided(channel) ? get_other_control_channel(channel) : channel;
  }

  bool is_visiting() const { return is_visiting_; }

  /// Returns true if a measurement of `channel` is due, which the caller then takes. Their even
  /// spacing makes the rate of tones show the share of the time that tones last.
  [[nodiscard]] bool try_start_measurement(std::uint8_t channel);
  /// Such a measurement has found a tone, or bursts of interference.
  void record_tone(std::uint8_t channel);
  /// A neighbour's strobe says that its kControlChannel is jammed.
  void record_jammed_neighbor();
  /// This radio or a neighbour strobes a broadcast for the rare visits of all radios in range.
  void record_broadcast_search();
  /// A strobe on `channel` was answered, by this radio or for it.
  void record_exchange(std::uint8_t channel);

  /// Follows a change of the listen settings.
  void schedule_visit();
  /// `is_occupied` is true during a dwell or a tone check, which prolongs a visit or skips one.
  void handle_timer(bool is_occupied);

 private:
  /// Tones in a quarter of the measurements are a jam, after a burst that no wake wave reaches.
  static constexpr RateLimit kToneRate{10, 128ms};

  struct Jam {
    RadioInstant until{};
    RadioInstant measurement_at{};
    RateLimiter<kToneRate> tones;
  };

  std::uint8_t get_home_channel() const;
  bool is_home_blocked() const;
  void use_both_channels(Duration duration);
  void start_visit();
  bool try_extend_visit(bool is_occupied);
  void set_visit_end(RadioInstant end_time);

  MacContext& context_;
  bool is_visiting_ = false;
  std::uint8_t remaining_extension_count_ = 0;
  /// The start of the next visit's window, or of the latest part of the current visit.
  RadioInstant window_start_{};
  RadioInstant both_channels_until_{};
  /// The end of InterferenceLevel::kNearby.
  RadioInstant jammed_neighbor_until_{};
  /// The latest exchange, if it was on kAlternateControlChannel.
  RadioInstant alternate_exchange_time_ = RadioInstant::min();
  /// A tone on kControlChannel makes the visits frequent until then, because each polls the
  /// carrier.
  RadioInstant polling_until_{};
  std::array<Jam, 2> jams_;
};

}  // namespace fieldmesh::mac
