#include "harness/cluster/distributed/clock_skew.h"

#include <set>

namespace fieldmesh::cluster {
namespace {

bool is_tolerated_skew(Duration skew) { return skew > 0us && skew <= kMaxClockSkew; }

/// Returns the time of the first step at which the signed orders support a revocation or epoch
/// event. Returns nothing for other observations, and if no step does.
std::optional<ScenarioTime> find_order_time(const std::deque<harness::Step>& steps,
                                            const Observation& observation) {
  const auto* revocation = observation.find_event<client::RevocationEvent>();
  const auto* adoption = observation.find_event<client::EpochEvent>();
  if (revocation == nullptr && (adoption == nullptr || adoption->epoch == Epoch{})) return {};
  std::set<NodeId> signed_ids;
  std::uint32_t rotation_count = 0;
  const auto is_signed = [&](NodeId id) { return signed_ids.contains(id); };
  for (const harness::Step& step : steps) {
    signed_ids.insert(step.order.ids.begin(), step.order.ids.end());
    rotation_count = std::max(rotation_count, step.order.rotation_count);
    if (revocation != nullptr
            ? std::ranges::all_of(revocation->revoked, is_signed)
            : to_underlying(adoption->epoch) <= signed_ids.size() + rotation_count) {
      return step.time;
    }
  }
  return {};
}

}  // namespace

Duration correct_order_skew(const std::deque<harness::Step>& steps,
                            std::span<Observation> observations) {
  Duration max_correction{};
  for (Observation& event : observations) {
    const ScenarioTime order_time = find_order_time(steps, event).value_or(event.time);
    const Duration correction = order_time - event.time;
    if (!is_tolerated_skew(correction)) continue;
    for (Observation& other : observations) {
      if (other.node == event.node && other.time > event.time && other.time <= order_time) {
        other.time = order_time + 1us;
      }
    }
    event.time = order_time;
    max_correction = std::max(max_correction, correction);
  }
  return max_correction;
}

Duration correct_send_skew(std::span<Observation> observations) {
  std::map<harness::MessageNumber, ScenarioTime> delivery_times;
  for (const Observation& observation : observations) {
    if (const auto* read = std::get_if<InboxRead>(&observation.detail)) {
      delivery_times.emplace(harness::parse_message_number(read->item.message.payload),
                             observation.time);
    }
  }
  Duration max_correction{};
  // A corrected send takes the node's earlier sends with it, so that they keep their order.
  std::map<harness::NodeIndex, ScenarioTime> next_send_times;
  for (auto send = observations.rbegin(); send != observations.rend(); ++send) {
    const auto* request = std::get_if<SendRequest>(&send->detail);
    if (request == nullptr) continue;
    ScenarioTime& time = next_send_times.try_emplace(send->node, send->time).first->second;
    time = std::min(time, send->time);
    const auto delivery = delivery_times.find(request->offer.number);
    if (delivery != delivery_times.end() && is_tolerated_skew(send->time - delivery->second))
      time = std::min(time, delivery->second);
    max_correction = std::max(max_correction, send->time - time);
    send->time = time;
  }
  return max_correction;
}

}  // namespace fieldmesh::cluster
