#include "core/controller/secondary_session.h"

#include <utility>

namespace fieldmesh {
namespace {

/// An exchange is abandoned after this many of the longest retransmission timeouts without an
/// answer.
constexpr int kTimeoutFactor = 4;
constexpr Duration kMinRetryInterval = 10s;

}  // namespace

SecondarySession::SecondarySession(const TransportContext& context, const FlashMessageStore& store,
                                   Outbox& outbox, const DeviceReporter& reporter)
    : context_(context), store_(store), outbox_(outbox), reporter_(reporter) {
  context_.pump_id = kNoNode;
}

void SecondarySession::handle_segment(NodeId origin, ByteView segment) {
  const SegmentType type = get_segment_type(segment);
  if (type == SegmentType::kInventoryRequest && origin != context_.pump_id) {
    context_.network.require_route(origin);
    if (context_.network.is_reachable(origin)) {
      requester_id_ = origin;
      schedule_exchange(origin);
    }
  }
  if (!is_active() || origin != context_.pump_id || !is_former_pump(origin)) return;
  if (type == SegmentType::kReject) return session_.handle_reject(segment);
  if (type == SegmentType::kHelloReply) {
    // Only the whole inventory tells a former pump where its awaited messages have gone.
    if (const auto offer = session_.handle_reply(segment))
      ranges_.start_session({.id = offer->resume_point.id});
    return;
  }
  if (type != SegmentType::kDownControl || !session_.is_open() || !parse_down_header(segment))
    return;
  const auto payload = open_down_segment(context_.crypto, session_.get_keys(), {}, segment);
  const auto control = payload ? parse_down_control(*payload) : std::nullopt;
  if (!control || !control->range_request) return;
  ranges_.handle_request(*control->range_request, control->echo);
  check_progress();
}

void SecondarySession::handle_receipt(NodeId origin, const Receipt& receipt) {
  if (origin != context_.pump_id || !session_.is_open()) return;
  ranges_.handle_receipt(receipt);
  check_progress();
}

void SecondarySession::handle_state_change() {
  session_.record_state();
  if (is_active() && !is_former_pump(context_.pump_id)) end_exchange(/*is_complete=*/false);
}

void SecondarySession::record_exchange(NodeId pump_id, BootTag tag) {
  get_or_create_exchange(pump_id) = {.pump_id = pump_id, .tag = tag, .retry_at = kNever};
}

void SecondarySession::schedule_exchange(NodeId pump_id) {
  get_or_create_exchange(pump_id) = {pump_id};
}

void SecondarySession::run_timers() {
  const Instant now = context_.clock.get_time();
  if (outbox_.take_foreign_failure()) {
    if (is_active()) end_exchange(/*is_complete=*/false);
    exchanges_.clear();
  }
  if (is_active() && (now >= timeout_at_ || !is_former_pump(context_.pump_id)))
    end_exchange(/*is_complete=*/false);
  visit_pumps([&](NodeId pump_id) {
    // Only its route shows that a former pump has restarted, possibly without its disk.
    if (is_former_pump(pump_id)) context_.network.require_route(pump_id);
    if (!is_active() && get_start_time(pump_id) <= now) start_exchange(pump_id);
  });
  while (is_active() && get_send_deadline() <= now) {
    if (session_.is_open()) {
      ranges_.send_next_segment();
    } else {
      session_.send_hello();
    }
  }
}

Instant SecondarySession::get_deadline() const {
  if (is_active()) return std::min(timeout_at_, get_send_deadline());
  Instant deadline = kNever;
  visit_pumps([&](NodeId pump_id) { deadline = std::min(deadline, get_start_time(pump_id)); });
  return deadline;
}

bool SecondarySession::is_former_pump(NodeId pump_id) const {
  return pump_id != outbox_.get_pump_id() && pump_id != kNoNode &&
         !context_.revocations.has_lost_orders() && !context_.is_either_revoked(pump_id) &&
         !store_.is_pump_revoked(pump_id);
}

Instant SecondarySession::get_start_time(NodeId pump_id) const {
  if (!is_state_confirmed_ || pump_id == outbox_.get_pump_id()) return kNever;
  const Exchange* exchange = std::ranges::find(exchanges_, pump_id, &Exchange::pump_id);
  const bool is_same_boot =
      exchange != exchanges_.end() && exchange->tag == context_.network.get_boot_tag(pump_id);
  const Instant due_at = is_same_boot ? exchange->retry_at : Instant{};
  if (due_at == kNever || !context_.network.is_reachable(pump_id) || !is_former_pump(pump_id))
    return kNever;
  return std::max(due_at, start_budget_.get_available_time());
}

Instant SecondarySession::get_send_deadline() const {
  const Network& network = context_.network;
  if (session_.is_behind_pump() || !network.is_reachable(context_.pump_id) ||
      !network.has_segment_capacity()) {
    return kNever;
  }
  if (!session_.is_open()) return session_.get_hello_deadline();
  return ranges_.get_deadline();
}

SecondarySession::Exchange& SecondarySession::get_or_create_exchange(NodeId pump_id) {
  Exchange* exchange = std::ranges::find(exchanges_, pump_id, &Exchange::pump_id);
  return exchange != exchanges_.end() ? *exchange : exchanges_.push_back_evicting({pump_id});
}

void SecondarySession::start_exchange(NodeId pump_id) {
  start_budget_.consume_token(context_.clock.get_time());
  const BootTag tag = context_.network.get_boot_tag(pump_id);
  if (Exchange& exchange = get_or_create_exchange(pump_id); exchange.tag != tag)
    exchange = {pump_id, tag};
  context_.pump_id = pump_id;
  session_.schedule_hello();
  restart_timeout(session_.get_hello_deadline());
}

void SecondarySession::check_progress() {
  if (ranges_.is_reconciled()) return end_exchange(/*is_complete=*/true);
  if (std::exchange(answer_count_, ranges_.get_answer_count()) != ranges_.get_answer_count())
    restart_timeout(ranges_.get_window().get_send_time());
}

void SecondarySession::end_exchange(bool is_complete) {
  Exchange& exchange = get_or_create_exchange(context_.pump_id);
  exchange.retry_at = kNever;
  if (!is_complete) {
    exchange.retry_at = context_.clock.get_time() +
                        context_.add_jitter(compute_backoff(
                            kMinRetryInterval, exchange.failure_count, kMaxCongestedTimeout));
    if (exchange.failure_count < UINT8_MAX) ++exchange.failure_count;
  }
  if (context_.pump_id == requester_id_) requester_id_ = kNoNode;
  session_.reset_session();
  context_.pump_id = kNoNode;
}

void SecondarySession::restart_timeout(Instant start_time) {
  // Each failure doubles the timeout, for a path whose queues delay every answer.
  timeout_at_ =
      std::max(start_time, context_.clock.get_time()) +
      compute_backoff(kTimeoutFactor * context_.get_max_timeout(),
                      get_or_create_exchange(context_.pump_id).failure_count, kMaxCongestedTimeout);
}

}  // namespace fieldmesh
