#include "pump/command_dispatcher.h"

#include <algorithm>
#include <tuple>

#include "pump/request_id.h"

namespace fieldmesh {
namespace {

/// Each controller that the pump has heard can queue this many commands of each kind, even if those
/// for dead controllers have reached kMaxQueuedCommandCount.
constexpr std::size_t kReservedCommandCount = 8;

bool is_close_command(const Command& command) {
  return command.kind == MessageKind::kValve &&
         make_valve_status(command).command.action == ValveAction::kClose;
}

bool has_standby_role(const PumpSession& session) {
  return session.get_record() && session.get_record()->has_standby_role;
}

}  // namespace

void CommandDispatcher::restore_commands(const PumpStore& store) {
  for (auto& [controller, session] : sessions_) {
    // Up to version 0.3.0, a valve command could leave the queue before it had an outcome.
    try_store_access([&, &valve = session.get_valve(), id = controller] {
      for (const Command& command : store.list_unreported_commands(id)) {
        if (command.state != MessageState::kQueued)
          valve.get_sender().restore_command(command, /*has_heard_controller=*/true);
      }
    });
  }
  for (const Command& command : store.load_queued_commands()) {
    PumpSession& session = get_or_create_session(command.destination);
    if (command.kind == MessageKind::kValve) {
      session.get_valve().get_sender().restore_command(command, session.get_record().has_value());
    } else {
      session.get_sender().restore_command(command);
    }
    context_.stream = std::max(context_.stream, command.id.stream);
  }
  context_.start_stream();
  context_.boot_stream = context_.stream;
}

tl::expected<MessageId, SendError> CommandDispatcher::stage_message(NodeId destination,
                                                                    ByteView payload,
                                                                    std::string_view request_id) {
  if (const auto checked = check_destination(destination, payload, /*is_close=*/false); !checked)
    return tl::unexpected(checked.error());
  if (is_queue_full(destination, MessageKind::kApplication))
    return tl::unexpected(SendError::kOutboxFull);
  MessageId id = get_or_create_session(destination).get_sender().get_next_id();
  id.sequence = id.sequence + staged_.count_commands(destination, MessageKind::kApplication);
  policy_.prepare_message();
  stage_command({destination, id, MessageKind::kApplication, Payload(payload)}, request_id);
  return id;
}

tl::expected<MessageId, SendError> CommandDispatcher::stage_valve_command(
    NodeId destination, ValveCommand command, std::string_view request_id, OpenOrigin origin) {
  if (!command.is_valid()) return tl::unexpected(SendError::kInvalidValveCommand);
  const bool is_open = command.action == ValveAction::kOpen;
  if (const auto checked = check_destination(destination, {}, !is_open); !checked)
    return tl::unexpected(checked.error());
  if (const PumpSession* session = find_session(destination);
      is_open && session && session->is_cloned()) {
    return tl::unexpected(SendError::kIdentityCloned);
  }
  if (!resolve_condition(destination, command, origin))
    return tl::unexpected(SendError::kVersionConflict);
  command.request_tag = make_request_tag(command.action, request_id);
  if (is_queue_full(destination, MessageKind::kValve)) {
    // A full queue still takes one close that is certain to run, so that close has no tag.
    const PumpSession* session = find_session(destination);
    if (is_open || command.if_version ||
        (session && session->get_valve().get_sender().ends_with_certain_close())) {
      return tl::unexpected(SendError::kOutboxFull);
    }
    command.request_tag = {};
  }
  command.min_version = command.if_version;
  const ValveVersion version = get_or_create_session(destination).get_valve().get_version();
  if (!command.if_version && version != ValveVersion{}) command.min_version = version;
  // A failed commit may have reached the disk, so no id is used twice.
  SequenceNumber& sequence = destinations_[destination].next_valve_sequence;
  const MessageId id{context_.get_valve_stream(), std::exchange(sequence, sequence + 1)};
  if (const auto since = origin.no_other_pump_since; since && !origin.run_start) {
    // The bound prevents an overflow.
    const auto age = std::clamp<WallTime::duration>(context_.wall_clock.get_wall_time() - *since,
                                                    {}, std::chrono::years{100});
    origin.run_start = context_.clock.get_time() - age;
  }
  context_.has_run_open |= origin.run_start.has_value();
  stage_command({.destination = destination,
                 .id = id,
                 .kind = MessageKind::kValve,
                 .payload = encode_valve_command(command),
                 .requester = std::move(origin.requester),
                 .wait_time = origin.wait_time,
                 .no_other_pump_since = origin.no_other_pump_since,
                 .run_start = origin.run_start,
                 .is_automatic = origin.is_automatic},
                request_id);
  return id;
}

bool CommandDispatcher::resolve_condition(NodeId destination, ValveCommand& command,
                                          OpenOrigin& origin) {
  const auto& token = origin.token;
  if (token && token->boot_stream == context_.boot_stream) {
    commit_valve_requests(destination);
    // The barrier then covers the controller's boot and the other pumps.
    origin.wait_time = std::max(origin.wait_time, context_.clock.get_time() - token->read_at);
    const auto entry = destinations_.find(destination);
    return entry == destinations_.end() ||
           entry->second.valve_command_count <= token->command_count;
  }
  if (token) command.if_version = token->version;
  if (!command.if_version) return !token;
  const PumpSession* session = find_session(destination);
  const ValveVersion version = session ? session->get_valve().get_version() : ValveVersion{};
  // The client may know a later version than this pump, which only the controller can confirm.
  return version.boot != command.if_version->boot ||
         version.counter < command.if_version->counter ||
         is_version_match(command.action, *command.if_version, version);
}

RequestTag CommandDispatcher::make_request_tag(ValveAction action,
                                               std::string_view request_id) const {
  if (request_id.empty()) return {};
  // An open's id must not stop a close.
  const Digest hash =
      action == ValveAction::kOpen
          ? context_.crypto.compute_hash(
                {to_bytes("fieldmesh/1/request-tag"), to_bytes(request_id)})
          : context_.crypto.compute_hash(
                {to_bytes("fieldmesh/1/close-tag"),
                 encode_node_id(get_request_scope(request_id, context_.identity.get_id())),
                 to_bytes(request_id)});
  return RequestTag{Reader(hash).read_u64()};
}

tl::expected<void, SendError> CommandDispatcher::stage_valve_cancel(NodeId destination,
                                                                    std::string_view request_id,
                                                                    std::optional<MessageId> id,
                                                                    std::string_view requester) {
  commit_valve_requests(destination);
  const PumpSession* session = find_session(destination);
  const auto plan =
      session ? session->get_valve().get_sender().plan_cancel(id, has_standby_role(*session))
              : ValveSender::CancelPlan{};
  if (plan.needs_close) {
    if (const auto close_id = stage_valve_command(destination, kCloseCommand, {},
                                                  {.requester = std::string(requester)});
        !close_id)
      return tl::unexpected(close_id.error());
  }
  staged_.add_cancel({{destination, std::string(request_id), !id || plan.covers_run_open}, id},
                     plan.cancelled_commands);
  return {};
}

void CommandDispatcher::commit_valve_requests(NodeId destination) {
  if (staged_.count_commands(destination, MessageKind::kValve) > 0 ||
      staged_.has_cancel(destination))
    commit_commands();
}

ValveToken CommandDispatcher::make_valve_token() const {
  return {.boot_stream = context_.boot_stream,
          .command_count = valve_command_count_,
          .read_at = context_.clock.get_time()};
}

tl::expected<void, SendError> CommandDispatcher::check_destination(NodeId destination,
                                                                   ByteView payload,
                                                                   bool is_close) const {
  if (const auto checked = context_.check_message(destination, payload); !checked) return checked;
  if (!policy_.is_moved_away(destination)) return {};
  const PumpSession* session = find_session(destination);
  if (!session || !session->is_on_standby()) return tl::unexpected(SendError::kInvalidDestination);
  if (!is_close) return tl::unexpected(SendError::kStandbyOnly);
  return {};
}

bool CommandDispatcher::is_queue_full(NodeId destination, MessageKind kind) {
  const auto is_full = [&] {
    const PumpSession* session = find_session(destination);
    std::size_t count = staged_.count_commands(destination, kind);
    if (session) {
      count += kind == MessageKind::kValve ? session->get_valve().get_sender().get_queued_count()
                                           : session->get_sender().get_queued_count();
    }
    const bool has_reserve = session && session->get_record() && count < kReservedCommandCount;
    return count >= kMaxQueuedCommandsPerController ||
           (!has_reserve && queued_count_ + staged_.size() >= kMaxQueuedCommandCount);
  };
  if (!is_full()) return false;
  if (staged_.count_commands(destination, kind) > 0) commit_commands();
  return is_full();
}

void CommandDispatcher::stage_command(Command command, std::string_view request_id) {
  command.request_id = request_id;
  command.created_at = command.updated_at = context_.wall_clock.get_wall_time();
  command.accepted_at = context_.clock.get_time();
  staged_.add_command(command);
}

bool CommandDispatcher::commit_commands() {
  const auto [commands, cancels, is_stored] = staged_.commit_commands();
  for (const StagedCancel& cancel : cancels) {
    if (!is_stored) break;
    const NodeId destination = cancel.request.destination;
    // It also withdraws each open that is still on its way to the pump with an earlier token.
    if (!cancel.command_id) destinations_[destination].valve_command_count = ++valve_command_count_;
    PumpSession* session = find_session(destination);
    if (!session) continue;
    session->get_valve().get_sender().cancel_commands(cancel.command_id,
                                                      has_standby_role(*session));
    schedule_session(destination);
  }
  bool has_failed_message = false;
  for (const Command& command : commands) {
    has_failed_message |= !is_stored && command.kind != MessageKind::kValve;
    if (!is_stored && !is_close_command(command)) continue;
    PumpSession& session = get_or_create_session(command.destination);
    if (command.kind == MessageKind::kValve) {
      session.get_valve().get_sender().enqueue_command(command);
      destinations_[command.destination].valve_command_count = ++valve_command_count_;
    } else {
      session.get_sender().enqueue_command(command);
    }
    schedule_session(command.destination);
  }
  // A failed write may have reached the disk, or a backup of it, so its ids must not be used again.
  if (has_failed_message) context_.start_stream();
  return is_stored;
}

void CommandDispatcher::prepare_contact(NodeId controller) {
  if (staged_.has_cancel(controller)) commit_commands();  // Its plan requires an unchanged queue.
}

void CommandDispatcher::handle_contact(PumpSession& session) {
  const NodeId controller = session.get_controller_id();
  session.get_valve().handle_contact();
  if (const auto ids = session.get_valve().get_movements().take_inquiry(); !ids.empty())
    inquirer_.start_inquiry(controller, ids);
  if (writes_.has_found_loss() && !std::exchange(has_handled_loss_, true)) {
    commit_commands();  // The plan of a staged cancel requires an unchanged queue.
    for (auto& [id, other] : sessions_) {
      other.get_valve().get_sender().record_foreign_movement(Instant{},
                                                             ValveOutcome::kPrecedesOtherPump);
      schedule_session(id);
    }
  }
  if (session.get_sender().take_stream_closure()) {
    commit_commands();
    context_.start_stream();
  }
  // A staged open would replace the close, which must not withdraw it.
  if (session.get_valve().take_owed_close() &&
      staged_.count_commands(controller, MessageKind::kValve) == 0) {
    std::ignore = stage_valve_command(controller, kCloseCommand, {}, {.is_automatic = true});
  }
  schedule_session(controller);
}

StandbyInquirer::Callbacks CommandDispatcher::make_inquirer_callbacks() {
  return {.get_close_time =
              [this](NodeId controller) {
                const PumpSession* session = find_session(controller);
                return session ? session->get_valve().get_sender().get_close_time() : Instant{};
              },
          .handle_answer =
              [this](NodeId controller, NodeId standby_id, Instant close_time) {
                prepare_contact(controller);
                sessions_.at(controller).get_valve().handle_standby_answer(standby_id, close_time);
                schedule_session(controller);
              }};
}

void CommandDispatcher::schedule_session(NodeId controller, Instant earliest) {
  const PumpSession& session = sessions_.at(controller);
  const ValveSession& valve = session.get_valve();
  Destination& destination = destinations_[controller];
  queued_count_ -= std::exchange(destination.queued_count, session.get_queued_count());
  queued_count_ += destination.queued_count;
  if (const auto entry = std::exchange(destination.schedule_entry, std::nullopt))
    schedule_.erase(*entry);
  const Instant send_at = std::min({session.get_sender().get_deadline(),
                                    valve.get_request_deadline(), valve.get_query_deadline()});
  // Sessions that are due at once are served in turn.
  const Instant deadline =
      std::max(std::min(std::max(send_at, earliest), valve.get_sender().get_expiry_time()),
               context_.clock.get_time());
  if (deadline != kNever) destination.schedule_entry = schedule_.emplace(deadline, controller);
}

void CommandDispatcher::send_due_commands() {
  while (get_send_deadline() <= context_.clock.get_time() &&
         context_.network.has_segment_capacity()) {
    const NodeId controller = schedule_.begin()->second;
    prepare_contact(controller);
    PumpSession& session = sessions_.at(controller);
    if (policy_.has_departed(controller)) session.handle_departure();
    session.get_valve().get_sender().withdraw_expired_opens();
    schedule_session(controller, send_next_segment(session));
  }
}

Instant CommandDispatcher::send_next_segment(PumpSession& session) {
  const NodeId controller = session.get_controller_id();
  const Instant now = context_.clock.get_time();
  const Instant poll_at = now + kReachabilityPollInterval;
  const CommandAccess access = policy_.get_access(controller);
  if (!context_.network.is_reachable(controller)) return poll_at;
  ValveSession& valve = session.get_valve();
  const bool has_all_access = access == CommandAccess::kAll;
  const bool is_request_due =
      valve.get_request_deadline() <= now && (has_all_access || !valve.get_sender().is_open_next());
  const bool is_message_due = has_all_access && session.get_sender().get_deadline() <= now;
  const bool is_standby_close_due = is_request_due && session.can_send_standby_close();
  if ((is_request_due || is_message_due) && !session.has_session() && !is_standby_close_due) {
    const bool is_standby =
        policy_.is_moved_away(controller) && session.keeps_commands_as_standby();
    const SegmentType type = is_standby ? SegmentType::kDownValve : SegmentType::kSolicitation;
    std::ignore = context_.network.send_segment(controller, Bytes<1>{to_underlying(type)},
                                                SegmentPriority::kExpedited);
    // A pump without a record may be a standby that has lost it. The page that this causes ends
    // the close. It also fails the other commands, which may be waiting for a new identity file, so
    // it is deferred until each open has expired. A message never expires.
    if (!session.get_record() && valve.get_sender().has_queued_close() &&
        !valve.get_sender().has_queued_open()) {
      std::ignore = context_.network.send_segment(controller,
                                                  Bytes<1>{to_underlying(SegmentType::kDownValve)},
                                                  SegmentPriority::kExpedited);
    }
    return now + session.take_solicitation_interval();
  }
  if (is_request_due) {
    valve.send_request();
  } else if (is_message_due) {
    session.get_sender().send_next_segment(*session.get_record());
  } else if (valve.get_query_deadline() <= now && session.accepts_valve_query()) {
    valve.send_query(valve_queries_);
  } else {
    return poll_at;
  }
  return now;
}

PumpSession& CommandDispatcher::get_or_create_session(NodeId controller) {
  return sessions_.try_emplace(controller, context_, writes_, controller).first->second;
}

PumpSession* CommandDispatcher::find_session(NodeId controller) const {
  const auto entry = sessions_.find(controller);
  return entry == sessions_.end() ? nullptr : &entry->second;
}

}  // namespace fieldmesh
