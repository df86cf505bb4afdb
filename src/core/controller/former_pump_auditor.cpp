#include "core/controller/former_pump_auditor.h"

namespace fieldmesh {
namespace {

/// An audit is abandoned after this many of the longest retransmission timeouts without an answer.
constexpr int kTimeoutFactor = 4;
constexpr Duration kMinRetryInterval = 10s;

}  // namespace

FormerPumpAuditor::FormerPumpAuditor(const TransportContext& context,
                                     const FlashMessageStore& store, Outbox& outbox,
                                     const DeviceReporter& reporter)
    : context_(context),
      store_(store),
      outbox_(outbox),
      backfill_(context_, session_, outbox, &reporter) {
  context_.pump_id = kNoNode;
}

void FormerPumpAuditor::handle_segment(NodeId origin, ByteView segment) {
  const SegmentType type = get_segment_type(segment);
  if (type == SegmentType::kAuditRequest && origin != context_.pump_id && !is_holder(origin) &&
      context_.network.is_reachable(origin)) {
    requester_id_ = origin;
    forget_audit(origin);
  }
  if (!is_active() || origin != context_.pump_id || !is_former_pump(origin)) return;
  if (type == SegmentType::kReject) return session_.handle_reject(segment);
  if (type == SegmentType::kHelloReply) {
    if (session_.handle_reply(segment)) backfill_.restart_audit();
    return;
  }
  if (type != SegmentType::kDownControl || !session_.is_open() || !parse_down_header(segment))
    return;
  const auto payload = open_down_segment(context_.crypto, session_.get_keys(), {}, segment);
  const auto control = payload ? parse_stream_control(*payload) : std::nullopt;
  if (!control) return;
  if (control->backfill_answer && backfill_.handle_answer(*control->backfill_answer))
    restart_timeout(backfill_.get_deadline());
  backfill_.store_orphan_range(*control);
}

void FormerPumpAuditor::handle_state_change() {
  if (is_active() && !is_former_pump(context_.pump_id)) end_audit(/*is_complete=*/false);
}

void FormerPumpAuditor::record_audit(NodeId pump_id, BootTag tag) {
  get_or_create_audit(pump_id) = {.pump_id = pump_id, .tag = tag, .retry_at = kNever};
}

void FormerPumpAuditor::forget_audit(NodeId pump_id) { get_or_create_audit(pump_id) = {pump_id}; }

void FormerPumpAuditor::run_timers() {
  const Instant now = context_.clock.get_time();
  if (const NodeId holder = outbox_.take_failed_holder(); holder != kNoNode) {
    if (holder == context_.pump_id) end_audit(/*is_complete=*/false);
    forget_audit(holder);
  }
  if (is_active() && (now >= timeout_at_ || !is_former_pump(context_.pump_id)))
    end_audit(/*is_complete=*/false);
  visit_pumps([&](NodeId pump_id) {
    if (!is_active() && get_start_time(pump_id) <= now) start_audit(pump_id);
  });
  while (is_active() && get_send_deadline() <= now) {
    if (!session_.is_open()) {
      session_.send_hello();
      continue;
    }
    backfill_.send_next_segment();
    if (backfill_.is_complete()) end_audit(/*is_complete=*/true);
  }
}

Instant FormerPumpAuditor::get_deadline() const {
  if (is_active()) return std::min(timeout_at_, get_send_deadline());
  Instant deadline = kNever;
  visit_pumps([&](NodeId pump_id) { deadline = std::min(deadline, get_start_time(pump_id)); });
  return deadline;
}

bool FormerPumpAuditor::is_former_pump(NodeId pump_id) const {
  return pump_id != outbox_.get_pump_id() && pump_id != kNoNode &&
         !context_.revocations.has_lost_orders() && !context_.is_either_revoked(pump_id) &&
         !store_.is_pump_revoked(pump_id);
}

bool FormerPumpAuditor::is_holder(NodeId pump_id) const {
  return outbox_.has_holder([pump_id](NodeId id) { return id == pump_id; });
}

Instant FormerPumpAuditor::get_start_time(NodeId pump_id) const {
  if (!is_state_confirmed_ || pump_id == outbox_.get_pump_id()) return kNever;
  const Audit* audit = std::ranges::find(audits_, pump_id, &Audit::pump_id);
  const bool is_same_boot =
      audit != audits_.end() && audit->tag == context_.network.get_boot_tag(pump_id);
  const Instant due_at = is_same_boot ? audit->retry_at : Instant{};
  if (due_at == kNever || !context_.network.is_reachable(pump_id) || !is_former_pump(pump_id))
    return kNever;
  return std::max(due_at, start_budget_.get_available_time());
}

Instant FormerPumpAuditor::get_send_deadline() const {
  const Network& network = context_.network;
  if (session_.is_behind_pump() || !network.is_reachable(context_.pump_id) ||
      !network.has_segment_capacity()) {
    return kNever;
  }
  if (!session_.is_open()) return session_.get_hello_deadline();
  return backfill_.get_deadline();
}

FormerPumpAuditor::Audit& FormerPumpAuditor::get_or_create_audit(NodeId pump_id) {
  Audit* audit = std::ranges::find(audits_, pump_id, &Audit::pump_id);
  return audit != audits_.end() ? *audit : audits_.push_back_evicting({pump_id});
}

void FormerPumpAuditor::start_audit(NodeId pump_id) {
  start_budget_.consume_token(context_.clock.get_time());
  const BootTag tag = context_.network.get_boot_tag(pump_id);
  if (Audit& audit = get_or_create_audit(pump_id); audit.tag != tag) audit = {pump_id, tag};
  context_.pump_id = pump_id;
  session_.schedule_hello();
  restart_timeout(session_.get_hello_deadline());
}

void FormerPumpAuditor::end_audit(bool is_complete) {
  Audit& audit = get_or_create_audit(context_.pump_id);
  audit.retry_at = kNever;
  if (!is_complete) {
    audit.retry_at = context_.clock.get_time() +
                     context_.add_jitter(compute_backoff(kMinRetryInterval, audit.failure_count,
                                                         kMaxCongestedTimeout));
    if (audit.failure_count < UINT8_MAX) ++audit.failure_count;
  }
  if (context_.pump_id == requester_id_) requester_id_ = kNoNode;
  session_.reset_session();
  context_.pump_id = kNoNode;
}

void FormerPumpAuditor::restart_timeout(Instant start_time) {
  // Each failure doubles the timeout, for a path whose queues delay every answer.
  timeout_at_ =
      std::max(start_time, context_.clock.get_time()) +
      compute_backoff(kTimeoutFactor * context_.get_max_timeout(),
                      get_or_create_audit(context_.pump_id).failure_count, kMaxCongestedTimeout);
}

}  // namespace fieldmesh
