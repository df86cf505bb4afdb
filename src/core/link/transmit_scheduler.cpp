#include "core/link/transmit_scheduler.h"

#include <bit>

namespace fieldmesh {
namespace {

constexpr std::uint16_t kBackoffSlotCount = 8;
constexpr std::uint8_t kAttemptCount = 4;
/// In a dense layout, a failed strobe is usually a collision, and a prompt retry causes another.
constexpr std::uint16_t kDenseBackoffSlotCount = 64;
constexpr std::uint8_t kDenseAttemptCount = 2;
/// Each dwell on a data channel restarts a backoff, so a busy relay rarely finishes a longer one.
constexpr std::uint16_t kMaxDataBackoffSlotCount = 64;
/// Per unit of DensityMeter::get_contender_count().
constexpr int kBackgroundStrobePeriods = 16;
constexpr Duration kBeaconDelayStep = 320ms;
constexpr int kBeaconChannelDelays = 4;
/// The beacons of 1,000 nodes then take a tenth of the control channel.
constexpr Duration kVeryDenseBeaconDelay = 200s;
constexpr int kVeryDenseBackoffFactor = 16;
/// In a dense layout, each such step of the channel delay adds one unit to the backoff of data. The
/// retries of an overloaded pump's packets would otherwise starve keys and other pumps' traffic.
constexpr Duration kDataBackoffDelayStep = 700ms;
/// Divided by the squared density level, the probability of a response: 4 of 120 nodes respond.
constexpr unsigned kResponseWeight = 200;

}  // namespace

void TransmitScheduler::add_source(FrameSource& source, TrafficClass traffic_class,
                                   Readiness required) {
  static_assert(kMaxSourceCount <= 32);
  class_masks_[to_underlying(traffic_class)] |= 1U << entries_.size();
  entries_.push_back({&source, required});
}

Instant TransmitScheduler::start_next_transmission(Readiness readiness) {
  using enum TrafficClass;
  if (!is_idle()) return kNever;
  const Instant now = environment_.get_time();
  Instant earliest = kNever;
  for (const TrafficClass traffic_class : {kKey, kControl, kBackground, kData}) {
    FrameSource* source = choose_source(traffic_class, readiness, now, earliest);
    if (source == nullptr) continue;
    select_source(*source);
    if (traffic_class == kBackground) {
      source->transmit_background_frame(now);
      if (!is_idle()) background_at_ = now + draw_background_interval();
    } else {
      source->transmit_next(now);
    }
    return is_idle() ? now : kNever;
  }
  return earliest;
}

FrameSource* TransmitScheduler::choose_source(TrafficClass traffic_class, Readiness readiness,
                                              Instant now, Instant& earliest) {
  const bool is_background = traffic_class == TrafficClass::kBackground;
  std::uint8_t& next_index = next_indexes_[to_underlying(traffic_class)];
  const std::uint32_t mask =
      class_masks_[to_underlying(is_background ? TrafficClass::kControl : traffic_class)];
  // The sources of the class take turns, from `next_index` on.
  for (std::uint32_t bits = std::rotr(mask, next_index); bits != 0; bits &= bits - 1) {
    const unsigned index = (static_cast<unsigned>(std::countr_zero(bits)) + next_index) % 32;
    const Entry& entry = entries_[index];
    if (readiness < entry.required || (is_background && !entry.source->has_background_frame()))
      continue;
    const Instant deadline = is_background ? background_at_ : entry.source->get_transmit_deadline();
    if (deadline < earliest) earliest = deadline;
    if (deadline > now) continue;
    if (traffic_class != TrafficClass::kKey) next_index = static_cast<std::uint8_t>(index + 1);
    return entry.source;
  }
  return nullptr;
}

Duration TransmitScheduler::draw_background_interval() const {
  const Duration step =
      kBackgroundStrobePeriods * environment_.settings.profile.get_strobe_period();
  const int contender_count = density_.get_contender_count();
  const Duration interval =
      std::max(contender_count * step, channel_.get_delay()) * (1 + contender_count / 32);
  return environment_.draw_delay(interval / 4, interval * 3 / 4);
}

void TransmitScheduler::record_result(const TransmitResult& result) {
  is_transmitting_ = false;
  if (result.status != TransmitStatus::kCancelled)
    channel_.record_access(result.was_channel_busy, environment_.settings.profile);
}

void TransmitScheduler::set_contention(const Neighbor& neighbor, TrafficClass traffic_class,
                                       TransmitRequest& request) const {
  const bool is_data = traffic_class == TrafficClass::kData;
  const bool is_key = traffic_class == TrafficClass::kKey;
  // A few nodes carry the traffic of a whole dense layout, so they need more than an equal share.
  const bool should_yield = is_dense() && !environment_.identity.is_pump() && !is_data;
  request.backoff_slot_count =
      static_cast<std::uint16_t>((should_yield ? kDenseBackoffSlotCount : kBackoffSlotCount)
                                 << std::min(neighbor.quality.get_failure_count(), 2U));
  request.max_attempt_count = should_yield && !is_key ? kDenseAttemptCount : kAttemptCount;
  if (is_data) request.max_backoff_slot_count = kMaxDataBackoffSlotCount;
}

void TransmitScheduler::limit_backoff(TransmitRequest& request, bool is_mesh_awake) const {
  // A relay's confirmations wait behind any request, and every batch that it receives is a dwell.
  if (is_mesh_awake)
    request.max_backoff_slot_count = std::max(request.backoff_slot_count, kMaxDataBackoffSlotCount);
  // Each dwell restarts a backoff, so a saturated pump would never finish a long one. Its channel
  // meter cannot show that, because the channel is usually clear when a dwell ends.
  if (environment_.identity.is_pump() && !is_dense())
    request.max_backoff_slot_count = request.backoff_slot_count;
}

Duration TransmitScheduler::draw_backoff_unit(TrafficClass traffic_class, TransmitStatus status,
                                              Duration wake_interval) const {
  Duration unit = environment_.get_contention_time() + wake_interval;
  // A relay's strobe usually fails only because its receiver is sending to the next relay.
  if (traffic_class == TrafficClass::kData && status != TransmitStatus::kReceiverBusy) unit /= 2;
  if (is_very_dense()) {
    unit *= kVeryDenseBackoffFactor;
  } else {
    unit /= 1 + density_.get_contender_count() / 8;  // As in an ordinary neighbourhood.
    if (traffic_class == TrafficClass::kData && is_dense())
      unit *= 1 + channel_.get_delay() / kDataBackoffDelayStep;
  }
  return environment_.draw_delay(unit / 2, unit * 3 / 2);
}

void TransmitScheduler::record_beacon(NodeId source, std::uint8_t reported_density,
                                      bool is_authentic, const ReceivedFrame& received) {
  // Forged beacons must not give an ordinary node the long timers of a very dense layout.
  const unsigned level = std::max<unsigned>(density_.get_measured_level() + 1U,
                                            reported_density == UINT8_MAX ? 0 : reported_density);
  if (!is_authentic && level >= DensityMeter::kVeryDenseLevel) return;
  density_.record_node(source, received.received_at);
  density_.record_reported_level(reported_density, received.snr_db, received.received_at);
  environment_.set_contender_count(density_.get_contender_count());
}

std::uint8_t TransmitScheduler::get_reported_density() const {
  return environment_.get_time() < Instant{kWeakLinkDelay} ? std::uint8_t{UINT8_MAX}
                                                           : density_.get_measured_level();
}

Duration TransmitScheduler::get_beacon_delay() const {
  if (environment_.identity.is_pump()) return {};
  if (is_very_dense()) return kVeryDenseBeaconDelay;
  return (is_dense() ? density_.get_contender_count() : 0) * kBeaconDelayStep +
         kBeaconChannelDelays * channel_.get_delay();
}

bool TransmitScheduler::draw_response(std::uint8_t sender_density, unsigned weight) const {
  // A sender that hears few nodes is heard by few, each of which may be its only link.
  const unsigned level = std::min(density_.get_level(), sender_density);
  return !is_dense() || environment_.draw_index(level * level + 1) < weight * kResponseWeight;
}

}  // namespace fieldmesh
