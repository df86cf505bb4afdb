#include "pump/valve_session.h"

#include <tuple>

namespace fieldmesh {
namespace {

/// On a slow path, one transmission of an open is valid for 1.5 round trips instead.
constexpr Duration kMinOpenTransmissionLifetime = 2500ms;
/// It bounds how long a withdrawn open can still run. No open passes a slower path.
constexpr Duration kMaxOpenTransmissionLifetime = 30s;
/// The backoff of the queries that no command needs.
constexpr Duration kMinQueryInterval = 4s;
constexpr Duration kMaxQueryInterval = 5min;
/// Such a query is sent only this soon after a contact, so a dead controller costs no airtime.
constexpr Duration kQueryWindow = 30s;
/// The report of an opening's end may take this long before the pump asks.
constexpr auto kEndReportTimeout = 10s;

bool is_running_open(const std::optional<ValveCommandStatus>& status) {
  return status && status->command.action == ValveAction::kOpen &&
         status->outcome == ValveOutcome::kApplied;
}

}  // namespace

void ValveSession::record_doubt() {
  if (!record_ || (record_->is_valve_in_doubt && !record_->is_doubt_from_boot)) return;
  record_->is_valve_in_doubt = true;
  record_->is_doubt_from_boot = false;
  writes_.stage_controller(controller_, *record_);
  schedule_query();
}

void ValveSession::record_boot_doubt() {
  if (!record_ || record_->is_valve_in_doubt) return;
  record_->is_valve_in_doubt = record_->is_doubt_from_boot = true;
  writes_.stage_controller(controller_, *record_);
}

void ValveSession::clear_boot_doubt() {
  if (!record_ || !record_->is_doubt_from_boot) return;
  record_->is_valve_in_doubt = record_->is_doubt_from_boot = false;
  writes_.stage_controller(controller_, *record_);
}

void ValveSession::handle_departure() {
  if (sender_.fail_queued_commands()) record_doubt();
  contact_at_.reset();
}

void ValveSession::start_session(Duration handshake_round_trip) {
  has_live_session_ = true;
  status_counter_ = 0;
  sent_plan_.reset();
  // An idle controller may have confirmed the session only with its next keepalive.
  window_.record_round_trip(std::min(handshake_round_trip, kMinHelloTimeout));
  schedule_query();
}

void ValveSession::handle_contact() {
  contact_at_ = context_.clock.get_time();
  window_.reset_backoff();
  if (!record_) return;
  auto& opening = record_->valve.opening;
  const WallTime now = context_.wall_clock.get_wall_time();
  movements_.handle_contact(*record_);
  for (const ValveReport& report : writes_.take_valve_reports(controller_)) {
    if (!is_from_outdated_disk(report)) sender_.handle_report(report);
    if (!is_end_of_opening(report.outcome) || !opening || opening->command_id != report.command_id)
      continue;
    opening.reset();
    record_->valve.observed_at = context_.get_contact_time().wall_time;
    writes_.stage_controller(controller_, *record_);
    // A restart has changed the version, and a fail-safe the movement count.
    if (report.outcome != ValveOutcome::kElapsed) is_query_needed_ = true;
  }
  is_query_needed_ |= opening && now > opening->closes_at + kEndReportTimeout;
}

bool ValveSession::is_from_outdated_disk(const ValveReport& report) const {
  if (report.outcome != ValveOutcome::kInterrupted) return false;
  if (report.command_id == ended_opening_id_) return true;
  const bool is_loss_undated = record_->has_lost_movements;
  if (!is_loss_undated && record_->disk_lost_at == WallTime{}) return false;
  std::optional<ValveCommandStatus> next;
  try_store_access(
      [&] { next = writes_.find_next_applied_command(controller_, report.command_id); });
  if (!next) return false;
  // The loss is dated by the first status of the new boot. No open outlasts a boot.
  const bool is_open = next->command.action == ValveAction::kOpen;
  return is_loss_undated || (is_open ? next->created_at : next->updated_at) < record_->disk_lost_at;
}

void ValveSession::shift_close_time(WallTime::duration step) {
  if (!record_ || !record_->valve.opening || !is_opening_on_own_clock_) return;
  record_->valve.opening->closes_at += step;
  // A later boot recognizes a step back by this time.
  record_->valve.observed_at += step;
  writes_.stage_controller(controller_, *record_);
}

void ValveSession::handle_status(const ValveStatus& status, std::uint16_t counter,
                                 const RevocationState& state) {
  const Instant now = context_.clock.get_time();
  // The answer to a request of an earlier boot may be a replay.
  const std::optional<Instant> asked_at = context_.find_request_time(status.echo);
  if (!asked_at || counter <= status_counter_) return;
  status_counter_ = counter;
  // An echo that is no newer than the last may answer a replayed request.
  if (asked_at > last_asked_at_ && now - *asked_at < kMaxCongestedTimeout) {
    last_asked_at_ = asked_at;
    window_.record_round_trip(now - *asked_at);
  }
  // This pump is no standby of the controller, or is one no longer.
  if (status.version == ValveVersion{}) {
    if (sender_.has_queued_close()) handle_departure();
    return;
  }
  movements_.handle_status(status, make_standby_state(state), *asked_at, *record_);
  // The reports of commands that a move has ended may have gone to the other pump.
  for (const ValveResult& result : status.results) {
    if (record_->is_valve_in_doubt && result.outcome == ValveOutcome::kApplied)
      writes_.stage_valve_outcome(controller_, result.command_id, result.outcome);
  }
  sender_.handle_status(status, *asked_at, *record_);
  observe_valve(status, state.digest);
  next_query_at_ = std::max(next_query_at_, now + kMinQueryInterval);
}

void ValveSession::handle_closed_version(ValveVersion version, std::uint16_t counter,
                                         const StateDigest& state) {
  if (!has_live_session_ || counter <= status_counter_) return;
  status_counter_ = counter;
  movements_.handle_closed_version(version, *record_);
  observe_valve({.version = version}, state);
}

void ValveSession::handle_standby_answer(NodeId standby_id, Instant close_time) {
  movements_.handle_answer(standby_id, close_time, *record_);
  if (movements_.has_inquiry() && !sender_.has_open_of_run_before(kNever)) return;
  writes_.stage_controller(controller_, *record_);
  // The next request of a held open is no retransmission.
  if (sender_.is_open_next()) sent_plan_.reset();
}

void ValveSession::observe_valve(const ValveStatus& status, const StateDigest& state) {
  ValveObservation& observation = record_->valve;
  if (observation.opening && observation.version.boot == status.version.boot &&
      !(status.is_open() && status.opening->command_id == observation.opening->command_id)) {
    ended_opening_id_ = observation.opening->command_id;
  }
  observation.version = status.version;
  observation.observed_at = context_.get_contact_time().wall_time;
  if (!status.is_open()) {
    observation.opening.reset();
  } else if (!observation.opening ||
             observation.opening->command_id != status.opening->command_id ||
             record_->is_valve_in_doubt) {
    observation.opening = {status.opening->command_id,
                           context_.wall_clock.get_wall_time() +
                               std::chrono::ceil<WallTime::duration>(status.opening->remaining)};
    is_opening_on_own_clock_ = true;
  }
  // Under an earlier state, the controller may yet move to a pump that opens its valve.
  if (state == context_.revocations.get_state().digest && !context_.revocations.has_lost_orders())
    record_->is_valve_in_doubt = record_->is_doubt_from_boot = false;
  writes_.stage_controller(controller_, *record_);
  // A damaged page must not stop the commands, so a failed read only postpones the comparison.
  // A standby does not know the owner's commands.
  bool is_compared = record_->has_standby_role;
  if (!is_compared && !sender_.has_request())
    try_store_access([&] { is_compared = compare_commands(status); });
  is_query_needed_ = !is_compared || record_->is_valve_in_doubt || sender_.get_queued_count() > 0 ||
                     movements_.needs_status(*record_);
  if (!is_query_needed_) query_count_ = 0;
}

bool ValveSession::compare_commands(const ValveStatus& status) {
  const auto last = writes_.find_last_effective_command(controller_);
  if (status.is_open()) {
    const auto opener = writes_.find_valve_status(controller_, status.opening->command_id);
    is_close_owed_ =
        !is_running_open(opener) || (last && last->command.action == ValveAction::kClose);
    return !is_close_owed_;
  }
  if (!is_running_open(last)) return true;
  if (!status.has_delivered_reports) return false;
  // The report of the end is lost, or went to another pump, or an unstored close was the cause.
  const bool knows_end = status.opening && status.opening->command_id == last->id &&
                         status.opening->end != ValveOutcome::kNone;
  writes_.stage_valve_outcome(controller_, last->id,
                              knows_end ? status.opening->end : ValveOutcome::kAbandoned);
  return true;
}

Instant ValveSession::get_request_deadline() const {
  const auto request = sender_.plan_request(get_version());
  if (!request) return kNever;
  if (sent_plan_ != std::pair(*request, sender_.get_barrier_sample_count())) return Instant{};
  // The round trips of an outage leave a timeout of minutes, until an answer measures a new one.
  return std::min(window_.get_deadline(),
                  contact_at_ > sent_at_ ? sent_at_ + 2 * kMaxRetransmitTimeout : kNever);
}

void ValveSession::send_request() {
  std::optional<ValveRequest> request = sender_.plan_request(get_version());
  if (!request) return;
  const std::pair plan(*request, sender_.get_barrier_sample_count());
  if (std::exchange(sent_plan_, plan) == plan) {
    window_.record_timeout(controller_);
  } else {
    window_.clear_in_flight();
    window_.reset_backoff();
    window_.record_send();
  }
  sent_at_ = context_.clock.get_time();
  // A relay can hold the segment, and the pump cannot withdraw it there.
  sender_.prepare_transmission(
      *request,
      std::min(window_.scale_interval(kMinOpenTransmissionLifetime), kMaxOpenTransmissionLifetime));
  send_segment(*request, SegmentPriority::kExpedited);
}

Instant ValveSession::get_query_deadline() const {
  if (!is_query_needed_ || !contact_at_ || sender_.has_request()) return kNever;
  const Instant deadline = std::max(next_query_at_, context_.clock.get_time());
  return deadline < *contact_at_ + kQueryWindow ? next_query_at_ : kNever;
}

void ValveSession::send_query(ValveQueryLimiter& limiter) {
  const Instant now = context_.clock.get_time();
  next_query_at_ = now + kMinQueryInterval;
  if (!limiter.try_consume_token(now)) return;
  const Duration interval =
      std::max(kMinQueryInterval, context_.estimate_busy_round_trip(record_->report));
  next_query_at_ = now + compute_backoff(interval, query_count_++, kMaxQueryInterval);
  send_segment({}, SegmentPriority::kNormal);
}

void ValveSession::schedule_query() {
  is_query_needed_ = true;
  query_count_ = 0;
  next_query_at_ = {};
}

void ValveSession::send_segment(ValveRequest request, SegmentPriority priority) {
  request.serial = context_.get_request_serial();
  const Segment segment = context_.seal_unnumbered(record_->keys, SegmentType::kDownValve,
                                                   encode_valve_request(request));
  // A refusal is handled like a loss, by the retransmission timer.
  std::ignore = context_.network.send_segment(controller_, segment, priority);
}

}  // namespace fieldmesh
