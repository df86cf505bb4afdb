#include "core/epoch/order_notifier.h"

namespace fieldmesh {
namespace {

constexpr unsigned kMaxAttemptCount = 5;
/// A neighbour whose filter has this many bits outside `covered_` leads to other nodes.
constexpr int kMinUncoveredBitCount = 4;
/// How long before a receiver wakes the radio is reserved. Until then it serves and fetches.
constexpr Duration kLeadTime = 4ms;

}  // namespace

void OrderNotifier::schedule_notices(const OrderId& first_order_id, NeighborSet sources) {
  const Instant now = environment_.get_time();
  order_id_ = first_order_id;
  receivers_ = {};
  for (const NeighborIndex index : links_.neighbors.get_sessions() - sources) {
    // The links that carry routes connect the whole mesh.
    if (now - links_.neighbors[index].used_at < kActivityTimeout) receivers_.insert(index);
  }
  covered_ = links_.neighbors.build_filter();
  covered_.insert(environment_.own_id);
  for (const NeighborIndex index : sources) cancel_notice(index);
  attempt_counts_ = {};
  // By then a neighbour that heard the first broadcast has usually relayed it.
  notice_at_ = now + 2 * environment_.get_hop_time();
}

void OrderNotifier::cancel_notice(NeighborIndex index) {
  receivers_.erase(index);
  covered_.insert_all(links_.neighbors[index].live_neighbors);
}

bool OrderNotifier::needs_notice(const Neighbor& neighbor) const {
  return neighbor.is_alive() &&
         (neighbor.live_neighbors.count_bits_outside(covered_) >= kMinUncoveredBitCount ||
          links_.neighbors.find_matching(neighbor.live_neighbors).size() < kSufficientChanceCount);
}

void OrderNotifier::transmit_next(Instant now) {
  for (const NeighborIndex index : receivers_) {
    if (!needs_notice(links_.neighbors[index]) || attempt_counts_[index] == kMaxAttemptCount) {
      receivers_.erase(index);
    }
  }
  if (receivers_.empty()) {
    notice_at_ = kNever;
    return;
  }
  const auto get_call_time = [this](NeighborIndex index) {
    return links_.duty_cycle.get_call_time(links_.neighbors[index]);
  };
  const auto index = receivers_.find_minimum(get_call_time);
  notice_at_ = get_call_time(*index) - kLeadTime;
  if (notice_at_ > now) return;
  ++attempt_counts_[*index];
  links_.duty_cycle.stay_awake_for_exchange();
  links_.send_frame(links_.neighbors[*index], FrameType::kOrderNotice, order_id_);
}

void OrderNotifier::handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) {
  if (neighbor != nullptr && result.status == TransmitStatus::kSent) cancel_notice(neighbor->index);
}

}  // namespace fieldmesh
