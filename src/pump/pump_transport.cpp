#include "pump/pump_transport.h"

#include <algorithm>
#include <tuple>

namespace fieldmesh {
namespace {

/// Each controller that the pump has heard can queue this many commands, even if those for dead
/// controllers have reached kMaxQueuedCommandCount.
constexpr std::size_t kReservedCommandCount = 8;
constexpr Duration kQueryRetryPollInterval = 1s;

bool is_close_command(MessageKind kind, ByteView payload) {
  const auto valve = kind == MessageKind::kValve ? parse_valve_command(payload) : std::nullopt;
  return valve && valve->action == ValveAction::kClose;
}

}  // namespace

PumpTransport::PumpTransport(const TransportContext& context, PumpStore& store,
                             WallClock& wall_clock)
    : demand_(context.clock, context.network),
      context_(context, wall_clock, demand_),
      store_(store),
      writes_(context_, store, wall_clock),
      new_commands_(context_.clock, writes_),
      replies_(context_) {
  for (const ControllerRow& row : store.load_controllers()) {
    const ControllerRecord record = parse_controller_row(row);
    get_or_create_session(row.id).restore_record(record);
    context_.stream = std::max(context_.stream, record.command_position.stream);
  }
  for (const Command& command : store.load_queued_commands()) {
    PumpSession& session = get_or_create_session(command.destination);
    // Only an open is held back while the record of a first session cannot be stored.
    const bool is_open =
        command.kind == MessageKind::kValve && !is_close_command(command.kind, command.payload);
    session.get_sender().restore_command(command, session.get_record() || !is_open);
    schedule_sender(command.destination, Instant{});
    context_.stream = std::max(context_.stream, command.id.stream);
  }
  context_.start_stream();
  context_.boot_stream = context_.stream;
  handle_state_change();
  // No boot can tell whether its file system was rolled back to an image.
  for (auto& [controller, session] : sessions_) {
    if (context_.revocations.is_revoked(controller)) continue;
    session.record_boot_doubt();
    // The flash may hold a loan whose doubt the previous boot did not commit.
    if (loans_.has_moved_since_stored_table(controller, get_assumed_pump(controller)))
      session.record_valve_doubt();
  }
}

void PumpTransport::handle_segment(NodeId origin, ByteView segment) {
  if (context_.is_either_revoked(origin)) return;
  if (const auto header = parse_up_header(segment)) {
    if (quarantine_.is_awaiting_first_contact() && sessions_.contains(origin) &&
        sessions_.at(origin).has_pending_handshake()) {
      const auto answer =
          sessions_.at(origin).open_handshake_answer(segment, context_.revocations.get_state());
      if (answer) quarantine_.handle_first_contact(origin, *answer);
    }
    if (quarantine_.needs_witness(origin)) handle_quarantined_segment(origin, segment);
    if (!quarantine_.blocks_payloads(origin)) handle_session_segment(origin, *header, segment);
  } else if (const auto hello = parse_session_hello(segment)) {
    handle_hello(origin, *hello);
  } else if (get_segment_type(segment) == SegmentType::kPacingRequest) {
    demand_.record_pacing_request();
  } else if (SummaryExchange::is_summary_segment(segment)) {
    summaries_.handle_segment(origin, segment);
  }
}

void PumpTransport::handle_state_change() {
  const RevocationState& state = context_.revocations.get_state();
  const AssignmentTableId table = state.assignments.get_table_in_force();
  const AssignmentTableId previous_table =
      recent_states_.empty() ? table : recent_states_.front().assignments.get_table_in_force();
  // A controller that returns from another pump has closed this pump's stream.
  if (table != previous_table) context_.start_stream();
  recent_states_.push_front(state);
  if (recent_states_.size() > kRecentStateCount) recent_states_.pop_back();
  writes_.discard_revoked_messages();
  commit_commands();
  loans_.update_loans();
  if (context_.revocations.may_have_missed_move(previous_table, kNoNode, kNoNode))
    loans_.record_possible_loan();
  fail_outdated_messages();
  for (auto& [controller, session] : sessions_) {
    session.get_sender().handle_state_change();
    const bool is_moved = is_moved_away(controller);
    const bool has_missed_table = context_.revocations.may_have_missed_move(
        previous_table, controller, get_assumed_pump(controller));
    if (is_moved || has_missed_table || context_.revocations.has_lost_orders())
      session.record_valve_doubt();
    // A borrower may have closed the valve since.
    if (has_missed_table) session.get_sender().withdraw_opens();
    // At the start, send_due_commands() judges an unheard controller, after set_listed_pumps().
    const bool is_deferred = recent_states_.size() == 1 && has_queued_command(controller) &&
                             get_provisioned_pump(controller) == kNoNode;
    // That also follows handle_restore(), after which a missing record proves nothing.
    const bool is_revoked = context_.is_either_revoked(controller);
    if ((is_moved || is_revoked) && (!is_deferred || (is_revoked && session.get_record())))
      session.handle_departure();
    audits_.restart_timeout(controller);
    schedule_sender(controller, context_.clock.get_time());
  }
  disk_losses_.check_controllers();
  valve_doubt_check_at_ = earlier_opens_end_at_;
}

void PumpTransport::clear_revoked_valve_doubts() {
  valve_doubt_check_at_ = kNever;
  for (auto& [controller, session] : sessions_) {
    if (context_.revocations.is_revoked(controller)) session.clear_boot_doubt();
  }
}

void PumpTransport::handle_restore() {
  for (auto& [controller, session] : sessions_) {
    session.handle_restore();
    audits_.restart_timeout(controller);
  }
  disk_losses_.handle_restore();
  fail_outdated_messages();
}

void PumpTransport::fail_outdated_messages() {
  for (auto& [controller, session] : sessions_) {
    if (!session.get_sender().has_restored_message() ||
        !loans_.has_moved_since_stored_table(controller, get_assumed_pump(controller)))
      continue;
    session.get_sender().fail_restored_messages();
    schedule_sender(controller, Instant{});
  }
}

void PumpTransport::run_timers() {
  if (query_retry_at_ <= context_.clock.get_time()) retry_valve_queries();
  if (valve_doubt_check_at_ <= context_.clock.get_time()) clear_revoked_valve_doubts();
  if (new_commands_.get_deadline() <= context_.clock.get_time()) commit_commands();
  if (writes_.get_deadline() <= context_.clock.get_time()) std::ignore = writes_.commit_writes();
  // Each attempt to commit moves the deadline.
  const Instant deadline = writes_.get_deadline();
  const bool has_attempted = std::exchange(last_commit_deadline_, deadline) != deadline;
  if (deadline == kNever || (has_attempted && writes_.has_failed())) queue_replies();
  quarantine_.run_timers();
  summaries_.run_timers();
  audits_.run_timers();
  send_due_commands();
  replies_.send_replies();
}

void PumpTransport::queue_replies() {
  std::erase_if(unanswered_, [this](NodeId controller) {
    PumpSession& session = sessions_.at(controller);
    if (!writes_.is_committed(controller)) {
      session.queue_hello_reply(replies_);
      return false;
    }
    try_store_access([&] { session.queue_replies(replies_); });  // The controller asks again.
    return true;
  });
}

void PumpTransport::retry_valve_queries() {
  std::erase_if(query_retry_ids_, [this](NodeId controller) {
    return !sessions_.at(controller).needs_valve_query_retry();
  });
  unanswered_.insert(query_retry_ids_.begin(), query_retry_ids_.end());
  query_retry_at_ =
      query_retry_ids_.empty() ? kNever : context_.clock.get_time() + kQueryRetryPollInterval;
}

Instant PumpTransport::get_deadline() const {
  Instant deadline = std::min({writes_.get_deadline(), new_commands_.get_deadline(),
                               quarantine_.get_deadline(), summaries_.get_deadline(),
                               audits_.get_deadline(), valve_doubt_check_at_, query_retry_at_});
  if (replies_.has_receipts()) {
    deadline = std::min(deadline, context_.clock.get_time() + kGroupCommitDelay);
  }
  if (!context_.network.has_segment_capacity()) return deadline;
  if (replies_.has_segments()) return Instant{};
  return schedule_.empty() ? deadline : std::min(deadline, schedule_.begin()->first);
}

tl::expected<MessageId, SendError> PumpTransport::stage_valve_command(NodeId destination,
                                                                      const ValveCommand& command,
                                                                      std::string_view request_id) {
  if (!command.is_valid()) return tl::unexpected(SendError::kInvalidValveCommand);
  const auto session = sessions_.find(destination);
  if (command.action == ValveAction::kOpen && session != sessions_.end() &&
      session->second.is_cloned()) {
    return tl::unexpected(SendError::kIdentityCloned);
  }
  ValveCommand tagged = command;
  if (!request_id.empty()) {
    // Neither an open's id nor one that another pump has used must stop a close.
    const Digest hash =
        command.action == ValveAction::kOpen
            ? context_.crypto.compute_hash(
                  {to_bytes("fieldmesh/1/request-tag"), to_bytes(request_id)})
            : context_.crypto.compute_hash({to_bytes("fieldmesh/1/close-tag"),
                                            encode_node_id(context_.identity.get_id()),
                                            to_bytes(request_id)});
    tagged.request_tag = RequestTag{Reader(hash).read_u64()};
  }
  return stage_command(destination, MessageKind::kValve, encode_valve_command(tagged), request_id);
}

tl::expected<void, SendError> PumpTransport::stage_valve_cancel(NodeId destination,
                                                                std::string_view request_id) {
  if (new_commands_.count_commands(destination) > 0 || new_commands_.has_cancel(destination))
    commit_commands();
  const auto session = sessions_.find(destination);
  CommandSender::CancelPlan plan;
  if (session != sessions_.end()) plan = session->second.get_sender().plan_cancel();
  if (plan.needs_close) {
    if (const auto id = stage_valve_command(destination, kCloseCommand); !id)
      return tl::unexpected(id.error());
  }
  new_commands_.add_cancel({destination, std::string(request_id)}, plan.cancelled_commands);
  return {};
}

MessageState PumpTransport::get_message_state(NodeId destination, MessageId id) const {
  const auto command = store_.find_command(destination, id);
  return command ? command->state : MessageState::kUnknown;
}

std::size_t PumpTransport::get_queued_count() const {
  std::size_t count = 0;
  for (const auto& [id, session] : sessions_) count += session.get_sender().get_queued_count();
  return count;
}

std::vector<ControllerStatus> PumpTransport::list_controllers() const {
  std::vector<ControllerStatus> controllers;
  for (const auto& [id, session] : sessions_) {
    const auto& record = session.get_record();
    if (!record) continue;
    ControllerStatus status{
        .id = id,
        .last_seen_at = record->last_seen_at,
        .epoch = record->epoch,
        .has_current_key = record->state_digest == context_.revocations.get_state().digest,
        .is_revoked = context_.revocations.is_revoked(id),
        .is_moved_away = is_moved_away(id),
        .queued_command_count = session.get_sender().get_queued_count()};
    if (record->battery_percent <= 100) status.battery_percent = record->battery_percent;
    controllers.push_back(status);
  }
  return controllers;
}

bool PumpTransport::send_ping(NodeId controller) {
  const auto session = sessions_.find(controller);
  if (session == sessions_.end() || context_.is_either_revoked(controller)) return false;
  const auto& record = session->second.get_record();
  return session->second.has_session() &&
         context_.network.send_segment(controller,
                                       context_.seal_control(record->keys, {.is_ping = true}),
                                       SegmentPriority::kNormal);
}

std::optional<PingResult> PumpTransport::find_ping_result(NodeId controller) const {
  const auto session = sessions_.find(controller);
  const PingResult* result =
      session == sessions_.end() ? nullptr : session->second.get_ping_result();
  return result ? std::optional(*result) : std::nullopt;
}

NodeId PumpTransport::get_provisioned_pump(NodeId controller) const {
  const auto session = sessions_.find(controller);
  if (session == sessions_.end()) return kNoNode;
  const auto& record = session->second.get_record();
  return record ? record->report.provisioned_pump_id : kNoNode;
}

NodeId PumpTransport::get_assumed_pump(NodeId controller) const {
  const NodeId reported_pump = get_provisioned_pump(controller);
  const auto entry = listed_pumps_.find(controller);
  if (reported_pump != kNoNode || entry == listed_pumps_.end()) return reported_pump;
  return entry->second == context_.identity.get_id() ? entry->second : kNoNode;
}

ValveState PumpTransport::get_valve_state(NodeId controller) const {
  if (is_moved_away(controller)) return {ValvePosition::kUnknown};
  const auto session = sessions_.find(controller);
  const bool is_in_doubt = session != sessions_.end() && session->second.is_valve_in_doubt();
  return infer_valve_state(store_, controller, context_.revocations.is_revoked(controller),
                           context_.wall_clock.get_wall_time(), is_in_doubt);
}

bool PumpTransport::is_moved_away(NodeId controller) const {
  if (context_.revocations.has_lost_orders()) return false;
  const NodeId own_id = context_.identity.get_id();
  const NodeId provisioned_pump = get_assumed_pump(controller);
  if (provisioned_pump == kNoNode &&
      (loans_.has_returned(controller, summaries_) || is_reported_elsewhere(controller))) {
    return true;
  }
  return context_.revocations.resolve_pump(
             controller, provisioned_pump == kNoNode ? own_id : provisioned_pump) != own_id;
}

bool PumpTransport::is_reported_elsewhere(NodeId controller) const {
  const auto session = sessions_.find(controller);
  if (session != sessions_.end() && session->second.get_record()) return false;
  const NodeId own_id = context_.identity.get_id();
  const auto leads_here = [&](NodeId pump_id) {
    return context_.revocations.resolve_pump(controller, pump_id) == own_id;
  };
  // A summary alone may be outdated by a new identity file, or come from a stolen pump.
  if (const auto listed = latest_listed_pumps_.find(controller);
      listed == latest_listed_pumps_.end() || leads_here(listed->second)) {
    return false;
  }
  return std::ranges::any_of(summaries_.list_reports(), [&](const PumpReport* report) {
    const auto entry = report->summary.controllers.find(controller);
    return report->pump_id != own_id && !leads_here(report->pump_id) &&
           report->summary.digest == context_.revocations.get_state().digest &&
           entry != report->summary.controllers.end() && !entry->second;
  });
}

PumpSession& PumpTransport::get_or_create_session(NodeId controller) {
  return sessions_.try_emplace(controller, context_, writes_, controller).first->second;
}

tl::expected<MessageId, SendError> PumpTransport::stage_command(NodeId destination,
                                                                MessageKind kind, ByteView payload,
                                                                std::string_view request_id) {
  if (const auto checked = context_.check_message(destination, payload); !checked) {
    return tl::unexpected(checked.error());
  }
  if (is_moved_away(destination)) return tl::unexpected(SendError::kInvalidDestination);
  // The limits below count only committed commands.
  if (is_near_limit(destination)) commit_commands();
  // A full queue still takes one close for each controller that may have an open valve.
  const auto session = sessions_.find(destination);
  const bool is_exempt =
      is_close_command(kind, payload) &&
      (session == sessions_.end() || !session->second.get_sender().ends_with_close());
  const bool has_reserve = session != sessions_.end() && session->second.get_record() &&
                           session->second.get_sender().get_queued_count() < kReservedCommandCount;
  if (!is_exempt && !has_reserve && get_queued_count() >= kMaxQueuedCommandCount) {
    return tl::unexpected(SendError::kOutboxFull);
  }
  CommandSender& sender = get_or_create_session(destination).get_sender();
  if (!is_exempt && sender.get_queued_count() >= kMaxQueuedCommandsPerController) {
    return tl::unexpected(SendError::kOutboxFull);
  }
  MessageId id = sender.get_next_id();
  id.sequence = id.sequence + new_commands_.count_commands(destination);
  const WallTime now = context_.wall_clock.get_wall_time();
  const Command command{.destination = destination,
                        .id = id,
                        .kind = kind,
                        .payload = Payload(payload),
                        .created_at = now,
                        .request_id = std::string(request_id),
                        .updated_at = now,
                        .accepted_at = context_.clock.get_time()};
  if (kind == MessageKind::kApplication) loans_.store_table_version();
  new_commands_.add_command(command);
  return id;
}

bool PumpTransport::has_queued_command(NodeId controller) const {
  const auto session = sessions_.find(controller);
  return session != sessions_.end() && session->second.get_sender().get_queued_count() > 0;
}

bool PumpTransport::is_refill_owed(NodeId controller) const {
  const auto& record = sessions_.at(controller).get_record();
  return record && record->losses.awaits_audit() && is_moved_away(controller) &&
         !context_.is_either_revoked(controller);
}

bool PumpTransport::is_near_limit(NodeId destination) const {
  const auto session = sessions_.find(destination);
  return new_commands_.size() > 0 &&
         (get_queued_count() + new_commands_.size() >= kMaxQueuedCommandCount ||
          (session != sessions_.end() && session->second.get_sender().get_queued_count() +
                                                 new_commands_.count_commands(destination) >=
                                             kMaxQueuedCommandsPerController));
}

bool PumpTransport::commit_commands() {
  const auto [commands, cancels, is_stored] = new_commands_.commit_commands();
  for (const CancelRequest& cancel : cancels) {
    const auto session = sessions_.find(cancel.destination);
    if (!is_stored || session == sessions_.end()) continue;
    session->second.get_sender().cancel_valve_commands();
    schedule_sender(cancel.destination, context_.clock.get_time());
  }
  for (const Command& command : commands) {
    if (!is_stored && !is_close_command(command.kind, command.payload)) continue;
    PumpSession& session = get_or_create_session(command.destination);
    // A restart of the pump is no handover: a loan since the last statement is a further doubt.
    const bool may_precede_handover =
        !session.get_record() || (session.is_valve_in_doubt() && !session.is_doubt_from_boot());
    session.get_sender().enqueue_command(command, may_precede_handover);
    schedule_sender(command.destination, context_.clock.get_time());
  }
  // A failed write may have reached the disk, or a backup of it, so its ids must not be used again.
  if (!is_stored) context_.start_stream();
  return is_stored;
}

tl::expected<MessageId, SendError> PumpTransport::commit_command(
    tl::expected<MessageId, SendError> staged_id) {
  if (staged_id && !commit_commands()) return tl::unexpected(SendError::kStorageFailure);
  return staged_id;
}

void PumpTransport::handle_hello(NodeId origin, const SessionHello& hello) {
  if (hello.certificate.id != origin || (replies_.is_full() && !has_queued_command(origin))) return;
  PumpSession& session = get_or_create_session(origin);
  session.handle_hello(hello);
  if (session.is_unused()) {
    sessions_.erase(origin);
    unanswered_.erase(origin);
  } else {
    unanswered_.insert(origin);
    if (writes_.has_failed()) session.queue_hello_reply(replies_);
  }
}

void PumpTransport::handle_session_segment(NodeId origin, const UpHeader& header,
                                           ByteView segment) {
  if (new_commands_.has_cancel(origin)) commit_commands();  // Its plan requires an unchanged queue.
  const auto session = sessions_.find(origin);
  const bool had_record = session != sessions_.end() && session->second.get_record();
  const NodeId known_pump_id = get_provisioned_pump(origin);
  bool is_state_known = false;
  for (const RevocationState& state : recent_states_) {
    if (state.digest[0] != header.state_hint) continue;
    is_state_known = true;
    if (session == sessions_.end()) continue;
    // Only an authenticated segment causes a read. If that fails, the rest of it counts as lost.
    bool is_opened = true;
    try_store_access([&] { is_opened = session->second.handle_segment(header, segment, state); });
    if (is_opened) {
      unanswered_.insert(origin);
      // After a restart, a missing record must prove that no open was transmitted.
      if (!had_record && has_queued_command(origin) && !writes_.commit_writes() &&
          !writes_.is_committed(origin)) {
        session->second.get_sender().withdraw_opens();
      }
      if (get_provisioned_pump(origin) != known_pump_id) apply_loans(origin, session->second);
      reconcile_commands(origin, session->second);
      disk_losses_.handle_contact(session->second);
      audits_.restart_timeout(origin);
      return schedule_sender(origin, context_.clock.get_time());
    }
  }
  // A state that the pump has never held is transient, and says nothing about the session.
  if (is_state_known)
    replies_.push_segment(origin, encode_reject(make_reject(segment)), has_queued_command(origin));
}

void PumpTransport::apply_loans(NodeId controller, PumpSession& session) {
  if (is_moved_away(controller)) {
    session.record_valve_doubt();
    session.handle_departure();
  } else if (const auto stream =
                 loans_.find_renewal_stream(controller, get_provisioned_pump(controller))) {
    session.get_sender().withdraw_opens(*stream);  // The lender may have closed the valve since.
  }
}

void PumpTransport::reconcile_commands(NodeId controller, PumpSession& session) {
  if (session.get_sender().take_stream_closure()) {
    commit_commands();
    context_.start_stream();
  }
  if (session.needs_valve_query_retry()) {
    query_retry_ids_.insert(controller);
    query_retry_at_ =
        std::min(query_retry_at_, context_.clock.get_time() + kQueryRetryPollInterval);
  }
  // A staged open would replace the close, which must not withdraw it.
  if (session.take_owed_close() && !new_commands_.has_valve_command(controller))
    std::ignore = stage_valve_command(controller, kCloseCommand);
}

void PumpTransport::handle_quarantined_segment(NodeId origin, ByteView segment) {
  const auto session = sessions_.find(origin);
  if (session == sessions_.end() || !session->second.has_pending_handshake()) {
    // A segment under a restored session may be a replay. The reject causes a handshake.
    replies_.push_segment(origin, encode_reject(make_reject(segment)));
  } else if (session->second.open_handshake_answer(segment, context_.revocations.get_state())) {
    quarantine_.add_witness(origin);
  }
}

std::set<NodeId> PumpTransport::list_controller_ids(bool includes_moved) const {
  std::set<NodeId> ids;
  for (const ControllerStatus& controller : list_controllers()) {
    if (includes_moved || !controller.is_moved_away) ids.insert(controller.id);
  }
  return ids;
}

ConfirmationTable PumpTransport::build_confirmation_table() const {
  ConfirmationTable table;
  for (const ControllerStatus& controller : list_controllers()) {
    if (controller.is_revoked) continue;
    // An audit is no confirmation here: the LoanTracker of its own pump would take it for a move.
    const bool is_confirmed = controller.has_current_key && !controller.is_moved_away;
    table.emplace_hint(table.end(), controller.id,
                       is_confirmed ? std::nullopt : std::optional(controller.last_seen_at));
  }
  return table;
}

void PumpTransport::send_due_commands() {
  const Instant now = context_.clock.get_time();
  while (!schedule_.empty() && schedule_.begin()->first <= now &&
         context_.network.has_segment_capacity()) {
    const NodeId controller = schedule_.begin()->second;
    PumpSession& session = sessions_.at(controller);
    if (new_commands_.has_cancel(controller)) {
      commit_commands();
    } else if (get_provisioned_pump(controller) == kNoNode &&
               (is_moved_away(controller) || context_.is_either_revoked(controller))) {
      session.handle_departure();
      schedule_sender(controller, kNever);
    } else if (!quarantine_.blocks_payloads(controller) &&
               context_.network.is_reachable(controller)) {
      if (session.has_session()) {
        session.get_sender().send_next_segment(*session.get_record());
        schedule_sender(controller, now);
      } else {
        std::ignore = context_.network.send_segment(
            controller, Bytes<1>{to_underlying(SegmentType::kSolicitation)},
            SegmentPriority::kExpedited);
        schedule_sender(controller, now + session.take_solicitation_interval());
      }
    } else {
      schedule_sender(controller, now + kReachabilityPollInterval);
    }
  }
}

void PumpTransport::schedule_sender(NodeId controller, Instant earliest) {
  if (const auto entry = schedule_entries_.extract(controller)) schedule_.erase(entry.mapped());
  const PumpSession& session = sessions_.at(controller);
  const Instant deadline = std::max(session.get_sender().get_deadline(), earliest);
  if (deadline != kNever) {
    schedule_entries_[controller] = schedule_.emplace(deadline, controller);
  }
}

}  // namespace fieldmesh
