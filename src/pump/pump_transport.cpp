#include "pump/pump_transport.h"

#include <algorithm>
#include <tuple>

namespace fieldmesh {
namespace {

/// A smaller change of the wall offset is not worth a write for each open valve.
constexpr Duration kMinValveClockStep = 1s;

}  // namespace

PumpTransport::PumpTransport(const TransportContext& context, PumpStore& store,
                             WallClock& wall_clock)
    : demand_(context.clock, context.network),
      context_(context, wall_clock, demand_),
      store_(store),
      writes_(context_, store, wall_clock),
      replies_(context_) {
  context_.steady_clock_begin = store.find_steady_clock_begin();
  for (const ControllerRow& row : store.load_controllers()) {
    const ControllerRecord record = parse_controller_row(row);
    get_or_create_session(row.id).restore_record(record);
    context_.stream = std::max(context_.stream, record.command_position.stream);
  }
  commands_.restore_commands(store);
  handle_state_change();
  // No boot can tell whether its file system was rolled back to an image.
  for (auto& [controller, session] : sessions_) {
    if (context_.revocations.is_revoked(controller)) continue;
    session.record_boot_doubt();
    // The flash may hold a temporary assignment whose doubt the previous boot did not commit.
    if (assignments_.has_moved_since_stored_table(controller, get_assumed_pump(controller)))
      session.record_valve_doubt();
  }
}

void PumpTransport::handle_segment(NodeId origin, ByteView segment) {
  context_.record_activity();
  follow_wall_clock();
  if (context_.is_either_revoked(origin)) return;
  if (const auto header = parse_up_header(segment)) {
    if (!quarantine_.is_active() || screen_segment(origin, *header, segment))
      handle_session_segment(origin, *header, segment);
  } else if (const auto hello = parse_session_hello(segment)) {
    handle_hello(origin, *hello);
  } else if (get_segment_type(segment) == SegmentType::kPacingRequest) {
    demand_.record_pacing_request();
  } else if (get_segment_type(segment) == SegmentType::kStateConfirmations) {
    handle_confirmation_batch(context_, sessions_, segment);
  } else if (get_segment_type(segment) == SegmentType::kCloseQuery ||
             get_segment_type(segment) == SegmentType::kCloseAnswer) {
    commands_.get_inquirer().handle_segment(segment);
  } else if (is_summary_segment(segment)) {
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
  for (const auto& [controller, ids] : writes_.discard_revoked_messages())
    sessions_.at(controller).discard_messages(ids);
  commit_commands();
  summaries_.handle_state_change();
  assignments_.update_assignments();
  if (context_.revocations.may_have_missed_move(previous_table, kNoNode, kNoNode))
    assignments_.record_possible_assignment();
  fail_outdated_messages();
  for (auto& [controller, session] : sessions_) {
    session.get_sender().handle_state_change();
    session.get_valve().handle_state_change();
    if (table != previous_table) session.get_valve().get_movements().record_table_change();
    const bool is_moved = is_moved_away(controller);
    session.update_ranges(/*is_owner=*/!is_moved);
    const bool has_missed_table = context_.revocations.may_have_missed_move(
        previous_table, controller, get_assumed_pump(controller));
    // Before a controller's first report, the pump cannot tell where a new table sends it.
    const bool may_be_moved = table != previous_table && get_assumed_pump(controller) == kNoNode;
    const bool was_standby = session.get_record() && session.get_record()->has_standby_role;
    if (is_moved || was_standby || may_be_moved || has_missed_table ||
        context_.revocations.has_lost_orders())
      session.record_valve_doubt();
    if (is_moved || was_standby || may_be_moved || has_missed_table)
      settings_.record_doubt(controller);
    // A temporary pump may have closed the valve since.
    if (has_missed_table) session.get_valve().get_sender().withdraw_opens();
    // At the start, send_due_commands() judges an unheard controller, after set_listed_pumps().
    const bool is_deferred = recent_states_.size() == 1 && has_queued_command(controller) &&
                             get_provisioned_pump(controller) == kNoNode;
    // That also follows handle_restore(), after which a missing record proves nothing.
    const bool is_revoked = context_.is_either_revoked(controller);
    const bool has_left = is_moved && !session.keeps_commands_as_standby();
    if ((has_left || is_revoked) && (!is_deferred || (is_revoked && session.get_record())))
      session.handle_departure();
    inventories_.restart_timeout(controller, session.is_on_standby());
    commands_.schedule_session(controller);
  }
  valve_doubt_check_at_ = earlier_opens_end_at_;
}

void PumpTransport::clear_revoked_valve_doubts() {
  valve_doubt_check_at_ = kNever;
  for (auto& [controller, session] : sessions_) {
    if (context_.revocations.is_revoked(controller)) session.get_valve().clear_boot_doubt();
  }
}

void PumpTransport::handle_restore() {
  for (auto& [controller, session] : sessions_) session.handle_restore();
  fail_outdated_messages();
}

void PumpTransport::fail_outdated_messages() {
  for (auto& [controller, session] : sessions_) {
    if (!session.get_sender().has_restored_message() ||
        !assignments_.has_moved_since_stored_table(controller, get_assumed_pump(controller)))
      continue;
    session.get_sender().fail_restored_messages();
    commands_.schedule_session(controller);
  }
}

void PumpTransport::run_timers() {
  context_.record_activity();
  follow_wall_clock();
  if (valve_doubt_check_at_ <= context_.clock.get_time()) clear_revoked_valve_doubts();
  if (commands_.get_commit_deadline() <= context_.clock.get_time()) commit_commands();
  if (writes_.get_deadline() <= context_.clock.get_time()) std::ignore = writes_.commit_writes();
  // Each attempt to commit moves the deadline.
  const Instant deadline = writes_.get_deadline();
  const bool has_attempted = std::exchange(last_commit_deadline_, deadline) != deadline;
  if (deadline == kNever || (has_attempted && writes_.has_failed())) queue_replies();
  quarantine_.run_timers();
  release_held_segments();
  summaries_.run_timers();
  inventories_.run_timers();
  commands_.get_inquirer().run_timers();
  commands_.send_due_commands();
  replies_.send_replies();
  settings_.run_timers();
}

WallTime::duration PumpTransport::measure_clock_step() const {
  const Duration step = context_.read_wall_offset() - wall_offset_;
  return std::chrono::abs(step) < kMinValveClockStep ? WallTime::duration{}
                                                     : std::chrono::ceil<WallTime::duration>(step);
}

void PumpTransport::follow_wall_clock() {
  const WallTime::duration step = measure_clock_step();
  if (step == WallTime::duration{}) return;
  wall_offset_ += step;
  for (auto& [controller, session] : sessions_) session.get_valve().shift_close_time(step);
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

Instant PumpTransport::get_deadline() const {
  Instant deadline =
      std::min({writes_.get_deadline(), commands_.get_commit_deadline(), quarantine_.get_deadline(),
                summaries_.get_deadline(), inventories_.get_deadline(), settings_.get_deadline(),
                commands_.get_inquirer().get_deadline(), valve_doubt_check_at_});
  if (replies_.has_receipts()) {
    deadline = std::min(deadline, context_.clock.get_time() + kGroupCommitDelay);
  }
  if (!context_.network.has_segment_capacity()) return deadline;
  if (replies_.has_segments()) return Instant{};
  return std::min(deadline, commands_.get_send_deadline());
}

MessageState PumpTransport::get_message_state(NodeId destination, MessageId id) const {
  const auto command = store_.find_command(destination, id);
  return command ? command->state : MessageState::kUnknown;
}

bool PumpTransport::has_heard_controller(NodeId controller) const {
  const auto session = sessions_.find(controller);
  return session != sessions_.end() && session->second.get_record();
}

std::vector<ControllerStatus> PumpTransport::list_controllers() const {
  std::vector<ControllerStatus> controllers;
  const HostClocks now = context_.read_clocks();
  for (const auto& [id, session] : sessions_) {
    const auto& record = session.get_record();
    if (!record) continue;
    const WallTime last_seen_at = record->get_last_seen_at(now);
    ControllerStatus status{
        .id = id,
        .last_seen_at = last_seen_at,
        .clock_step = last_seen_at - record->last_seen_at,
        .epoch = record->epoch,
        .has_current_key = record->state_digest == context_.revocations.get_state().digest,
        .is_revoked = context_.revocations.is_revoked(id),
        .is_moved_away = is_moved_away(id),
        .is_on_standby = session.is_on_standby() && is_moved_away(id) &&
                         !context_.revocations.is_revoked(context_.identity.get_id()),
        .queued_command_count = session.get_queued_count()};
    status.firmware = record->report.firmware;
    if (record->battery_percent <= 100) status.battery_percent = record->battery_percent;
    controllers.push_back(status);
  }
  return controllers;
}

std::vector<NodeId> PumpTransport::list_unheard_ids() {
  const AssignmentTableId table = context_.revocations.get_state().assignments.get_table_in_force();
  if (std::exchange(listed_ids_table_, table) != table) {
    listed_ids_.clear();
    latest_listed_pumps_.visit_entries(kNoNode, [this](NodeId id, NodeId pump_id) {
      if (context_.revocations.resolve_pump(id, pump_id) == context_.identity.get_id())
        listed_ids_.push_back(id);
      return true;
    });
  }
  std::vector<NodeId> ids = listed_ids_;
  std::erase_if(ids, [this](NodeId id) {
    return has_heard_controller(id) || context_.revocations.is_revoked(id);
  });
  return ids;
}

bool PumpTransport::send_ping(NodeId controller) {
  const auto session = sessions_.find(controller);
  return session != sessions_.end() && session->second.has_session() && session->second.send_ping();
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
  if (reported_pump != kNoNode) return reported_pump;
  const NodeId own_id = context_.identity.get_id();
  return listed_pumps_.find_pump(controller) == own_id ? own_id : kNoNode;
}

ValveState PumpTransport::get_valve_state(NodeId controller) const {
  const auto session = sessions_.find(controller);
  const ControllerRecord* record =
      has_heard_controller(controller) ? &*session->second.get_record() : nullptr;
  if (is_moved_away(controller) && !(record && record->has_standby_role))
    return {ValvePosition::kUnknown};
  // The record is dated by the clock from before a step that no timer has followed yet.
  const WallTime::duration step = measure_clock_step();
  ValveState state =
      infer_valve_state(store_, controller, context_.revocations.is_revoked(controller),
                        context_.read_clocks(), record);
  if (state.closes_at) *state.closes_at += step;
  return state;
}

bool PumpTransport::is_moved_away(NodeId controller) const {
  if (context_.revocations.has_lost_orders()) return false;
  const NodeId own_id = context_.identity.get_id();
  const NodeId provisioned_pump = get_assumed_pump(controller);
  if (provisioned_pump == kNoNode &&
      (assignments_.has_returned(controller, summaries_) || is_reported_elsewhere(controller))) {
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
  if (const auto listed = latest_listed_pumps_.find_pump(controller);
      !listed || leads_here(*listed)) {
    return false;
  }
  return std::ranges::any_of(summaries_.list_reports(), [&](const PumpReport* report) {
    return report->pump_id != own_id && !leads_here(report->pump_id) &&
           report->has_own_confirmation(controller, context_.revocations.get_state().digest);
  });
}

PumpSession& PumpTransport::get_or_create_session(NodeId controller) {
  return sessions_.try_emplace(controller, context_, writes_, controller).first->second;
}

CommandPolicy PumpTransport::make_command_policy() {
  return {.is_moved_away = [this](NodeId id) { return is_moved_away(id); },
          .has_departed = [this](NodeId id) { return has_departed(id); },
          .get_access =
              [this](NodeId /*id*/) {
                return quarantine_.is_active() ? CommandAccess::kCloses : CommandAccess::kAll;
              },
          .prepare_message = [this] { assignments_.store_table_version(); }};
}

bool PumpTransport::has_departed(NodeId controller) const {
  if (get_provisioned_pump(controller) == kNoNode)
    return is_moved_away(controller) || context_.is_either_revoked(controller);
  return has_queued_command(controller) && !sessions_.at(controller).keeps_commands_as_standby() &&
         is_moved_away(controller);
}

bool PumpTransport::has_queued_command(NodeId controller) const {
  const auto session = sessions_.find(controller);
  return session != sessions_.end() && session->second.get_queued_count() > 0;
}

bool PumpTransport::was_ever_moved(NodeId controller) const {
  const NodeId pump_id = get_assumed_pump(controller);
  return pump_id != context_.identity.get_id() ||
         context_.revocations.may_have_missed_move({}, controller, pump_id);
}

const SessionKeys* PumpTransport::find_settings_keys(NodeId controller) const {
  const auto session = sessions_.find(controller);
  if (session == sessions_.end() || !session->second.has_session() || quarantine_.is_active() ||
      context_.is_either_revoked(controller) || is_moved_away(controller)) {
    return nullptr;
  }
  return &session->second.get_record().value().keys;
}

bool PumpTransport::is_inventory_owed(NodeId controller) const {
  return sessions_.at(controller).has_awaited_range() && is_moved_away(controller) &&
         !context_.is_either_revoked(controller);
}

tl::expected<MessageId, SendError> PumpTransport::commit_command(
    tl::expected<MessageId, SendError> staged_id) {
  if (staged_id && !commit_commands()) return tl::unexpected(SendError::kStorageFailure);
  return staged_id;
}

void PumpTransport::handle_hello(NodeId origin, const SessionHello& hello) {
  if (hello.certificate.id != origin || (replies_.is_full() && !has_queued_command(origin))) return;
  PumpSession& session = get_or_create_session(origin);
  session.handle_hello(hello, responder_);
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
  commands_.prepare_contact(origin);
  const auto session = sessions_.find(origin);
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
      if (get_provisioned_pump(origin) != known_pump_id) apply_assignments(origin, session->second);
      inventories_.restart_timeout(origin, session->second.is_on_standby());
      settings_.handle_contact(origin, session->second.take_settings_news());
      return commands_.handle_contact(session->second);
    }
  }
  // A state that the pump has never held is transient, and says nothing about the session.
  if (is_state_known)
    replies_.push_segment(origin, encode_reject(make_reject(segment)), has_queued_command(origin));
}

void PumpTransport::apply_assignments(NodeId controller, PumpSession& session) {
  if (is_moved_away(controller)) {
    if (!session.is_on_standby()) session.record_valve_doubt();
    if (!session.keeps_commands_as_standby()) session.handle_departure();
  } else if (const auto stream = assignments_.find_reassignment_stream(
                 controller, get_provisioned_pump(controller))) {
    // The home pump may have closed the valve since.
    session.get_valve().get_sender().withdraw_opens(*stream);
  }
}

bool PumpTransport::screen_segment(NodeId origin, const UpHeader& header, ByteView segment) {
  const auto entry = sessions_.find(origin);
  PumpSession* const session = entry == sessions_.end() ? nullptr : &entry->second;
  const bool has_handshake = session != nullptr && session->has_pending_handshake();
  if (const auto answer =
          has_handshake ? session->open_handshake_answer(segment, context_.revocations.get_state())
                        : std::nullopt) {
    const std::optional<UpControl> control =
        header.type == SegmentType::kUpControl ? parse_up_control(*answer) : std::nullopt;
    if (!session->get_record() && control && control->page && control->page->has_earlier_session)
      quarantine_.handle_lost_disk(origin);
    quarantine_.add_witness(origin);
  }
  if (!quarantine_.is_active()) {
    release_held_segments();
    return true;
  }
  summaries_.get_contacts().record_discarded_segment(origin);
  // A segment under a stored session may be a replay. The reject causes a handshake.
  const bool is_challenged =
      !has_handshake && quarantine_.try_reserve_challenge(
                            origin, session == nullptr ? 0s : session->estimate_round_trip());
  if (is_challenged) replies_.push_segment(origin, encode_reject(make_reject(segment)));
  if (header.type == SegmentType::kPingReply) return true;
  // A close needs the controller's session and its valve's version.
  if (!header.is_message() && session != nullptr &&
      session->get_valve().get_sender().has_queued_close()) {
    return true;
  }
  if (!is_challenged) quarantine_.hold_segment(origin, segment);
  return false;
}

void PumpTransport::release_held_segments() {
  for (const auto& [origin, segment, received_at] : quarantine_.take_held_segments()) {
    if (!context_.is_either_revoked(origin))
      handle_session_segment(origin, parse_up_header(segment).value(), segment);
  }
}

std::set<NodeId> PumpTransport::list_controller_ids(bool includes_moved) const {
  std::set<NodeId> ids;
  for (const ControllerStatus& controller : list_controllers()) {
    if (includes_moved || !controller.is_moved_away) ids.insert(controller.id);
  }
  return ids;
}

}  // namespace fieldmesh
