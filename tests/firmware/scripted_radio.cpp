#include "scripted_radio.h"

#include <utility>

#include "core/base/mix_bits.h"

namespace fieldmesh::test {
namespace {

using firmware::RadioEvent;

constexpr std::int8_t kScriptedSnrDb = 20;

void record_maximum(mps2::Ticks& maximum, std::uint32_t tick_count) {
  maximum = std::max(maximum, mps2::Ticks{tick_count});
}

}  // namespace

RadioInstant ScriptedRadio::get_next_event_time() const {
  RadioInstant time = get_expiry_time(std::ranges::min(timers_));
  for (const ScriptedSignal& scripted : signals_) time = std::min(time, get_event_time(scripted));
  return time;
}

void ScriptedRadio::run_until(RadioInstant end_time) {
  while (get_next_event_time() <= end_time) run_next_event();
  time_ = std::max(time_, end_time);
}

std::uint64_t ScriptedRadio::draw_random_bits() { return mix_bits(++random_counter_); }

void ScriptedRadio::configure_listening(const ListenSettings& settings) {
  const RadioInstant continuous_until = to_radio_time(settings.continuous_until);
  if (continuous_until > time_) wake_up();
  continuous_until_ = continuous_until;
}

void ScriptedRadio::keep_awake(RadioInstant until) {
  wake_up();
  awake_until_ = std::max(awake_until_, until);
}

void ScriptedRadio::set_held(bool is_held) {
  if (is_held) wake_up();
  is_held_ = is_held;
}

void ScriptedRadio::tune_channel(std::uint8_t channel) {
  if (std::exchange(channel_, channel) == channel) return;
  ready_time_ = std::max(ready_time_, time_ + profile_.turnaround);
  lock_end_ = RadioInstant::min();
  locked_signal_ = nullptr;
}

RadioInstant ScriptedRadio::send_frame(ByteView bytes, std::uint8_t channel) {
  send_tick_count_ = mps2::read_tick_count();
  sent_bytes_ = bytes;
  sent_channel_ = channel_ = channel;
  const RadioInstant end_time =
      time_ + profile_.turnaround + profile_.get_airtime(bytes.size() + kChecksumBytes);
  ready_time_ = end_time + profile_.turnaround;
  lock_end_ = RadioInstant::min();
  locked_signal_ = nullptr;
  return end_time;
}

std::optional<RadioEvent> ScriptedRadio::take_event() {
  return std::exchange(pending_event_, std::nullopt);
}

void ScriptedRadio::unlock() {
  record_maximum(interrupt_times_.masked, mps2::read_tick_count() - lock_tick_count_);
}

bool ScriptedRadio::is_awake(RadioInstant time) const {
  return is_held_ || time < continuous_until_ || time <= awake_until_ || time <= lock_end_;
}

void ScriptedRadio::wake_up() {
  if (!is_awake(time_)) ready_time_ = time_ + kWakeUpTime;
}

RadioInstant ScriptedRadio::get_expiry_time(RadioInstant deadline) const {
  if (deadline == kRadioNever) return deadline;
  return std::max(time_, is_awake(deadline) ? deadline : deadline + errors_.sleep_timer);
}

RadioInstant ScriptedRadio::get_event_time(const ScriptedSignal& scripted) const {
  return scripted.has_started ? get_end_time(scripted.signal) + errors_.reception
                              : scripted.signal.start_time;
}

/// A frame's start or end precedes a timer of the same instant.
void ScriptedRadio::run_next_event() {
  const RadioInstant event_time = get_next_event_time();
  const auto scripted = std::ranges::find(
      signals_, event_time, [this](const ScriptedSignal& entry) { return get_event_time(entry); });
  time_ = std::max(time_, event_time);
  if (scripted == signals_.end()) {
    const auto timer = std::ranges::min_element(timers_);
    *timer = kRadioNever;
    raise_interrupt({RadioEvent::Kind::kTimer, static_cast<PhyTimer>(timer - timers_.begin())});
  } else if (!std::exchange(scripted->has_started, true)) {
    start_signal(scripted->signal);
  } else {
    if (const Signal& signal = scripted->signal; locked_signal_ == &signal) {
      locked_signal_ = nullptr;
      raise_interrupt({.kind = RadioEvent::Kind::kFrame,
                       .channel = signal.channel,
                       .snr_db = kScriptedSnrDb,
                       .bytes = signal.bytes,
                       .start_time = signal.start_time + errors_.reception});
    }
    signals_.erase(scripted);
  }
}

void ScriptedRadio::start_signal(const Signal& signal) {
  RadioInstant& carrier_end_time = carrier_end_times_[signal.channel];
  carrier_end_time = std::max(carrier_end_time, get_end_time(signal));
  // The radio's turnaround starts at the true end of a frame, not at the reported one.
  const bool is_ready = time_ + 2 * kMaxReceptionError >= ready_time_;
  if (signal.channel != channel_ || !is_awake(time_) || !is_ready || locked_signal_) return;
  if (signal.is_decodable) {
    locked_signal_ = &signal;
    lock_end_ = get_end_time(signal) + errors_.reception;
  }
  if (channel_ == kControlChannel && signal.bytes.size() + kChecksumBytes > kWakeFrameBytes) {
    raise_interrupt({RadioEvent::Kind::kCarrier});
  }
}

void ScriptedRadio::raise_interrupt(const RadioEvent& event) {
  pending_event_ = event;
  sent_bytes_ = {};
  const std::uint32_t start_tick_count = mps2::read_tick_count();
  handle_interrupt();
  if (sent_bytes_.empty()) return;
  record_maximum(event.kind == RadioEvent::Kind::kFrame ? interrupt_times_.frame_to_send
                                                        : interrupt_times_.timer_to_send,
                 send_tick_count_ - start_tick_count);
  handle_transmission({time_ + profile_.turnaround, sent_channel_, FrameBuffer(sent_bytes_)});
}

}  // namespace fieldmesh::test
