#include "core/mac/responder.h"

#include <string_view>
#include <utility>

namespace fieldmesh::mac {
namespace {

/// After this long without a wake frame, a repeated one belongs to a new strobe.
constexpr Duration kWakeFrameMemoryTime = 100ms;

std::size_t hash_bytes(ByteView bytes) {
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

}  // namespace

RadioInstant Responder::get_departure_time() const {
  if (schedule_.empty()) return kRadioNever;
  return schedule_[0].start_time - kGuardTime - context_.profile.turnaround;
}

bool Responder::is_reception_scheduled(const AirFrame& strobe) const {
  const RadioInstant start_time = context_.phy.get_time() + strobe.countdown;
  return std::ranges::any_of(schedule_, [&](const ScheduledReception& scheduled) {
    return scheduled.channel == strobe.data_channel &&
           scheduled.frame_count == strobe.frame_count &&
           is_within_guard_time(scheduled.start_time, start_time);
  });
}

void Responder::handle_strobe(const Reception& reception) {
  if (is_dwelling() || context_.listener.is_queue_full()) return;
  if ((context_.settings.refused_flows & to_mask(reception.frame.flow)) != 0) {
    send_answer(encode_answer(FrameType::kLinkBusy, reception.frame.token), reception);
    return;
  }
  const RadioInstant ready_time = send_answer(encode_strobe_ack(reception.frame.token), reception);
  remaining_lock_count_ = reception.frame.frame_count * kMaxTransmissionsPerDwell;
  start_dwell(Dwell::kExchange, reception.frame.data_channel, ready_time);
}

void Responder::handle_unicast(const Reception& reception) {
  if (dwell_ == Dwell::kBroadcast || dwell_ == Dwell::kScan || context_.listener.is_queue_full()) {
    return;
  }
  // Hashing and copying a full frame would take a third of the turnaround, so the answer is first.
  send_answer(encode_answer(FrameType::kLinkAck, reception.frame.token), reception);
  const std::size_t hash = hash_bytes(reception.frame.bytes);
  if (hash == last_frame_hash_) return;
  queue_frame(reception);
  if (is_dwelling()) last_frame_hash_ = hash;
}

void Responder::handle_broadcast(const Reception& reception) {
  if (reception.frame.get_type() != FrameType::kWake ||
      should_queue_wake_frame(reception.frame.bytes)) {
    queue_frame(reception);
  }
}

/// The copies of a wake strobe would fill the queue, and a radio with a full queue answers nothing.
bool Responder::should_queue_wake_frame(ByteView bytes) {
  if (context_.has_joined_wave()) return false;
  const RadioInstant now = context_.phy.get_time();
  if (std::exchange(wake_frame_time_, now) < now - kWakeFrameMemoryTime) wake_frame_hashes_.clear();
  const auto hash = static_cast<std::uint16_t>(
      hash_bytes(bytes.first(std::min(bytes.size(), kWakeFrameBytes - kChecksumBytes))));
  if (std::ranges::count(wake_frame_hashes_, hash) > 0 || context_.listener.is_queue_full() ||
      (dwell_ != Dwell::kScan &&
       !wake_frame_budget_.try_consume_token(context_.phy.to_node_time(now)))) {
    return false;
  }
  wake_frame_hashes_.push_back_evicting(hash);
  return true;
}

void Responder::end_scan() {
  if (dwell_ == Dwell::kScan) context_.phy.set_timer(PhyTimer::kDwell, context_.phy.get_time());
}

void Responder::start_scan(std::uint8_t channel, RadioInstant end_time) {
  remaining_lock_count_ = 0;
  start_dwell(Dwell::kScan, channel, end_time);
}

void Responder::handle_broadcast_strobe(const AirFrame& strobe) {
  // Otherwise a scheduled frame that is itself a broadcast strobe could chain dwells without end.
  if (is_dwelling() || is_reception_scheduled(strobe)) return;
  // Without a contender, only more of the same strobes will follow.
  if (strobe.has_short_gap) context_.phy.end_sample();
  const ScheduledReception scheduled{context_.phy.get_time() + strobe.countdown,
                                     strobe.data_channel, strobe.frame_count};
  if (!schedule_.full()) {
    schedule_.push_back(scheduled);
  } else if (ScheduledReception& latest = schedule_[kScheduleCapacity - 1];
             scheduled.start_time < latest.start_time) {
    latest = scheduled;
  }
  ScheduledReception* const last = schedule_.end() - 1;
  std::rotate(std::ranges::upper_bound(schedule_.begin(), last, last->start_time, {},
                                       &ScheduledReception::start_time),
              last, schedule_.end());
  set_reception_timer();
}

void Responder::handle_dwell_timeout() {
  const RadioInstant locked_until = context_.phy.get_lock_end();
  if (locked_until <= context_.phy.get_time() || remaining_lock_count_-- == 0) {
    end_dwell();
  } else if (dwell_ == Dwell::kBroadcast && remaining_lock_count_ > 0) {
    expect_frame(locked_until + context_.profile.turnaround);
  } else if (dwell_ == Dwell::kBroadcast) {
    context_.phy.set_timer(PhyTimer::kDwell, locked_until);
  } else {
    // A retry of this frame starts one guard time after the next frame would.
    const RadioProfile& profile = context_.profile;
    expect_frame(locked_until + 2 * profile.turnaround + profile.get_airtime(kLinkAckBytes) +
                 kGuardTime);
  }
}

void Responder::handle_reception_timer(bool can_leave) {
  const RadioInstant now = context_.phy.get_time();
  const RadioInstant departure_time = get_departure_time();
  if (now < departure_time) {
    context_.phy.keep_awake(departure_time);
    context_.phy.set_timer(PhyTimer::kScheduledReception, departure_time);
    return;
  }
  const ScheduledReception scheduled = schedule_[0];
  schedule_.erase(schedule_.begin());
  if (can_leave && !is_dwelling() && now < scheduled.start_time) {
    remaining_lock_count_ = scheduled.frame_count;
    start_dwell(Dwell::kBroadcast, scheduled.channel, scheduled.start_time);
  }
  set_reception_timer();
}

void Responder::queue_frame(const Reception& reception) {
  if (context_.listener.is_queue_full()) return;
  context_.listener.queue_frame(
      {reception.frame.bytes, reception.snr_db, context_.phy.to_node_time(reception.start_time)});
}

ShortFrame Responder::encode_strobe_ack(std::uint16_t token) const {
  const ListenSettings& settings = context_.settings;
  if (settings.base_interval == Duration{}) return encode_answer(FrameType::kLinkAck, token);
  const Instant end_time =
      context_.phy.to_node_time(context_.phy.get_time() + context_.profile.turnaround +
                                context_.profile.get_airtime(kPhaseAckBytes));
  const PeriodicSchedule middles{settings.samples.anchor + settings.sample_window / 2,
                                 settings.base_interval};
  return encode_phase_ack(middles.get_next(end_time) - end_time, settings.load, token);
}

/// Returns the time from which the radio listens again.
RadioInstant Responder::send_answer(const ShortFrame& answer, const Reception& reception) {
  const RadioInstant ready_time =
      context_.send_short_frame(answer, reception.channel) + context_.profile.turnaround;
  start_linger(ready_time);
  return ready_time;
}

void Responder::start_dwell(Dwell dwell, std::uint8_t channel, RadioInstant frame_time) {
  dwell_ = dwell;
  context_.set_held(MacContext::Holder::kResponder, true);
  context_.phy.tune_channel(channel);
  expect_frame(frame_time);
}

void Responder::expect_frame(RadioInstant frame_time) {
  context_.phy.set_timer(PhyTimer::kDwell, frame_time + kGuardTime);
}

void Responder::end_dwell() {
  const RadioInstant now = context_.phy.get_time();
  const RadioProfile& profile = context_.profile;
  context_.phy.tune_channel(context_.get_control_channel());
  if (dwell_ == Dwell::kExchange) {
    start_linger(now + profile.turnaround);
    if (!last_frame_hash_) {
      // The sender probably missed the answer and is still strobing.
      context_.phy.keep_awake(now + profile.turnaround + profile.get_strobe_period() +
                              profile.backoff_slot);
    }
  }
  dwell_ = Dwell::kNone;
  last_frame_hash_.reset();
  context_.set_held(MacContext::Holder::kResponder, false);
}

void Responder::start_linger(RadioInstant ready_time) {
  context_.phy.keep_awake(ready_time + std::max(context_.settings.linger, kGuardTime));
}

void Responder::set_reception_timer() {
  if (schedule_.empty()) return;
  const RadioInstant wake_up_time =
      std::min(schedule_[0].start_time - kGuardTime - kWakeUpLeadTime, get_departure_time());
  context_.phy.set_timer(PhyTimer::kScheduledReception,
                         std::max(wake_up_time, context_.phy.get_time()));
}

}  // namespace fieldmesh::mac
