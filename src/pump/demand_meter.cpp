#include "pump/demand_meter.h"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

namespace fieldmesh {
namespace {

using std::chrono::seconds;

constexpr Duration kUpdateInterval = 1s;
/// Under overload, a controller's readings can be minutes apart.
constexpr Duration kSenderTimeout = 3min;
/// A sender that has been silent for longer than the longest pacing interval has caught up.
constexpr Duration kMaxAgeValidity = 45s;
constexpr int kAveragedIntervalCount = 64;
/// Send times are whole seconds, so several readings can have the same one.
constexpr Duration kSendTimeResolution = 1s;
/// The relays around a pump share the air with its last hop, so it can count on one reading in
/// this many frame times.
constexpr int kCapacityFrameTimes = 4;
/// A compact field carries more. It is paced only once one sender in this many has late readings.
constexpr int kLateShareDivisor = 8;
constexpr Duration kMaxTimelyAge = 10s;
/// An overloaded pump leaves the air to a pump within this many transmissions, by taking one
/// reading in this many frame times.
constexpr std::uint32_t kMaxSharedAirCost = 32;
constexpr int kPacedFrameTimes = 8;
/// That pump asks for it while its own readings are this old. The pacing decays without requests.
constexpr Duration kRequestAge = 4s;
constexpr Duration kRequestInterval = 5s;
constexpr std::chrono::duration<double> kPacingHalfLife = 15s;
/// Interference or thieves can leave much less air, so the interval grows while requests continue.
constexpr std::chrono::duration<double> kPacingDoublingTime = 5s;
constexpr double kMaxPacingFactor = 8;
/// After a longer pause, a keepalive would cost almost as much airtime as a message.
constexpr seconds kMaxPacingInterval = 36s;
/// Guests arrive from one side, where the queues delay only a few of the pump's own controllers.
constexpr int kQueuedShareDivisor = 32;
/// While that lasts, all guests together send one reading in this many frame times, if they can
/// wait.
constexpr int kGuestFrameTimes = 32;
constexpr seconds kMaxGuestInterval = 45s;
/// Send times that are this close may be simultaneous.
constexpr seconds kBurstTime = 3s;
/// Readings that are closer than this many frame times wait in the queues of any field.
constexpr int kBurstFrameTimes = 2;
/// At one reading in this many frame times, relays have no backlog and can sleep.
constexpr int kSpreadFrameTimes = 12;
constexpr seconds kMaxSpread = 20s;

}  // namespace

void DemandMeter::Group::record_pacing_request(Instant now) {
  // The requests of several pumps do not add up.
  const Duration elapsed = std::min(now - pacing_requested_at.value_or(now), kRequestInterval);
  pacing_factor =
      std::clamp(pacing_factor * compute_decay(now) * std::exp2(elapsed / kPacingDoublingTime), 1.0,
                 kMaxPacingFactor);
  pacing_requested_at = now;
}

double DemandMeter::Group::compute_decay(Instant now) const {
  return pacing_requested_at ? std::exp2((*pacing_requested_at - now) / kPacingHalfLife) : 0;
}

bool DemandMeter::Group::are_readings_older_than(Duration age, Instant now,
                                                 int share_divisor) const {
  const auto late_count = std::ranges::count_if(senders, [&](const auto& entry) {
    return entry.second.age > age && now - entry.second.heard_at <= kMaxAgeValidity;
  });
  return late_count * share_divisor > std::ssize(senders);
}

void DemandMeter::record_reading(NodeId controller, seconds sent_at, Duration age, bool is_guest) {
  const auto [entry, is_new] = (is_guest ? guests_ : own_).senders.try_emplace(controller);
  Sender& sender = entry->second;
  sender.heard_at = clock_.get_time();
  sender.age = age;
  const Duration interval = sent_at - std::exchange(sender.sent_at, sent_at);
  if (is_new || interval < Duration::zero()) return;
  sender.interval_count = std::min(sender.interval_count + 1, kAveragedIntervalCount);
  sender.mean_interval += (interval - sender.mean_interval) / sender.interval_count;
}

void DemandMeter::record_pacing_request() {
  own_.record_pacing_request(clock_.get_time());
  guests_.record_pacing_request(clock_.get_time());
}

DemandFeedback DemandMeter::get_feedback(bool is_guest) {
  if (clock_.get_time() >= update_at_) update_feedback();
  return (is_guest ? guests_ : own_).feedback;
}

void DemandMeter::update_feedback() {
  const Instant now = clock_.get_time();
  update_at_ = now + kUpdateInterval;
  for (Group* group : {&own_, &guests_}) {
    std::erase_if(group->senders, [now](const auto& entry) {
      return now - entry.second.heard_at > kSenderTimeout;
    });
  }
  const double own_load = compute_load(own_);
  is_delayed_ = own_.are_readings_older_than(kRequestAge, now, kLateShareDivisor);
  if (is_delayed_) guests_.record_pacing_request(now);
  if (now >= request_at_ && is_delayed_ && own_load <= 1) request_pacing();
  const seconds own_interval = compute_pacing_interval(own_, own_load);
  own_.feedback = {own_interval > 0s, own_interval > 0s ? own_interval : compute_spread(own_)};
  const seconds guest_interval = compute_pacing_interval(guests_, own_load + compute_load(guests_));
  // The spread makes readings older without any queue.
  if (own_.are_readings_older_than(kRequestAge + (own_interval > 0s ? 0s : own_.feedback.interval),
                                   now, kQueuedShareDivisor))
    queued_at_ = now;
  guests_.feedback = {guest_interval > 0s, guest_interval > 0s ? guest_interval
                                                               : std::max(compute_guest_interval(),
                                                                          compute_spread(guests_))};
}

double DemandMeter::compute_load(const Group& group) const {
  const std::chrono::duration<double> reading_time =
      kCapacityFrameTimes * network_.get_frame_time();
  double load = 0;
  for (const auto& [id, sender] : group.senders) {
    if (sender.interval_count == 0) continue;
    load += reading_time / (sender.mean_interval + kSendTimeResolution / sender.interval_count);
  }
  return load;
}

void DemandMeter::request_pacing() {
  // The backlog that the request is to end would hold an ordinary packet for minutes.
  for (const NodeId id : network_.list_reachable_pumps()) {
    if (network_.get_route_cost(id) <= kMaxSharedAirCost &&
        network_.send_segment(id, Bytes<1>{to_underlying(SegmentType::kPacingRequest)},
                              SegmentPriority::kExpedited)) {
      request_at_ = clock_.get_time() + kRequestInterval;
    }
  }
}

seconds DemandMeter::compute_pacing_interval(const Group& group, double load) const {
  // Pacing makes these readings later, so only the requester can tell when it may end.
  const Instant now = clock_.get_time();
  if (load <= 1 || !group.are_readings_older_than(kMaxTimelyAge, now, kLateShareDivisor)) return {};
  const Duration base_interval = std::ssize(group.senders) * DemandFeedback::kPacedMessageCount *
                                 kPacedFrameTimes * network_.get_frame_time();
  const auto interval = std::min<std::chrono::duration<double>>(group.pacing_factor * base_interval,
                                                                kMaxPacingInterval);
  return std::chrono::round<seconds>(group.compute_decay(now) * interval);
}

seconds DemandMeter::compute_guest_interval() const {
  if (!queued_at_) return {};
  const auto interval =
      std::min<Duration>(std::ssize(guests_.senders) * kGuestFrameTimes * network_.get_frame_time(),
                         kMaxGuestInterval);
  return std::chrono::floor<seconds>(
      std::exp2((*queued_at_ - clock_.get_time()) / kPacingHalfLife) * interval);
}

seconds DemandMeter::compute_spread(const Group& group) const {
  if (!network_.is_low_power()) return {};
  // While a burst arrives, the previous one is the only complete one.
  std::map<seconds, std::int64_t> reading_counts;
  for (const auto& [id, sender] : group.senders) {
    ++reading_counts[sender.sent_at];
    if (sender.mean_interval > kBurstTime)
      ++reading_counts[sender.sent_at - std::chrono::round<seconds>(sender.mean_interval)];
  }
  std::int64_t burst_size = 0;
  for (auto first = reading_counts.begin(); first != reading_counts.end(); ++first) {
    std::int64_t count = 0;
    for (auto entry = first; entry != reading_counts.lower_bound(first->first + kBurstTime);
         ++entry)
      count += entry->second;
    burst_size = std::max(burst_size, count);
  }
  const Duration frame_time = network_.get_frame_time();
  const std::int64_t excess_count = burst_size - kBurstTime / (kBurstFrameTimes * frame_time);
  return std::clamp(std::chrono::floor<seconds>(excess_count * kSpreadFrameTimes * frame_time), 0s,
                    kMaxSpread);
}

}  // namespace fieldmesh
