#include "radio/responder.h"

#include <cmath>
#include <string_view>

namespace fieldmesh::radio {
namespace {

std::size_t hash_bytes(ByteView bytes) {
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

}  // namespace

MediumTime Responder::get_departure_time() const {
  if (appointments_.empty()) return kMaxTime;
  return appointments_[0].start_time - kGuardTime - transceiver_->get_profile().turnaround;
}

bool Responder::has_appointment(const AirFrame& announcement) const {
  const Appointment appointment{transceiver_->get_time() + announcement.countdown,
                                announcement.data_channel, announcement.frame_count};
  return std::ranges::find(appointments_, appointment) != appointments_.end();
}

std::optional<QueuedFrame> Responder::pop_frame() {
  if (queue_.empty()) return std::nullopt;
  std::optional<QueuedFrame> frame = queue_.front();
  queue_.erase(queue_.begin());
  // The next radio that queues a frame then reuses this memory while it is cached.
  if (queue_.empty()) queue_.shrink_to_fit();
  return frame;
}

void Responder::handle_call(const Signal& signal) {
  if (is_visiting() || queue_.size() == kReceiveQueueCapacity) return;
  if ((transceiver_->get_receiver().get_settings().refused_flows & to_mask(signal.frame.flow)) !=
      0) {
    send_answer(FrameType::kLinkBusy, signal);
    return;
  }
  const bool is_sampled = transceiver_->get_receiver().is_in_sample_window(signal.start_time);
  const MediumTime ready_time =
      send_answer(is_sampled ? FrameType::kLinkAckSampled : FrameType::kLinkAck, signal);
  remaining_lock_count_ = signal.frame.frame_count * kMaxTransmissionsPerVisit;
  start_visit(Visit::kExchange, signal.frame.data_channel, ready_time);
}

void Responder::handle_unicast(const Signal& signal, float power) {
  if (visit_ == Visit::kBroadcast) return;
  const std::size_t hash = hash_bytes(signal.frame.bytes);
  if (hash != last_frame_hash_) {
    if (!queue_frame(signal, power)) return;
    if (is_visiting()) last_frame_hash_ = hash;
  }
  send_answer(FrameType::kLinkAck, signal);
}

void Responder::handle_broadcast(const Signal& signal, float power) { queue_frame(signal, power); }

void Responder::handle_announcement(const Signal& signal) {
  // Otherwise an announced frame that is itself an announcement could chain visits without end.
  if (is_visiting()) return;
  const Appointment appointment{signal.end_time + signal.frame.countdown, signal.frame.data_channel,
                                signal.frame.frame_count};
  if (!appointments_.full()) {
    appointments_.push_back(appointment);
  } else if (Appointment& latest = appointments_[kMaxAppointmentCount - 1];
             appointment.start_time < latest.start_time) {
    latest = appointment;
  }
  Appointment* const last = appointments_.end() - 1;
  std::rotate(std::ranges::upper_bound(appointments_.begin(), last, last->start_time, {},
                                       &Appointment::start_time),
              last, appointments_.end());
  schedule_appointment();
}

void Responder::handle_visit_timeout() {
  const MediumTime locked_until = transceiver_->get_receiver().get_state().locked_until;
  if (locked_until <= transceiver_->get_time() || remaining_lock_count_-- == 0) {
    end_visit();
  } else if (visit_ == Visit::kBroadcast && remaining_lock_count_ > 0) {
    expect_frame(locked_until + transceiver_->get_profile().turnaround);
  } else if (visit_ == Visit::kBroadcast) {
    transceiver_->set_timer(EventKind::kVisitTimeout, locked_until);
  } else {
    // The next frame and a retry of this one start at the same time.
    const RadioProfile& profile = transceiver_->get_profile();
    expect_frame(locked_until + 2 * profile.turnaround + profile.get_airtime(kLinkAckBytes));
  }
}

void Responder::handle_appointment_timer(bool can_leave) {
  const MediumTime now = transceiver_->get_time();
  const MediumTime departure_time = get_departure_time();
  if (now < departure_time) {
    transceiver_->get_receiver().keep_awake(now, departure_time);
    transceiver_->set_timer(EventKind::kAppointment, departure_time);
    return;
  }
  const Appointment appointment = appointments_[0];
  appointments_.erase(appointments_.begin());
  if (can_leave && !is_visiting() && now < appointment.start_time) {
    remaining_lock_count_ = appointment.frame_count;
    start_visit(Visit::kBroadcast, appointment.channel, appointment.start_time);
  }
  schedule_appointment();
}

bool Responder::queue_frame(const Signal& signal, float power) {
  if (queue_.size() == kReceiveQueueCapacity) return false;
  QueuedFrame& frame = queue_.emplace_back();
  frame.bytes.assign(signal.frame.bytes);
  frame.snr_db = static_cast<std::int8_t>(std::lround(std::min<float>(to_snr_db(power), INT8_MAX)));
  frame.received_at = transceiver_->get_receiver().get_clock().to_local_time(signal.start_time);
  transceiver_->notify_host(std::nullopt);
  return true;
}

/// Returns the time from which the radio listens again.
MediumTime Responder::send_answer(FrameType type, const Signal& signal) {
  const MediumTime ready_time =
      transceiver_->send_short_frame(encode_answer(type, signal.frame.token), signal.channel) +
      transceiver_->get_profile().turnaround;
  start_linger(ready_time);
  return ready_time;
}

void Responder::start_visit(Visit visit, std::uint8_t channel, MediumTime frame_time) {
  visit_ = visit;
  transceiver_->set_held(Transceiver::Holder::kResponder, true);
  transceiver_->tune_channel(channel);
  expect_frame(frame_time);
}

void Responder::expect_frame(MediumTime frame_time) {
  transceiver_->set_timer(EventKind::kVisitTimeout, frame_time + kGuardTime);
}

void Responder::end_visit() {
  const MediumTime now = transceiver_->get_time();
  const RadioProfile& profile = transceiver_->get_profile();
  transceiver_->tune_channel(kControlChannel);
  if (visit_ == Visit::kExchange) {
    start_linger(now + profile.turnaround);
    if (!last_frame_hash_) {
      // The caller probably missed the answer and is still calling.
      transceiver_->get_receiver().keep_awake(
          now, now + profile.turnaround + profile.get_call_period() + profile.backoff_slot);
    }
  }
  visit_ = Visit::kNone;
  last_frame_hash_.reset();
  transceiver_->set_held(Transceiver::Holder::kResponder, false);
}

void Responder::start_linger(MediumTime ready_time) {
  Receiver& receiver = transceiver_->get_receiver();
  receiver.keep_awake(transceiver_->get_time(),
                      ready_time + std::max(receiver.get_settings().linger, kGuardTime));
}

void Responder::schedule_appointment() {
  if (appointments_.empty()) return;
  const MediumTime wake_up_time =
      std::min(appointments_[0].start_time - kGuardTime - kWakeUpTime, get_departure_time());
  transceiver_->set_timer(EventKind::kAppointment,
                          std::max(wake_up_time, transceiver_->get_time()));
}

}  // namespace fieldmesh::radio
