#include "core/epoch/order_notifier.h"

namespace fieldmesh {
namespace {

constexpr unsigned kMaxAttemptCount = 5;
/// How long before a receiver wakes the radio is reserved. Until then it serves and fetches.
constexpr Duration kLeadTime = 4ms;

}  // namespace

void OrderNotifier::schedule_notices(const OrderId& first_order_id, NeighborSet sources) {
  const Instant now = environment_.get_time();
  order_id_ = first_order_id;
  receivers_ = {};
  for (const NeighborIndex index : links_.neighbors.get_sessions() - sources) {
    const Neighbor& neighbor = links_.neighbors[index];
    // The links that carry routes connect the whole mesh.
    if (now - neighbor.used_at < kActivityTimeout &&
        links_.neighbors.find_matching(neighbor.live_neighbors).size() < kSufficientChanceCount) {
      receivers_.insert(index);
    }
  }
  attempt_counts_ = {};
  // By then a neighbour that heard the first broadcast has usually relayed it.
  notice_at_ = now + 2 * environment_.get_hop_time();
}

void OrderNotifier::transmit_next(Instant now) {
  for (const NeighborIndex index : receivers_) {
    if (!links_.neighbors[index].is_alive() || attempt_counts_[index] == kMaxAttemptCount) {
      receivers_.erase(index);
    }
  }
  if (receivers_.empty()) {
    notice_at_ = kNever;
    return;
  }
  const auto get_call_time = [this](NeighborIndex index) {
    return links_.transmitter.get_call_time(links_.neighbors[index]);
  };
  const auto index = receivers_.find_minimum(get_call_time);
  notice_at_ = get_call_time(*index) - kLeadTime;
  if (notice_at_ > now) return;
  ++attempt_counts_[*index];
  links_.transmitter.stay_awake_for_exchange();
  links_.send_frame(links_.neighbors[*index], FrameType::kOrderNotice, order_id_);
}

void OrderNotifier::handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) {
  if (neighbor != nullptr && result.status == TransmitStatus::kSent) cancel_notice(neighbor->index);
}

}  // namespace fieldmesh
