#include "harness/adversary/thief.h"

#include <utility>

#include "core/environment.h"
#include "harness/adversary/attacks.h"

namespace fieldmesh::harness {
namespace {

/// 40 frames a second, shared by the attacks: at most 4% of the channel at 2 Mbit/s.
constexpr Duration kAttackInterval = 25ms;
/// The thief idles this many times as long as its last attack frame took. That bounds its share of
/// a slow channel, where 40 frames a second would be plain jamming.
constexpr int kMinIdleRatio = 4;
/// A forged link acknowledgement collides with the genuine one, so forging all of them would be
/// plain jamming too. The thief forges them in the first window of each period.
constexpr Duration kAckForgeryWindow = 1s;
constexpr Duration kAckForgeryPeriod = 4s;
/// For this long after an order is signed, race_order sends its bursts without idling.
constexpr Duration kRaceDuration = 2s;
/// forge_epoch does the same after it overhears an order, while the order spreads nearby.
constexpr Duration kForgeryDuration = 250ms;

}  // namespace

Thief::Thief(Adversary& adversary, NodeIndex node, ThiefHardware hardware)
    : adversary_(adversary),
      attacks_(adversary.attacks_.at(node)),
      hardware_(std::move(hardware)),
      context_(
          std::make_unique<AttackContext>(*adversary.knowledge_, adversary.run_.get_field(), node)),
      radio_user_(hardware_.has_outstanding_request ? RadioUser::kFirmware : RadioUser::kNone),
      signed_order_count_(context_->knowledge.signed_orders.size()) {
  // The adversary has recorded the orders from before this boot.
  overheard_order_count_ = context_->overheard_order_count = signed_order_count_;
  Knowledge& knowledge = context_->knowledge;
  const Environment environment(
      {hardware_.clock, context_->entropy, knowledge.crypto, knowledge.order_flash, *this},
      knowledge.secrets.get_identities().at(context_->own_id), adversary.run_.get_scenario().mesh,
      knowledge.null_observer);
  awake_strobe_duration_ = 2 * environment.settings.profile.get_strobe_period();
  has_energy_samples_ =
      environment.is_low_power() && environment.settings.profile.has_energy_samples();
  full_strobe_duration_ = awake_strobe_duration_ + environment.get_sample_interval();
}

Thief::~Thief() = default;

void Thief::handle_frame(Node& firmware, const ReceivedFrame& frame) {
  if (const auto parsed = parse_frame(frame.bytes)) {
    context_->observe_frame(*parsed);
    if (const auto translated = context_->translate_confirmation(*parsed))
      return firmware.handle_frame({*translated, frame.snr_db, frame.received_at});
    for (const Attack attack : attacks_) {
      if (const auto censored = censor_frame(*context_, attack, *parsed)) {
        ++adversary_.attempt_counts_[to_underlying(attack)];
        return firmware.handle_frame({*censored, frame.snr_db, frame.received_at});
      }
    }
  }
  firmware.handle_frame(frame);
}

void Thief::handle_transmit_result(Node& firmware, const TransmitResult& result) {
  if (std::exchange(radio_user_, RadioUser::kNone) == RadioUser::kFirmware) {
    return firmware.handle_transmit_result(result);
  }
  const Instant now = hardware_.clock.get_time();
  const Instant idle_until =
      std::max(next_attack_at_, now + kMinIdleRatio * (now - last_attack_at_));
  next_attack_at_ = now < std::max(racing_until_, forging_until_) ? now : idle_until;
}

Instant Thief::run_timers(Node& firmware) {
  if (const auto result = std::exchange(synthetic_result_, std::nullopt)) {
    firmware.handle_transmit_result(*result);
  }
  Instant deadline = firmware.run_timers();
  const Instant now = hardware_.clock.get_time();
  if (synthetic_result_) deadline = now;

  observe_orders(now);
  const bool is_attacking = !std::ranges::all_of(attacks_, is_dropping_attack);
  if (radio_user_ == RadioUser::kNone && is_attacking && now >= next_attack_at_) start_attack(now);
  if (radio_user_ == RadioUser::kNone && firmware_request_) start_firmware_request();
  if (radio_user_ == RadioUser::kNone && is_attacking)
    deadline = std::min(deadline, next_attack_at_);
  return std::min(deadline, update_promiscuous_mode(now));
}

void Thief::configure_listening(const ListenSettings& settings) {
  hardware_.radio.configure_listening(settings);
}

void Thief::start_transmit(const TransmitRequest& request) {
  const Frame frame = parse_frame(request.frames[0]).value();
  learn_own_beacon(frame);
  if (has_attack(Attack::kSinkhole) && is_suppressed_by_sinkhole(frame.header.type)) {
    const auto frame_count = static_cast<std::uint8_t>(request.frames.size());
    synthetic_result_ = {TransmitStatus::kSent, frame_count, frame_count};
  } else {
    firmware_request_ = request;
  }
}

void Thief::cancel_transmit() {
  if (radio_user_ == RadioUser::kFirmware) return hardware_.radio.cancel_transmit();
  if (std::exchange(firmware_request_, std::nullopt)) {
    synthetic_result_ = {.status = TransmitStatus::kCancelled};
  }
}

bool Thief::has_attack(Attack attack) const { return std::ranges::count(attacks_, attack) > 0; }

bool Thief::is_suppressed_by_sinkhole(FrameType type) const {
  // Its true adverts would contradict the false ones.
  if (type == FrameType::kBeacon || type == FrameType::kRouteUpdate) return true;
  // It relays nothing, unless another attack says what it drops.
  return uses_traffic_key(type) &&
         (has_attack(Attack::kBlackhole) || std::ranges::none_of(attacks_, is_dropping_attack));
}

void Thief::learn_own_beacon(const Frame& frame) {
  if (frame.header.type != FrameType::kBeacon) return;
  const Beacon beacon = parse_beacon(frame).value();
  if (beacon.boot_id != context_->own_beacon.boot_id) context_->own_beacon = beacon;
}

void Thief::observe_orders(Instant now) {
  const std::size_t signed_count = context_->knowledge.signed_orders.size();
  if (std::exchange(signed_order_count_, signed_count) < signed_count &&
      has_attack(Attack::kRaceOrder)) {
    context_->has_new_order = true;
    racing_until_ = now + kRaceDuration;
    next_attack_at_ = now;
  }
  const std::size_t overheard_count = context_->overheard_order_count;
  if (std::exchange(overheard_order_count_, overheard_count) < overheard_count &&
      has_attack(Attack::kForgeEpoch)) {
    forging_until_ = now + kForgeryDuration;
    next_attack_at_ = now;
  }
}

Attack Thief::select_attack(Instant now) {
  if (now < racing_until_) return Attack::kRaceOrder;
  if (now < forging_until_) return Attack::kForgeEpoch;
  std::vector<Attack> candidates;
  std::ranges::remove_copy_if(attacks_, std::back_inserter(candidates), is_dropping_attack);
  return context_->draw_item(candidates);
}

void Thief::start_attack(Instant now) {
  last_attack_at_ = now;
  next_attack_at_ = now + kAttackInterval;
  context_->now = now;
  context_->is_order_nearby = now < forging_until_;
  const Attack attack = select_attack(now);
  const AttackBurst burst = build_attack_burst(*context_, attack);
  if (burst.frames.empty()) return;
  TransmitRequest request{.frames = burst.frames,
                          .strobe_duration = full_strobe_duration_,
                          .attenuation_db = burst.attenuation_db};
  if (FrameType{burst.frames[0][0]} != FrameType::kWake) {
    request.destination = parse_frame(burst.frames[0]).value().header.destination;
    request.channel = static_cast<std::uint8_t>(1 + context_->draw_index(kChannelCount - 1));
    // While an order spreads, the neighbours are probably awake, and a short strobe allows more
    // bursts.
    if (now < std::max(racing_until_, forging_until_) && context_->draw_index(4) != 0)
      request.strobe_duration = awake_strobe_duration_;
    if (has_energy_samples_ && request.strobe_duration == full_strobe_duration_) {
      request.has_short_gaps = true;
      request.preamble_duration = full_strobe_duration_;
    }
  }
  ++adversary_.attempt_counts_[to_underlying(attack)];
  radio_user_ = RadioUser::kAttack;
  hardware_.radio.start_transmit(request);
}

void Thief::start_firmware_request() {
  TransmitRequest request = std::exchange(firmware_request_, std::nullopt).value();
  for (FrameBuffer& frame : request.frames) context_->reseal_frame(frame);
  radio_user_ = RadioUser::kFirmware;
  hardware_.radio.start_transmit(request);
}

Instant Thief::update_promiscuous_mode(Instant now) {
  const bool forges_acks = has_attack(Attack::kForgeAck);
  const Duration phase = now.time_since_epoch() % kAckForgeryPeriod;
  const bool is_promiscuous = forges_acks && phase < kAckForgeryWindow;
  if (std::exchange(is_promiscuous_, is_promiscuous) != is_promiscuous) {
    hardware_.set_promiscuous(is_promiscuous);
  }
  if (!forges_acks) return kNever;
  return now - phase + (is_promiscuous ? kAckForgeryWindow : kAckForgeryPeriod);
}

}  // namespace fieldmesh::harness
