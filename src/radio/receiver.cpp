#include "radio/receiver.h"

namespace fieldmesh::radio {
namespace {

Instant round_to_tick(Instant instant) { return round_up_to_tick(instant - kSleepTimerTick / 2); }

}  // namespace

void Receiver::reset_state(MediumTime now) {
  totals_ = compute_totals(now);
  state_ = {};
  settings_ = {.continuous_until = Instant::min()};
  continuous_until_ = awake_until_ = asleep_since_ = MediumTime::min();
  awake_since_ = kMaxTime;
  is_held_ = false;
}

void Receiver::configure_listening(MediumTime now, const ListenSettings& settings) {
  advance_to(now);
  const bool has_new_schedule = settings.continuous_until != settings_.continuous_until ||
                                settings.samples != settings_.samples ||
                                settings.sample_window != settings_.sample_window;
  settings_ = settings;
  state_.address = settings.address;
  if (has_new_schedule) apply_schedule(now);
}

void Receiver::set_clock(MediumTime now, LocalClock clock) {
  advance_to(now);
  clock_ = clock;
  apply_schedule(now);
}

void Receiver::keep_awake(MediumTime now, MediumTime until) {
  wake_up(now);
  awake_until_ = std::max(awake_until_, until);
  state_.listen_until = std::max(state_.listen_until, until);
}

void Receiver::set_held(MediumTime now, bool is_held) {
  if (is_held == is_held_) return;
  is_held_ = is_held;
  if (is_held) {
    wake_up(now);
    state_.listen_until = kMaxTime;
  } else {
    shorten_period(now);
  }
}

void Receiver::tune_channel(std::uint8_t channel, MediumTime ready_time) {
  state_.channel = channel;
  state_.listen_from = std::max(state_.listen_from, ready_time);
  state_.locked_until = MediumTime::min();
}

void Receiver::extend_sample(MediumTime energy_end) {
  if (!state_.is_sampling) return;
  const MediumTime limit = sample_end_ + kMaxSampleExtensionCount * settings_.sample_extension;
  state_.listen_until =
      std::max(state_.listen_until, std::min(energy_end + settings_.sample_extension, limit));
}

void Receiver::end_sample(MediumTime now) {
  if (state_.is_sampling) state_.listen_until = std::max(now, sample_end_);
}

AwakeTotals Receiver::compute_totals(MediumTime now) {
  advance_to(now);
  if (now < awake_since_) return totals_;
  return {totals_.awake_time + now - awake_since_,
          totals_.wake_up_count + (awake_since_ > asleep_since_ ? 1 : 0)};
}

void Receiver::apply_schedule(MediumTime now) {
  const bool has_no_time_to_sleep =
      settings_.has_samples() &&
      settings_.samples.interval <= settings_.sample_window + kWakeUpTime;
  continuous_until_ =
      has_no_time_to_sleep ? kMaxTime : clock_.to_medium_time(settings_.continuous_until);
  if (is_held_) return;
  if (now >= awake_since_ || now < continuous_until_) {
    wake_up(now);
    shorten_period(now);
  } else if (settings_.has_samples()) {
    open_sample(find_sample_after(now + kWakeUpTime - 1us));
  } else {
    awake_since_ = state_.listen_from = state_.listen_until = kMaxTime;
  }
}

void Receiver::wake_up(MediumTime now) {
  advance_to(now);
  state_.is_sampling = false;
  if (now >= awake_since_) return;
  awake_since_ = now;
  state_.listen_from = state_.listen_until = now + kWakeUpTime;
}

/// Ends the period as early as possible. start_next_period() resumes a sample that it overlaps.
void Receiver::shorten_period(MediumTime now) {
  state_.listen_until = std::max({now, awake_until_, continuous_until_, state_.locked_until});
}

void Receiver::close_period(MediumTime end) {
  totals_.awake_time += end - awake_since_;
  if (awake_since_ > asleep_since_) ++totals_.wake_up_count;
  asleep_since_ = end;
}

void Receiver::open_sample(Instant start) {
  const MediumTime start_time = clock_.to_medium_time(round_to_tick(start));
  awake_since_ = std::max(start_time - kWakeUpTime, asleep_since_);
  // With no time to sleep before the sample, the radio listens without interruption.
  if (awake_since_ > asleep_since_) state_.listen_from = start_time;
  state_.listen_until = sample_end_ = start_time + settings_.sample_window;
  state_.is_sampling = true;
}

void Receiver::start_next_period(MediumTime now) {
  close_period(state_.listen_until);
  if (!settings_.has_samples()) {
    awake_since_ = state_.listen_from = state_.listen_until = kMaxTime;
    return;
  }
  const Duration window = settings_.sample_window;
  const Instant first_start = find_sample_after(asleep_since_ - window);
  open_sample(first_start);
  if (now <= state_.listen_until) return;

  close_period(state_.listen_until);
  const Instant start = find_sample_after(now - window - 1us);
  const std::int64_t skipped_count = (start - first_start) / settings_.samples.interval - 1;
  totals_.awake_time += skipped_count * (kWakeUpTime + window);
  totals_.wake_up_count += skipped_count;
  open_sample(start);
}

/// Returns the scheduled start of the first sample whose tick is after `time`.
Instant Receiver::find_sample_after(MediumTime time) const {
  const Instant local_time = clock_.to_local_time(time);
  const Instant start = settings_.samples.get_next(local_time - kSleepTimerTick);
  return round_to_tick(start) > local_time ? start : start + settings_.samples.interval;
}

}  // namespace fieldmesh::radio
