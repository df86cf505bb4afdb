#include "core/epoch/order_fetcher.h"

#include <utility>

namespace fieldmesh {
namespace {

constexpr unsigned kMaxWastedCount = 16;
/// Three passes over a full log, because the filter's false positives hide some orders from each.
constexpr unsigned kMaxScanCount = 3 * kMaxStoredOrderCount / (kMaxBurstFrameCount - 1);
constexpr unsigned kMaxBackoffExponent = 5;
/// A node that has fetched an order this recently, and still has a source, lacks more of them.
constexpr int kBacklogReplyTimeouts = 12;
constexpr Duration kMaxRequestInterval = 4s;

}  // namespace

void OrderFetcher::handle_status(const Neighbor& sender, const StatusMessage& status) {
  const RevocationState& state = revocations_.get_state();
  if (is_awaiting_answer(sender)) repeat_request();
  sources_[sender.index].progress = make_progress(status.epoch, status.key ? 1 : 0);
  // The node with the lower epoch fetches first; that raises its epoch to at least the other's.
  if (status.digest == state.digest || status.epoch < state.epoch) {
    remove_source(sender.index);
  } else {
    add_source(confirmed_, sender, status.epoch, {});
  }
}

void OrderFetcher::handle_hint(const Neighbor* sender, Epoch epoch, Duration delay) {
  const auto draw_rank = [this](NeighborIndex index) {
    const Neighbor& neighbor = links_.neighbors[index];
    return std::pair(!neighbor.is_alive(), environment_.draw_index(neighbor.quality.get_cost()));
  };
  const auto index =
      sender != nullptr ? sender->index : links_.neighbors.get_sessions().find_minimum(draw_rank);
  if (!index) return;
  add_source(hinted_, links_.neighbors[*index], epoch, environment_.draw_delay(delay, 2 * delay));
}

void OrderFetcher::handle_offer(const Neighbor* sender, Epoch epoch, Duration delay) {
  const Instant now = environment_.get_time();
  if (now < postponable_until_ && epoch == revocations_.get_state().epoch && !is_active()) {
    request_at_ = std::max(request_at_, now + environment_.draw_delay(delay, 2 * delay));
    flood_active_until_ = now + delay;
  }
  handle_hint(sender, epoch, delay);
}

void OrderFetcher::handle_flood_progress(const Neighbor* sender, Epoch epoch) {
  const Instant now = environment_.get_time();
  const Duration timeout = environment_.get_reply_timeout();
  flood_active_until_ = now + timeout;
  postponable_until_ = now + 3 * timeout;  // The neighbours sleep again after 5.
  hint_budget_ = {};
  // A long backlog of orders arrives faster in answers than at the flood's pace.
  const bool has_backlog = is_active() && fetched_order_at_ &&
                           now < *fetched_order_at_ + kBacklogReplyTimeouts * timeout;
  if (request_at_ != kNever && !has_backlog) request_at_ = now + 2 * timeout;
  handle_hint(sender, epoch, timeout);
}

void OrderFetcher::handle_advert(const Neighbor& sender, const OrderChunkMessage& advert,
                                 bool is_unicast) {
  const Progress progress = make_progress(advert.sender_epoch, advert.position.chunk_index);
  sources_[sender.index].progress = progress;
  if (is_unicast && is_awaiting_answer(sender)) return repeat_request();
  if (progress <= stream_.get_progress()) return;
  if (stream_.is_active()) return handle_gap(sender);
  add_source(is_unicast ? confirmed_ : hinted_, sender, advert.sender_epoch,
             environment_.get_contention_time());
}

void OrderFetcher::handle_gap(const Neighbor& sender) {
  Source& source = sources_[sender.index];
  source.progress = std::max(source.progress, Progress{to_underlying(stream_.get_progress()) + 1});
  if (!past_gap_.contains(sender.index)) source.due_at = {};
  past_gap_.insert(sender.index);
  confirmed_.insert(sender.index);
  if (requested_ && request_at_ != kNever) return;
  const Duration delay = environment_.get_contention_time();
  request_at_ =
      std::min(request_at_, environment_.get_time() + environment_.draw_delay(delay / 2, delay));
}

void OrderFetcher::handle_stream_progress(const Neighbor* relay) {
  const Instant now = environment_.get_time();
  const Duration timeout = environment_.get_reply_timeout();
  flood_active_until_ = now + 4 * timeout;
  poll_at_ = now + (relay != nullptr ? 2 : 1) * timeout;
  past_gap_.clear();
  if (relay == nullptr) {
    if (requested_) sources_[*requested_].wasted_count = 0;
    return;
  }
  confirmed_.insert(relay->index);
  sources_[relay->index].wasted_count = 0;
  request_at_ = std::min(request_at_, poll_at_);
  // Where many nodes share each broadcast, their answers would take more air than the flood.
  if (!links_.neighbors.has_many_links() && !links_.scheduler.is_dense()) return;
  for (Source& source : sources_) source.progress = {};
  requested_.reset();
  request_at_ = poll_at_;
}

void OrderFetcher::handle_answer(std::optional<OrderOutcome> outcome) {
  if (!requested_) return;  // The order has revoked its source.
  Source& source = sources_[*requested_];
  if (outcome) refund_request(*requested_);
  if (outcome) confirmed_.insert(*requested_);
  if (outcome == OrderOutcome::kApplied) {
    source.scan_count = 0;
    source.wasted_count = 0;
    failure_count_ = 0;
    fetched_order_at_ = environment_.get_time();
  }
  // The rest of the burst postpones the next request, but useless chunks do so only once.
  const Duration contention_time = environment_.get_contention_time();
  const Instant now = environment_.get_time();
  request_at_ = outcome || stream_.is_active()
                    ? now + contention_time / 2
                    : std::min(request_at_, now + source.wasted_count * 2 * contention_time);
}

void OrderFetcher::skip_order(const OrderId& order_id, bool is_covered) {
  if (!requested_) return;
  Source& source = sources_[*requested_];
  source.cursor = order_id;
  if (!is_covered || is_refunded_ || !confirmed_.contains(*requested_) ||
      source.scan_count == kMaxScanCount)
    return;
  ++source.scan_count;
  refund_request(*requested_);
}

void OrderFetcher::repeat_request() {
  requested_.reset();
  request_at_ = environment_.get_time();
}

void OrderFetcher::handle_key_adoption() {
  for (Source& source : sources_) {
    source.wasted_count = 0;
    source.scan_count = 0;
  }
  for (const NeighborIndex index : confirmed_ | hinted_) {
    if (sources_[index].epoch <= revocations_.get_state().epoch) remove_source(index);
  }
}

void OrderFetcher::add_source(NeighborSet& set, const Neighbor& neighbor, Epoch epoch,
                              Duration delay) {
  Source& source = sources_[neighbor.index];
  source.epoch = confirmed_.contains(neighbor.index) ? std::max(source.epoch, epoch) : epoch;
  set.insert(neighbor.index);
  // An outstanding request keeps its turn, unless its source has been worse.
  if (requested_ && request_at_ != kNever &&
      sources_[*requested_].wasted_count <= source.wasted_count + 1) {
    return;
  }
  request_at_ = std::min(request_at_, environment_.get_time() + delay);
}

void OrderFetcher::remove_source(NeighborIndex index) {
  confirmed_.erase(index);
  hinted_.erase(index);
  sources_[index].cursor = {};
  if (requested_ == index) requested_.reset();
  if ((confirmed_ | hinted_).empty()) request_at_ = kNever;
}

OrderRequest OrderFetcher::build_request(const Source& source) {
  const std::size_t order_count = revocations_.get_order_count();
  OrderRequest request{
      revocations_.get_expected_chunk(), source.cursor,
      OrderFilter(static_cast<std::uint8_t>(environment_.draw_index(256)), order_count)};
  for (std::size_t order_index = 0; order_index < order_count; ++order_index) {
    request.known_orders.insert_id(
        revocations_.get_order_id(order_index, request.known_orders.get_salt()));
  }
  return request;
}

void OrderFetcher::refund_request(NeighborIndex index) {
  if (std::exchange(is_refunded_, true)) return;
  Source& source = sources_[index];
  source.due_at = {};
  if (!confirmed_.contains(index)) {
    hint_budget_.refund_tokens(1);
  } else if (source.wasted_count > 0) {
    --source.wasted_count;
  }
}

void OrderFetcher::transmit_next(Instant now) {
  if (now < hint_budget_.get_available_time()) hinted_.clear();
  const bool is_streaming = stream_.is_active();
  const Progress progress = stream_.get_progress();
  const auto is_polled = [&](NeighborIndex index) {
    return is_streaming && sources_[index].progress <= progress;
  };
  const auto get_due_time = [&](NeighborIndex index) {
    return std::max({now, is_polled(index) ? poll_at_ : now, sources_[index].due_at,
                     links_.neighbors[index].quality.get_retry_time()});
  };
  const auto index = (confirmed_ | hinted_).find_minimum([&](NeighborIndex candidate) {
    const LinkQuality& quality = links_.neighbors[candidate].quality;
    const Source& source = sources_[candidate];
    return std::tuple(get_due_time(candidate),
                      source.wasted_count + source.scan_count + quality.get_failure_count(),
                      quality.get_cost());
  });
  request_at_ = index ? get_due_time(*index) : kNever;
  if (is_streaming) requested_.reset();
  if (!index || request_at_ > now) return;

  Source& source = sources_[*index];
  if (!confirmed_.contains(*index)) {
    hint_budget_.consume_token(now);
  } else if (source.wasted_count < kMaxWastedCount) {
    ++source.wasted_count;
  }
  requested_ = index;
  is_refunded_ = false;
  request_at_ = now + environment_.get_reply_timeout() / 2;
  if (is_polled(*index)) poll_at_ = request_at_;
  source.due_at = now + compute_backoff(4 * environment_.get_contention_time(), source.wasted_count,
                                        kMaxRequestInterval);
  // A key alone comes in one frame, which is not worth the listening.
  const bool expects_chunks = confirmed_.contains(*index) || revocations_.get_expected_chunk() ||
                              source.epoch > revocations_.get_state().epoch;
  if (expects_chunks && source.wasted_count < kMaxWastedCount)
    links_.duty_cycle.stay_awake_for_exchange();
  links_.send_frame(links_.neighbors[*index], FrameType::kOrderRequest,
                    encode_order_request(build_request(source)));
}

void OrderFetcher::handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) {
  if (result.status == TransmitStatus::kSent) {
    failure_count_ = 0;
    return;
  }
  if (neighbor == nullptr || !is_awaiting_answer(*neighbor)) return;
  // All neighbours have the same reason to ask, so repeated failures are probably collisions.
  request_at_ = environment_.get_time();
  const Duration backoff =
      compute_backoff(environment_.get_contention_time(),
                      std::min(failure_count_++ / 2, kMaxBackoffExponent), kMaxRequestInterval);
  retry_at_ = request_at_ + environment_.draw_delay({}, backoff);
  if (!neighbor->is_alive()) return remove_source(neighbor->index);
  refund_request(neighbor->index);
}

}  // namespace fieldmesh
