#include "core/epoch/order_notifier.h"

#include <utility>

namespace fieldmesh {
namespace {

constexpr unsigned kMaxAttemptCount = 5;
/// How long before a receiver wakes the radio is reserved. Until then it serves and fetches.
constexpr Duration kLeadTime = 4ms;

}  // namespace

void OrderNotifier::schedule_notices(const OrderId& first_order_id, NeighborSet sources) {
  const Instant now = environment_.get_time();
  order_id_ = first_order_id;
  receivers_ = late_receivers_ = {};
  for (const NeighborIndex index : links_.neighbors.get_sessions() - sources) {
    const Neighbor& neighbor = links_.neighbors[index];
    bool is_redundant = neighbor.quality.get_signal() < kGoodSnrDb;
    for (const NeighborIndex source : sources) {
      is_redundant |= links_.neighbors[source].live_neighbors.contains(neighbor.id);
    }
    if (!is_redundant) {
      receivers_.insert(index);
    } else if (now - neighbor.used_at < kActivityTimeout) {
      // The links that carry routes connect the whole mesh. The delay lets better paths win.
      late_receivers_.insert(index);
    }
  }
  late_notice_at_ = now + environment_.get_reply_timeout();
  attempt_counts_ = {};
  notice_at_ = {};
}

bool OrderNotifier::has_urgent_notice(Instant now) const {
  if (now >= late_notice_at_ || notice_at_ >= late_notice_at_) return false;
  const auto index =
      receivers_.find_minimum([this](NeighborIndex receiver) { return attempt_counts_[receiver]; });
  return index && attempt_counts_[*index] == 0;
}

void OrderNotifier::transmit_next(Instant now) {
  for (const NeighborIndex index : receivers_) {
    if (!links_.neighbors[index].is_alive() || attempt_counts_[index] == kMaxAttemptCount) {
      receivers_.erase(index);
    }
  }
  if (receivers_.empty()) {
    receivers_ = std::exchange(late_receivers_, {});
    notice_at_ = receivers_.empty() ? kNever : late_notice_at_;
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
