#include "core/routing/receipt_relay.h"

#include <utility>

namespace fieldmesh {
namespace {

using State = QueuedReceipt::State;

constexpr std::size_t kMaxReceiptBurstCount = 2;
constexpr int kFullDelayGroupSize = 64;
/// A relay with this load level holds receipts for 1 / kRelayHoldDivisor of the pump's delay.
constexpr int kFullHoldLoad = 24;
constexpr int kRelayHoldDivisor = 12;
/// Beyond this many hops from the pump the hold falls with the square of the distance, so the holds
/// of a path of any length add up to little more than the pump's delay.
constexpr int kFullHoldDistance = 6;
/// A longer hold fills frames better, which matters most on a battery.
constexpr int kAlwaysOnContentionTimes = 120;
constexpr Duration kLowPowerDelay = 4s;

}  // namespace

ReceiptRelay::ReceiptRelay(Environment& environment, Links& links, const Confirmer& confirmer,
                           const RevocationLog& revocations, const NextHops& next_hops,
                           NetworkClient& client, std::span<QueuedReceipt> storage)
    : environment_(environment),
      links_(links),
      confirmer_(confirmer),
      revocations_(revocations),
      next_hops_(next_hops),
      client_(client),
      queue_(storage) {}

Duration ReceiptRelay::get_delay() const {
  return environment_.is_low_power() && environment_.get_time() >= recovery_ends_at_
             ? kLowPowerDelay
             : std::min(kAlwaysOnContentionTimes * environment_.get_contention_time(),
                        kLowPowerDelay);
}

void ReceiptRelay::handle_state_change() {
  release_at_ = environment_.get_time();
  recovery_ends_at_ = release_at_ + kRotationRecoveryTime;
  if (!queue_.empty()) transmit_at_ = release_at_;
}

bool ReceiptRelay::send_receipt(const AddressedReceipt& content) {
  transmit_at_ = std::min(transmit_at_, release_at_);
  return enqueue_receipt({.origin = environment_.own_id, .content = content});
}

void ReceiptRelay::handle_batch(const AuthenticatedFrame& frame) {
  const auto batch = parse_receipt_batch(frame.payload);
  if (!batch) return environment_.count_drop(DropReason::kMalformed);
  if (revocations_.is_excluded(batch->origin)) return environment_.count_drop(DropReason::kRevoked);
  const auto hop_count =
      next_hops_.count_downward_hop(batch->origin, batch->rank, batch->hop_count);
  if (!hop_count) return environment_.count_drop(DropReason::kHopLimit);
  for (const AddressedReceipt& content : batch->receipts) {
    if (content.destination == environment_.own_id) {
      if (!revocations_.may_have_lost_id(batch->origin))
        client_.handle_receipt(batch->origin, content.receipt);
    } else if (enqueue_receipt({batch->origin, content, *hop_count})) {
      hold_receipts(batch->origin);
    } else {
      environment_.count_drop(DropReason::kQueueFull);
    }
  }
}

void ReceiptRelay::handle_confirmation(const Neighbor& sender, const ReplayWindow& window) {
  queue_.erase_if([&](QueuedReceipt& queued) {
    if (queued.state != State::kUnconfirmed || queued.next_hop != sender.index ||
        queued.frame_counter > window.highest)
      return false;
    if (window.contains(queued.frame_counter) ||
        window.highest - queued.frame_counter >= ReplayWindow::kSize)
      return true;
    queued.state = State::kReleased;
    transmit_at_ = {};
    return false;
  });
}

bool ReceiptRelay::enqueue_receipt(const QueuedReceipt& receipt) {
  for (QueuedReceipt& queued : queue_) {
    if (queued.content.destination != receipt.content.destination ||
        queued.state == State::kUnconfirmed)
      continue;
    if (queued.content.receipt == receipt.content.receipt) return true;
    // Receipts are cumulative, but only their pump knows which of two is the later.
    if (queued.hop_count == 0 && receipt.hop_count == 0 && queued.state != State::kInFlight) {
      queued = receipt;
      return true;
    }
  }
  if (queue_.full()) {
    const QueuedReceipt* oldest =
        std::ranges::find(queue_, State::kUnconfirmed, &QueuedReceipt::state);
    if (oldest == queue_.end()) return false;
    queue_.erase_if([oldest](const QueuedReceipt& queued) { return &queued == oldest; });
  }
  if (count_unsent() == 0) progress_at_ = environment_.get_time();
  queue_.push_back(receipt);
  update_backpressure();
  return true;
}

void ReceiptRelay::hold_receipts(NodeId origin) {
  // A busy relay gets its share of a group in many frames from several neighbours.
  const Instant now = environment_.get_time();
  if (now > release_at_) {
    const int load = std::min<int>(links_.load.get_level(now), kFullHoldLoad);
    const int distance = std::max(next_hops_.get_own_rank(origin) / kUnitCost, kFullHoldDistance);
    release_at_ = now + get_delay() * load / (kFullHoldLoad * kRelayHoldDivisor) *
                            (kFullHoldDistance * kFullHoldDistance) / (distance * distance);
  }
  if (count_unsent() > queue_.capacity() / 4) release_at_ = now;
  transmit_at_ = std::min(transmit_at_, release_at_);
}

void ReceiptRelay::release_receipts(Instant now) {
  const auto held_count =
      static_cast<int>(std::ranges::count(queue_, State::kHeld, &QueuedReceipt::state));
  if (held_count == 0) return;
  if (now < release_at_) {
    transmit_at_ = release_at_;
    return;
  }
  for (QueuedReceipt& queued : queue_) queued.state = std::max(queued.state, State::kReleased);
  if (!environment_.identity.is_pump()) return;
  // The hold grows with the size of the last group, so a lightly loaded pump answers at once.
  release_at_ = now + get_delay() * std::min(held_count, kFullDelayGroupSize) / kFullDelayGroupSize;
}

std::size_t ReceiptRelay::count_unsent() const {
  return queue_.size() - std::ranges::count(queue_, State::kUnconfirmed, &QueuedReceipt::state);
}

void ReceiptRelay::update_backpressure() {
  const bool has_room =
      count_unsent() + kMaxReceiptBurstCount * kMaxReceiptsPerFrame <= queue_.capacity();
  links_.duty_cycle.set_refused_flows(to_mask(kReceiptFlow), has_room ? 0 : to_mask(kReceiptFlow));
}

void ReceiptRelay::transmit_next(Instant now) {
  transmit_at_ = kNever;
  release_receipts(now);
  const bool is_filling = count_unsent() > queue_.capacity() / 2;
  // Two relays with full queues from different pumps can each wait for the other.
  const bool is_deadlocked = is_filling && now - progress_at_ > kNoRouteTimeout;
  queue_.erase_if([&](const QueuedReceipt& queued) {
    if (queued.state != State::kReleased) return false;
    const NodeId destination = queued.content.destination;
    if (!revocations_.may_forward_packet(queued.origin, destination, environment_.own_id))
      return true;
    const NextHop hop = next_hops_.choose_receipt_hop(destination, now);
    transmit_at_ = std::min(transmit_at_, hop.retry_at);
    const bool is_dropped =
        !hop.exists() || (is_filling && hop.is_last_resort(/*is_downward=*/true)) || is_deadlocked;
    if (is_dropped) environment_.count_drop(DropReason::kNoRoute);
    return is_dropped;
  });
  update_backpressure();
  for (QueuedReceipt& queued : queue_) {
    if (queued.state != State::kReleased) continue;
    if (Neighbor* neighbor =
            next_hops_.choose_receipt_hop(queued.content.destination, now).neighbor) {
      return transmit_burst(queued.origin, *neighbor, now);
    }
  }
}

void ReceiptRelay::transmit_burst(NodeId origin, Neighbor& neighbor, Instant now) {
  burst_counter_ = neighbor.session.send_counter;
  Burst frames;
  while (frames.size() < kMaxReceiptBurstCount) {
    const ReceiptBatch batch = build_batch(origin, neighbor, now);
    if (batch.receipts.empty()) break;
    frames.push_back(
        links_.cipher.seal_frame(neighbor, FrameType::kReceipts, encode_receipt_batch(batch)));
  }
  links_.transmitter.send_unicast(neighbor, frames, kReceiptFlow, Direction::kDownward);
}

ReceiptBatch ReceiptRelay::build_batch(NodeId origin, const Neighbor& neighbor, Instant now) {
  ReceiptBatch batch{.origin = origin, .rank = next_hops_.get_own_rank(origin)};
  for (QueuedReceipt& queued : queue_) {
    if (batch.receipts.full()) break;
    const NodeId destination = queued.content.destination;
    if (queued.state != State::kReleased || queued.origin != origin ||
        next_hops_.choose_receipt_hop(destination, now).neighbor != &neighbor) {
      continue;
    }
    batch.hop_count = std::max(batch.hop_count, queued.hop_count);
    batch.receipts.push_back(queued.content);
    queued.state = State::kInFlight;
    queued.next_hop = neighbor.index;
    queued.frame_counter = neighbor.session.send_counter;
    environment_.observer.on_packet_forwarded(origin, destination, neighbor.id);
  }
  return batch;
}

void ReceiptRelay::handle_transmit_result(Neighbor* /*neighbor*/, const TransmitResult& result) {
  queue_.erase_if([&](QueuedReceipt& queued) {
    if (queued.state != State::kInFlight) return false;
    const bool is_acknowledged = queued.frame_counter - burst_counter_ < result.acknowledged_count;
    queued.state = is_acknowledged ? State::kUnconfirmed : State::kReleased;
    return is_acknowledged && !confirmer_.is_confirmation_needed(environment_.get_time());
  });
  if (result.acknowledged_count > 0) progress_at_ = environment_.get_time();
  update_backpressure();
  transmit_at_ = count_unsent() == 0 ? kNever : Instant{};
}

}  // namespace fieldmesh
