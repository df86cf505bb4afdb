#include "core/mac/channel_hopper.h"

#include <utility>

namespace fieldmesh::mac {
namespace {

/// Longer than two beacon intervals and a keepalive interval, each of which refreshes it.
constexpr Duration kBothChannelsTime = 100s;
/// A single exchange is usually a search that has outlasted a long loss burst.
constexpr Duration kFirstExchangeTime = 3s;
/// For the retries, handshakes and queries that follow a broadcast search.
constexpr Duration kSearchAnswerTime = 6s;
constexpr Duration kJamTime = 4s;
constexpr Duration kMeasurementInterval = 30ms;
constexpr Duration kPollingTime = 200ms;

}  // namespace

InterferenceLevel ChannelHopper::get_interference_level() const {
  if (is_jammed(kControlChannel)) return InterferenceLevel::kLocal;
  return context_.phy.get_time() < jammed_neighbor_until_ ? InterferenceLevel::kNearby
                                                          : InterferenceLevel::kNone;
}

bool ChannelHopper::try_start_measurement(std::uint8_t channel) {
  const RadioInstant now = context_.phy.get_time();
  RadioInstant& measurement_at = jams_[get_control_index(channel)].measurement_at;
  if (context_.settings.visit_interval == Duration{} || now < measurement_at) return false;
  // Avoiding kControlChannel only helps if the other is much better, so its threshold is lower.
  measurement_at = now + kMeasurementInterval / (channel == kControlChannel ? 1 : 3);
  return true;
}

void ChannelHopper::record_tone(std::uint8_t channel) {
  const RadioInstant now = context_.phy.get_time();
  Jam& jam = jams_[get_control_index(channel)];
  // Any tone prolongs a jam, or neighbours near the threshold would disagree on their channels.
  if (is_jammed(channel) || !jam.tones.try_consume_token(context_.phy.to_node_time(now)))
    jam.until = now + kJamTime;
  if (channel != kControlChannel) return;
  if (is_jammed(channel)) both_channels_until_ = now + kBothChannelsTime;
  if (context_.is_listening_continuously()) polling_until_ = now + kPollingTime;
  schedule_visit();
}

void ChannelHopper::record_jammed_neighbor() {
  jammed_neighbor_until_ = context_.phy.get_time() + kBothChannelsTime;
  use_both_channels(kBothChannelsTime);
}

void ChannelHopper::record_broadcast_search() {
  jammed_neighbor_until_ =
      std::max(jammed_neighbor_until_, context_.phy.get_time() + kSearchAnswerTime);
  use_both_channels(kSearchAnswerTime);
}

void ChannelHopper::record_exchange(std::uint8_t channel) {
  if (channel != kAlternateControlChannel) {
    alternate_exchange_time_ = RadioInstant::min();
    return;
  }
  const RadioInstant now = context_.phy.get_time();
  const RadioInstant previous_time = std::exchange(alternate_exchange_time_, now);
  const bool is_repeated =
      previous_time > now - kBothChannelsTime && previous_time < now - kMeasurementInterval;
  use_both_channels(is_repeated ? kBothChannelsTime : kFirstExchangeTime);
}

void ChannelHopper::use_both_channels(Duration duration) {
  const bool used_both_channels = uses_both_channels();
  both_channels_until_ = std::max(both_channels_until_, context_.phy.get_time() + duration);
  if (!used_both_channels) schedule_visit();
}

std::uint8_t ChannelHopper::get_home_channel() const {
  // Samples are always on kControlChannel.
  return context_.is_listening_continuously() ? choose_channel(kControlChannel) : kControlChannel;
}

void ChannelHopper::schedule_visit() {
  const ListenSettings& settings = context_.settings;
  if (is_visiting_ || settings.visit_interval == Duration{}) return;
  Phy& phy = context_.phy;
  const RadioProfile& profile = context_.profile;
  const bool is_continuous = context_.is_listening_continuously();
  const Duration lead_time = is_continuous ? profile.turnaround : kWakeUpLeadTime;
  const RadioInstant now = phy.get_time();
  if (is_continuous && (uses_both_channels() || now < polling_until_)) {
    // A change of the settings must not postpone the visit.
    const RadioInstant latest_start = now + profile.get_awake_visit_gap();
    if (window_start_ < now + lead_time || window_start_ > latest_start)
      window_start_ = latest_start;
  } else {
    const bool is_frequent = uses_both_channels() && settings.has_samples();
    const PeriodicSchedule visits{
        settings.samples.anchor + (settings.sample_window - profile.get_visit_window()) / 2 -
            profile.get_visit_offset(),
        is_frequent ? settings.samples.interval : settings.visit_interval};
    window_start_ = phy.to_radio_time(visits.get_next(phy.to_node_time(now + lead_time) + 1us));
  }
  phy.set_timer(PhyTimer::kVisit, window_start_ - lead_time);
}

void ChannelHopper::handle_timer(bool is_occupied) {
  if (is_visiting_) {
    if (try_extend_visit(is_occupied)) return;
    is_visiting_ = false;
  } else if (!is_occupied &&
             (is_home_blocked() || context_.phy.get_time() >
                                       context_.phy.get_lock_end() + context_.profile.turnaround)) {
    return start_visit();
  }
  context_.set_idle_channel(get_home_channel());
  window_start_ = {};
  schedule_visit();
}

/// True if a jam of both channels occupies the home channel now, so that the other may be better.
bool ChannelHopper::is_home_blocked() const {
  const Phy& phy = context_.phy;
  const RadioInstant now = phy.get_time();
  // A short frame may be a strobe for this radio.
  const bool is_receiving_strobe =
      phy.get_lock_end() > now &&
      phy.get_lock_end() <= now + context_.profile.get_airtime(kStrobeBytes);
  return is_jammed(kControlChannel) && is_jammed(kAlternateControlChannel) &&
         context_.is_listening_continuously() && !context_.has_attempt() && !is_receiving_strobe &&
         now >= phy.get_ready_time() && phy.is_carrier_busy();
}

void ChannelHopper::start_visit() {
  is_visiting_ = true;
  remaining_extension_count_ = kMaxSampleExtensionCount;
  // A broadcast strobe or a tone that is in the air at the start of the window is missed.
  const RadioProfile& profile = context_.profile;
  set_visit_end(window_start_ + (is_home_blocked() ? 2 * profile.get_awake_visit_gap()
                                                   : profile.get_visit_window()));
  context_.set_idle_channel(get_other_control_channel(get_home_channel()));
}

bool ChannelHopper::try_extend_visit(bool is_occupied) {
  const RadioInstant now = context_.phy.get_time();
  const Duration period = context_.profile.get_max_strobe_period();
  const RadioInstant lock_end = context_.phy.get_lock_end();
  if (is_occupied) {
    // The sender may strobe again after the dwell, so two periods must pass without one.
    window_start_ = kRadioNever;
  } else if (window_start_ == kRadioNever ||
             (lock_end >= window_start_ && lock_end < now + period &&
              remaining_extension_count_-- > 0)) {
    window_start_ = now;
  } else {
    return false;
  }
  set_visit_end(now + period);
  return true;
}

void ChannelHopper::set_visit_end(RadioInstant end_time) {
  context_.phy.keep_awake(end_time);
  context_.phy.set_timer(PhyTimer::kVisit, end_time);
}

}  // namespace fieldmesh::mac
