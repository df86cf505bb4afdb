#include "radio/tree_traffic.h"

#include <cmath>
#include <numeric>

#include "radio/test_frames.h"

namespace fieldmesh::radio {
namespace {

constexpr double kAreaPerNodeM2 = 15'000;
constexpr float kParentSnrDb = 10;
constexpr std::size_t kBeaconBytes = 100;

}  // namespace

LinkTable generate_uniform_field(std::uint32_t node_count, std::uint64_t seed) {
  const double side_m = std::sqrt(node_count * kAreaPerNodeM2);
  Random random(seed);
  std::vector<Position> positions(node_count);
  for (Position& position : positions) {
    position = {side_m * random.draw_fraction(), side_m * random.draw_fraction()};
  }
  return {std::move(positions), 268, seed};
}

TreeTraffic::TreeTraffic(const TreeTrafficOptions& options)
    : options_(options),
      medium_(generate_uniform_field(options.node_count, options.seed),
              {.loss = 0.05, .seed = options.seed}, *this),
      random_(~options.seed),
      relays_(options.node_count) {
  build_tree();
  for (NodeIndex node = 0; node < options.node_count; ++node) {
    medium_.power_on(node, {});
    medium_.configure_listening(node, {.address = get_address(node),
                                       .continuous_until = is_sampling(node) ? Instant{} : kNever,
                                       .samples = get_samples(node),
                                       .sample_window = kSampleWindow,
                                       .linger = 500us});
  }
}

void TreeTraffic::run_until(MediumTime end_time) {
  while (std::min(next_reading_time_, next_broadcast_time_) < end_time) {
    medium_.advance_to(std::min(next_reading_time_, next_broadcast_time_));
    const NodeIndex node = random_.draw_below(options_.node_count);
    if (next_broadcast_time_ < next_reading_time_) {
      next_broadcast_time_ += options_.broadcast_interval / options_.node_count;
      relays_[node].has_broadcast = true;
    } else {
      next_reading_time_ += options_.reading_interval / options_.node_count;
      if (!relays_[node].parent) continue;
      ++relays_[node].backlog_count;
      ++totals_.offered_count;
    }
    start_next_request(node);
  }
  medium_.advance_to(end_time);
}

void TreeTraffic::handle_frame_queued(NodeIndex node) {
  const QueuedFrame queued = medium_.pop_frame(node).value();
  const Frame frame = parse_frame(queued.bytes).value();
  if (frame.header.destination == kNoNode) {
    ++totals_.broadcast_reception_count;
    return;
  }
  Relay& child = relays_[to_underlying(frame.header.source) - 1];
  if (get_sequence(frame.bytes) < child.received_count) return;
  ++child.received_count;
  if (node < options_.sink_count) {
    ++totals_.delivered_count;
  } else {
    ++relays_[node].backlog_count;
    start_next_request(node);
  }
}

void TreeTraffic::handle_transmit_result(NodeIndex node, const TransmitResult& result) {
  Relay& relay = relays_[node];
  relay.has_request = false;
  relay.backlog_count -= result.acknowledged_count;
  relay.acknowledged_count += result.acknowledged_count;
  start_next_request(node);
}

void TreeTraffic::build_tree() {
  const LinkTable& links = medium_.get_link_table();
  std::vector<NodeIndex> queue(options_.sink_count);
  std::iota(queue.begin(), queue.end(), 0);
  for (std::size_t index = 0; index < queue.size(); ++index) {
    const NodeIndex parent = queue[index];
    for (const Link& link : links.find_links(parent, kParentSnrDb)) {
      if (link.receiver < options_.sink_count || relays_[link.receiver].parent) continue;
      if (links.get_snr_db(link.receiver, parent) < kParentSnrDb) continue;
      relays_[link.receiver].parent = parent;
      queue.push_back(link.receiver);
    }
  }
}

void TreeTraffic::start_next_request(NodeIndex node) {
  Relay& relay = relays_[node];
  if (relay.has_request || (!relay.has_broadcast && relay.backlog_count == 0)) return;
  TransmitRequest request{.channel =
                              static_cast<std::uint8_t>(1 + random_.draw_below(kChannelCount - 1))};
  if (std::exchange(relay.has_broadcast, false)) {
    request.frames.push_back(make_frame(node, kNoNode, kBeaconBytes));
    if (options_.is_low_power) request.strobe_duration = kSampleInterval;
    ++totals_.broadcast_count;
  } else {
    request.destination = get_address(*relay.parent);
    for (std::uint32_t index = 0; index < relay.backlog_count && !request.frames.full(); ++index) {
      request.frames.push_back(
          make_frame(node, request.destination, kMaxFrameBytes, relay.acknowledged_count + index));
    }
    if (is_sampling(*relay.parent)) {
      request.start = get_samples(*relay.parent);
      request.backoff_slot_count = 3;
      request.strobe_duration = kSampleWindow;
    } else {
      request.backoff_slot_count = 64;
    }
  }
  relay.has_request = true;
  medium_.start_transmit(node, request);
}

bool TreeTraffic::is_sampling(NodeIndex node) const {
  return options_.is_low_power && node >= options_.sink_count;
}

PeriodicSchedule TreeTraffic::get_samples(NodeIndex node) const {
  const Duration phase{Random(options_.seed + node).draw_below(kSampleInterval.count())};
  return {Instant{phase}, kSampleInterval};
}

}  // namespace fieldmesh::radio
