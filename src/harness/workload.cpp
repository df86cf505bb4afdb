#include "harness/workload.h"

#include <algorithm>

#include "core/wire/codec.h"
#include "harness/random_streams.h"
#include "harness/seeded_entropy.h"

namespace fieldmesh::harness {
namespace {

constexpr std::size_t kCommandBytes = 16;

}  // namespace

MessageNumber parse_message_number(ByteView payload) { return Reader(payload).read_u32(); }

Workload::Workload(const Scenario& scenario, const Field& field)
    : scenario_(scenario),
      field_(field),
      random_(create_random(scenario.seed, RandomStream::kWorkload)) {
  const TrafficSettings& traffic = scenario.traffic;
  for (NodeIndex node = 0; node < field.get_node_count(); ++node) {
    if (field.is_pump(node)) continue;
    targets_[field.get_pump(node)].controllers.push_back(node);
    if (traffic.reading_interval == 0s) continue;
    const Duration phase(random_.draw_bits() % traffic.reading_interval.count());
    schedule_offer(node, traffic.is_synchronized ? 0s : phase);
  }
  if (traffic.commands_per_s == 0) return;
  for (auto& [pump, targets] : targets_) {
    std::ranges::sort(targets.controllers, {},
                      [&](NodeIndex node) { return random_.derive_stream(node).draw_bits(); });
    double total_weight = 0;
    for (std::size_t rank = 1; rank <= targets.controllers.size(); ++rank) {
      total_weight += std::pow(static_cast<double>(rank), -traffic.command_zipf_exponent);
      targets.cumulative_weights.push_back(total_weight);
    }
    schedule_offer(pump, draw_command_gap());
  }
}

ScenarioTime Workload::get_next_time() const {
  return queue_.empty() ? kMaxTime : queue_.top().first;
}

Offer Workload::take_offer() {
  const auto [time, node] = queue_.top();
  queue_.pop();
  const bool is_command = field_.is_pump(node);
  const TrafficSettings& traffic = scenario_.traffic;
  schedule_offer(node, time + (is_command ? draw_command_gap() : traffic.reading_interval));

  Offer offer{.time = time,
              .node = node,
              .destination = is_command ? draw_command_target(node) : field_.get_pump(node),
              .number = ++last_number_,
              .kind = is_command ? TrafficKind::kCommand : TrafficKind::kReading};
  if (is_command && !assigned_pumps_.empty()) offer.node = assigned_pumps_[offer.destination];
  Writer(offer.payload).write_u32(offer.number);
  offer.payload.resize(is_command ? kCommandBytes : traffic.reading_bytes);
  SeededEntropy(random_.derive_stream(offer.number))
      .fill_random(MutableByteView(offer.payload).subspan(sizeof(MessageNumber)));
  return offer;
}

void Workload::schedule_offer(NodeIndex node, ScenarioTime time) {
  if (time < scenario_.duration) queue_.emplace(time, node);
}

Duration Workload::draw_command_gap() {
  const double gap_s = -std::log(random_.draw_fraction()) / scenario_.traffic.commands_per_s;
  return from_seconds(std::min(gap_s, to_seconds(scenario_.duration)));
}

NodeIndex Workload::draw_command_target(NodeIndex pump) {
  const auto& [controllers, weights] = targets_.at(pump);
  const auto match = std::ranges::lower_bound(weights, draw_uniform(random_, 0, weights.back()));
  return controllers[match - weights.begin()];
}

}  // namespace fieldmesh::harness
