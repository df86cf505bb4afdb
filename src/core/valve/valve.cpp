#include "core/valve/valve.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace fieldmesh {
namespace {

ValveAction get_action(const ValveRequest& request) {
  return request.type == ValveRequest::Type::kClose ? ValveAction::kClose : ValveAction::kOpen;
}

}  // namespace

Valve::Valve(const TransportContext& context, MessageStore& store, Outbox& outbox)
    : context_(context),
      store_(store),
      outbox_(outbox),
      log_(context, store, outbox),
      version_{.boot = to_underlying(outbox.get_stream()) | 1U} {}  // It is random for each boot.

void Valve::handle_request(NodeId pump_id, const ValveRequest& request) {
  echo_ = request.serial;
  requester_id_ = pump_id;
  end_elapsed_opening();
  if (pump_id != context_.pump_id && request.type != ValveRequest::Type::kClose) return;
  const bool is_decided =
      std::ranges::count(results_, request.command_id, &ValveResult::command_id) > 0;
  if (request.type == ValveRequest::Type::kQuery || is_decided ||
      !is_version_match(get_action(request), request.expected_version, version_)) {
    return;
  }
  const ValveOutcome outcome = decide_command(request);
  if (outcome == ValveOutcome::kNone) return;
  results_.push_back_evicting({request.command_id, outcome, version_.counter});
  // A close leaves both versions at which it runs, so its replay has no effect.
  version_.counter =
      request.expected_version.counter + (request.type == ValveRequest::Type::kClose ? 2 : 1);
  if (outcome == ValveOutcome::kApplied) apply_command(request);
}

ValveOutcome Valve::decide_command(const ValveRequest& request) {
  if (reserved_id_ != request.command_id && log_.has_request_tag(request.request_tag))
    return ValveOutcome::kDuplicate;
  if (request.type == ValveRequest::Type::kClose) return ValveOutcome::kApplied;
  if (request.type == ValveRequest::Type::kWithdrawal) {
    std::ignore = reserve_request_tag(request);  // Without the tag, a retry is a new request.
    return ValveOutcome::kCancelled;
  }
  // The write can stall. The pump repeats a late open with a new deadline, or withdraws it.
  const auto is_timely = [&] { return context_.clock.get_time() < request.deadline; };
  return is_timely() && reserve_request_tag(request) && is_timely() ? ValveOutcome::kApplied
                                                                    : ValveOutcome::kNone;
}

bool Valve::reserve_request_tag(const ValveRequest& request) {
  if (request.request_tag == RequestTag{} || reserved_id_ == request.command_id) return true;
  if (!store_.save_request_tag(request.request_tag)) return false;
  reserved_id_ = request.command_id;
  return true;
}

void Valve::apply_command(const ValveRequest& request) {
  const Instant now = context_.clock.get_time();
  if (movements_[0].pump_id != requester_id_) movements_[1] = movements_[0];
  movements_[0] = {requester_id_, now};
  if (request.type == ValveRequest::Type::kOpen) {
    opening_ = ValveOpening{request.command_id};
    first_queued_at_open_ = store_.get_outbox_range().first_queued;
    set_close_time(now + request.duration);
  } else {
    set_close_time(std::nullopt);
  }
  log_.record_command(requester_id_, {request.command_id, get_action(request),
                                      ValveOutcome::kApplied, request.request_tag});
}

ValveStatus Valve::take_status() {
  end_elapsed_opening();
  const Instant now = context_.clock.get_time();
  ValveStatus status{.echo = std::exchange(echo_, std::nullopt).value_or(0),
                     .version = version_,
                     .time = now,
                     .barrier = movements_[movements_[0].pump_id == requester_id_ ? 1 : 0].moved_at,
                     .movement_count = log_.get_movement_count(),
                     .moved_at = log_.get_movement_time(),
                     .pump_position = outbox_.get_pump_position(),
                     .has_delivered_reports = log_.has_delivered_reports(),
                     .is_secondary = requester_id_ != context_.pump_id,
                     .opening = opening_,
                     .results = results_};
  if (close_at_ && status.opening) status.opening->remaining = std::max(*close_at_ - now, 1us);
  return status;
}

void Valve::disable_valve() {
  set_close_time(std::nullopt);
  log_.stop_reports();
}

void Valve::run_timers() {
  if (close_at_ && has_pump_lost_disk()) abandon_opening();
  end_elapsed_opening();
  log_.run_timers();
}

bool Valve::has_pump_lost_disk() const { return outbox_.get_refill_end() > first_queued_at_open_; }

void Valve::end_elapsed_opening() {
  if (close_at_ && context_.clock.get_time() >= *close_at_) end_opening(ValveOutcome::kElapsed);
}

void Valve::end_opening(ValveOutcome outcome) {
  if (!close_at_ || !opening_) return;
  opening_->end = outcome;
  set_close_time(std::nullopt);
  log_.record_end(outcome);
}

void Valve::set_close_time(std::optional<Instant> close_at) {
  const bool was_open = close_at_.has_value();
  close_at_ = close_at;
  if (close_at_.has_value() != was_open) context_.observer.on_valve_changed(!was_open);
}

}  // namespace fieldmesh
