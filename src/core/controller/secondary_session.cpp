#include "core/controller/secondary_session.h"

#include <utility>

namespace fieldmesh {
namespace {

/// An exchange is abandoned after this many of the longest retransmission timeouts without an
/// answer.
constexpr int kTimeoutFactor = 4;
/// A pump that has answered the handshake also gets this many that follow its measured round trip.
constexpr int kOpenTimeoutFactor = 3;
constexpr Duration kMinRetryInterval = 10s;
constexpr Duration kWitnessPollInterval = 2s;
constexpr int kReservedStartCount = 12;
/// So few controllers are within this route cost of a standby that it can take them all.
constexpr std::uint32_t kMaxUnsharedCost = 8;
/// Suffices for an exchange with each holder of a window at kSecondarySessionRate.
constexpr Duration kHolderWindowDuration = 30min;

}  // namespace

SecondarySession::SecondarySession(const TransportContext& context, const FlashMessageStore& store,
                                   Outbox& outbox, const DeviceReporter& reporter, Valve& valve,
                                   const Standbys& standbys)
    : context_(context),
      store_(store),
      outbox_(outbox),
      reporter_(reporter),
      valve_(valve),
      standbys_(standbys) {
  context_.pump_id = kNoNode;
  context_.is_secondary = true;
}

void SecondarySession::handle_segment(NodeId origin, ByteView segment) {
  const SegmentType type = get_segment_type(segment);
  const bool has_close = type == SegmentType::kDownValve;
  if (has_close || type == SegmentType::kInventoryRequest)
    handle_exchange_request(origin, has_close);
  if (!is_active() || origin != context_.pump_id || !is_former_pump(origin)) return;
  if (type == SegmentType::kReject) return session_.handle_reject(segment);
  if (type == SegmentType::kHelloReply) return handle_reply(segment);
  const auto header = parse_down_header(segment);
  if (!header || header->has_message_id() || !session_.is_open()) return;
  const auto payload = open_down_segment(context_.crypto, session_.get_keys(), {}, segment);
  if (payload) standby_disk_generation_ = offered_disk_generation_;
  if (payload && type == SegmentType::kDownValve) return handle_valve_segment(*payload);
  const auto control = payload ? parse_down_control(*payload) : std::nullopt;
  if (!control) return;
  is_keepalive_due_ |= control->is_ping;
  if (!control->range_request) return;
  ranges_.handle_request(*control->range_request, control->echo);
  check_progress();
}

void SecondarySession::handle_exchange_request(NodeId pump_id, bool has_close) {
  cancel_preparation();
  if (pump_id != context_.pump_id) {
    context_.network.require_route(pump_id);
    if (!context_.network.is_reachable(pump_id)) return;
    requester_id_ = pump_id;
    schedule_exchange(pump_id);
  }
  if (has_close) closer_id_ = pump_id;
}

void SecondarySession::handle_reply(ByteView segment) {
  const auto offer = session_.handle_reply(segment);
  if (!offer) return;
  if (is_on_standby() || is_preparing_) {
    // The boot may end before the owner returns, which could then date none of its messages.
    if (const auto time = session_.estimate_clock_origin(*offer);
        time && outbox_.get_clock_origin() == PumpTime{}) {
      outbox_.set_clock_origin(*time);
    }
  }
  if (is_on_standby() || is_preparing_ || standby_disk_generation_)
    offered_disk_generation_ = offer->disk_generation;
  // The standby's lost disk may have held an undelivered close.
  if (standby_disk_generation_ && standby_disk_generation_ != offer->disk_generation) {
    standby_disk_generation_.reset();
    valve_.abandon_opening();
  }
  // Only the whole inventory tells a former pump where its awaited messages have gone.
  ranges_.start_session({.id = offer->resume_point.id});
}

void SecondarySession::handle_valve_segment(ByteView payload) {
  const auto request = parse_valve_request(payload);
  if (!request) return;
  if (is_listed_standby(context_.pump_id)) {
    valve_.handle_request(context_.pump_id, *request);
  } else {
    refused_serial_ = request->serial;
  }
}

void SecondarySession::handle_valve_change() {
  if (is_on_standby() && session_.is_open()) session_.close_session();
}

void SecondarySession::handle_receipt(NodeId origin, const Receipt& receipt) {
  if (origin != context_.pump_id || !session_.is_open() || is_preparing_) return;
  if (ranges_.handle_receipt(receipt)) standby_disk_generation_ = offered_disk_generation_;
  check_progress();
}

void SecondarySession::release_dropped_standbys() {
  for (LeftStandby* left = left_standbys_.begin(); left != left_standbys_.end();) {
    const bool is_dropped = !is_listed_standby(left->pump_id);
    if (is_dropped) valve_.abandon_opening();
    left = is_dropped ? left_standbys_.erase(left) : left + 1;
  }
  if (!standby_disk_generation_ || is_listed_standby(context_.pump_id)) return;
  standby_disk_generation_.reset();
  offered_disk_generation_.reset();
  valve_.abandon_opening();
}

void SecondarySession::handle_state_change() {
  release_dropped_standbys();
  session_.record_state();
  if (is_active() && !is_former_pump(context_.pump_id)) end_exchange(/*is_complete=*/false);
  if (is_on_standby()) {
    ranges_.handle_state_change();
    confirmer_.handle_state_change();
  }
  follow_failover();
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
  follow_failover();
  if (is_active() && (now >= timeout_at_ || !is_former_pump(context_.pump_id)))
    end_exchange(/*is_complete=*/session_.is_open() && ranges_.is_reconciled());
  advance_holder_window();
  visit_pumps([&](NodeId pump_id) {
    // Only its route shows that a former pump has restarted, possibly without its disk.
    if (is_former_pump(pump_id)) context_.network.require_route(pump_id);
    if (!is_active() && get_start_time(pump_id) <= now) start_exchange(pump_id);
  });
  if (get_preparation_time() <= now) prepare_failover();
  if (is_on_standby() && (outbox_.get_queued_count() > 0 || valve_.get_close_time()))
    session_.expedite_hello();
  while (is_active() && get_send_deadline() <= now) send_next_segment();
  confirmer_.run_timers();
}

void SecondarySession::advance_holder_window() {
  const Instant now = context_.clock.get_time();
  const NodeId last_id = visit_holder_window([](NodeId /*pump_id*/) {});
  if (last_id == kNoNode && window_after_id_ == kNoNode) {
    window_end_at_ = kNever;
  } else if (window_end_at_ == kNever || now >= window_end_at_) {
    if (now >= window_end_at_) window_after_id_ = last_id;
    window_end_at_ = now + kHolderWindowDuration;
  }
}

void SecondarySession::follow_failover() {
  const Instant now = context_.clock.get_time();
  if (is_on_standby() && (!is_failover_ || !is_listed_standby(context_.pump_id))) {
    // The exchange continues as with a former pump, whose first page tells it so.
    outbox_.set_standby_id(kNoNode);
    if (session_.is_open()) ranges_.restart_inventory();
    restart_timeout(now);
  }
  if (!(is_failover_ || is_failover_expected_) || !is_listed_standby(context_.pump_id))
    cancel_preparation();
  if (!is_failover_ || now < standby_retry_at_) return;
  if (is_preparing_ && context_.network.is_reachable(context_.pump_id)) {
    is_preparing_ = false;
    outbox_.set_standby_id(context_.pump_id);
    return restart_timeout(now);
  }
  cancel_preparation();
  if (!is_on_standby()) return start_standby_session(choose_standby(kNoNode));
  follow_closer();
  if (now < timeout_at_) return;
  const bool is_silent =
      !session_.is_open() || !ranges_.is_idle() || !context_.network.is_reachable(context_.pump_id);
  if (is_silent) start_standby_session(choose_standby(context_.pump_id));
  // A new handshake with the same standby would only add to its load.
  if (now >= timeout_at_) restart_timeout(now);
}

void SecondarySession::follow_closer() {
  const NodeId closer_id = std::exchange(closer_id_, kNoNode);
  const NodeId previous_id = context_.pump_id;
  const Instant now = context_.clock.get_time();
  if (closer_id == previous_id || now < standby_switch_at_ || !is_listed_standby(closer_id) ||
      !is_former_pump(closer_id)) {
    return;
  }
  start_standby_session(closer_id);
  schedule_exchange(previous_id);  // It has not failed.
  // The request may be forged, so a standby that answers keeps half of the time.
  standby_switch_at_ = timeout_at_ + (timeout_at_ - now);
}

NodeId SecondarySession::choose_standby(NodeId excluded_id) const {
  const Network& network = context_.network;
  // Each controller inflates the cost of one standby by its own random share. So two standbys at
  // similar distances share the load.
  const auto get_weighted_cost = [&](NodeId id) {
    const std::uint32_t cost = network.get_route_cost(id);
    const std::uint8_t share = context_.identity.certificate.public_key[1];
    const bool is_inflated = (id == standbys_[0]) == (share % 2 == 0) && cost > kMaxUnsharedCost;
    return 256 * cost + (is_inflated ? share * (cost - kMaxUnsharedCost) : 0);
  };
  NodeId best_id = kNoNode;
  for (const NodeId id : standbys_) {
    if (id != excluded_id && network.is_reachable(id) && is_former_pump(id) &&
        (best_id == kNoNode || get_weighted_cost(id) < get_weighted_cost(best_id))) {
      best_id = id;
    }
  }
  return best_id;
}

bool SecondarySession::poll_state_witness(NodeId standby_id) {
  // A restored disk may lack the standby's revocation, so another node must show the same state.
  if (is_state_confirmed_ || !context_.network.poll_witnesses({&standby_id, 1}).empty())
    return true;
  if (!is_on_standby()) standby_retry_at_ = context_.clock.get_time() + kWitnessPollInterval;
  return false;
}

void SecondarySession::start_standby_session(NodeId pump_id) {
  if (pump_id == kNoNode || !poll_state_witness(pump_id)) return;
  if (is_active()) end_exchange(/*is_complete=*/false);
  outbox_.set_standby_id(pump_id);
  start_exchange(pump_id);
}

Instant SecondarySession::get_preparation_time() const {
  const bool is_useful =
      is_failover_expected_ && !is_failover_ && !is_active() && choose_standby(kNoNode) != kNoNode;
  // A flapping owner must leave most of the budget to the former pumps.
  return is_useful
             ? std::max(start_budget_.get_available_time(kReservedStartCount), standby_retry_at_)
             : kNever;
}

void SecondarySession::prepare_failover() {
  const NodeId standby_id = choose_standby(kNoNode);
  if (!poll_state_witness(standby_id)) return;
  start_exchange(standby_id);
  is_preparing_ = true;
  timeout_at_ = kNever;
}

void SecondarySession::cancel_preparation() {
  if (is_preparing_) end_exchange(/*is_complete=*/false);
}

UpControl SecondarySession::take_page_control() {
  UpControl control{.report = reporter_.build_report()};
  if (is_on_standby()) control.report->uplink = context_.network.get_uplink(context_.pump_id);
  if (is_on_standby() && !valve_.get_close_time())
    control.closed_valve_version = valve_.get_version();
  return control;
}

void SecondarySession::send_next_segment() {
  is_keepalive_due_ = false;
  // A standby has owed no answer until now.
  if (is_on_standby() && session_.is_open() && ranges_.is_idle()) restart_timeout({});
  if (!session_.is_open()) {
    session_.send_hello();
  } else if (valve_.is_status_due(context_.pump_id)) {
    session_.send_segment(SegmentType::kValveStatus, {},
                          encode_status_payload(valve_.take_status()), SegmentPriority::kExpedited);
  } else if (const auto serial = std::exchange(refused_serial_, std::nullopt)) {
    session_.send_segment(SegmentType::kValveStatus, {},
                          encode_status_payload({.echo = *serial, .is_secondary = true}));
  } else if (ranges_.get_deadline() <= context_.clock.get_time()) {
    ranges_.send_next_segment();
  } else {
    session_.send_segment(SegmentType::kKeepalive, ranges_.get_head(), {});
  }
}

Instant SecondarySession::get_deadline() const {
  Instant deadline = window_end_at_;
  if (is_failover_ && !is_on_standby() && choose_standby(kNoNode) != kNoNode)
    deadline = std::min(deadline, standby_retry_at_);
  if (is_on_standby() && closer_id_ != kNoNode && is_failover_)
    deadline = std::min(deadline, standby_retry_at_);
  deadline = std::min(deadline, get_preparation_time());
  if (is_active())
    return std::min({deadline, timeout_at_, get_send_deadline(), confirmer_.get_deadline()});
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
  if (is_preparing_) return kNever;
  if (valve_.is_status_due(context_.pump_id) || refused_serial_) return Instant{};
  if (!is_on_standby() && ranges_.is_reconciled()) return kNever;  // It waits for closes.
  if (is_on_standby() && is_keepalive_due_) return Instant{};
  if (!is_on_standby() || !ranges_.is_idle()) return ranges_.get_deadline();
  return std::min(ranges_.get_deadline(), session_.get_last_send_time() + kKeepaliveInterval);
}

SecondarySession::Exchange& SecondarySession::get_or_create_exchange(NodeId pump_id) {
  Exchange* exchange = std::ranges::find(exchanges_, pump_id, &Exchange::pump_id);
  return exchange != exchanges_.end() ? *exchange : exchanges_.push_back_evicting({pump_id});
}

void SecondarySession::start_exchange(NodeId pump_id) {
  if (!is_on_standby()) start_budget_.consume_token(context_.clock.get_time());
  const BootTag tag = context_.network.get_boot_tag(pump_id);
  if (Exchange& exchange = get_or_create_exchange(pump_id); exchange.tag != tag)
    exchange = {pump_id, tag};
  const auto* left = std::ranges::find(left_standbys_, pump_id, &LeftStandby::pump_id);
  if (left != left_standbys_.end()) standby_disk_generation_ = left->disk_generation;
  context_.pump_id = pump_id;
  session_.schedule_hello();
  restart_timeout(session_.get_hello_deadline());
}

void SecondarySession::check_progress() {
  if (ranges_.is_reconciled() && !is_on_standby() && context_.pump_id != closer_id_)
    return end_exchange(/*is_complete=*/true);
  if (std::exchange(answer_count_, ranges_.get_answer_count()) != ranges_.get_answer_count())
    restart_timeout(ranges_.get_window().get_send_time());
}

void SecondarySession::record_result(bool is_complete) {
  Exchange& exchange = get_or_create_exchange(context_.pump_id);
  exchange.retry_at = kNever;
  if (!is_complete) {
    exchange.retry_at = context_.clock.get_time() +
                        context_.add_jitter(compute_backoff(
                            kMinRetryInterval, exchange.failure_count, kMaxCongestedTimeout));
    if (exchange.failure_count < UINT8_MAX) ++exchange.failure_count;
  }
  if (context_.pump_id == requester_id_) requester_id_ = kNoNode;
  if (context_.pump_id == closer_id_) closer_id_ = kNoNode;
  for (LeftStandby* left = left_standbys_.begin(); left != left_standbys_.end();) {
    left = left->pump_id == context_.pump_id ? left_standbys_.erase(left) : left + 1;
  }
  if (!is_complete && standby_disk_generation_ && is_listed_standby(context_.pump_id))
    left_standbys_.push_back({context_.pump_id, *standby_disk_generation_});
}

void SecondarySession::end_exchange(bool is_complete) {
  if (!std::exchange(is_preparing_, false)) record_result(is_complete);
  refused_serial_.reset();
  standby_disk_generation_.reset();
  offered_disk_generation_.reset();
  session_.reset_session();
  confirmer_.discard_batch();
  outbox_.set_standby_id(kNoNode);
  context_.pump_id = kNoNode;
}

void SecondarySession::restart_timeout(Instant start_time) {
  // Each failure doubles the timeout, for a path whose queues delay every answer.
  const Duration timeout = std::max(
      kTimeoutFactor * context_.get_max_timeout(),
      session_.is_open() ? kOpenTimeoutFactor * ranges_.get_window().get_max_timeout() : 0s);
  timeout_at_ = std::max(start_time, context_.clock.get_time()) +
                compute_backoff(timeout, get_or_create_exchange(context_.pump_id).failure_count,
                                kMaxCongestedTimeout);
}

}  // namespace fieldmesh
