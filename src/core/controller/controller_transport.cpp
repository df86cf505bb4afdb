#include "core/controller/controller_transport.h"

#include <algorithm>
#include <utility>

#include "core/epoch/standbys.h"

namespace fieldmesh {

ControllerTransport::ControllerTransport(const TransportContext& context, Flash& flash,
                                         const HighWaterMark& mark, TagArchive* tag_archive)
    : context_(context),
      store_(flash, mark, tag_archive),
      session_(context_),
      outbox_(context_, store_),
      valve_(context_, store_, outbox_),
      receiver_(context_, store_, valve_),
      reporter_(context_, store_, outbox_.get_boot_id()),
      sender_(context_, session_, outbox_, receiver_, reporter_, settings_),
      unreachable_since_(context.clock.get_time() - kMinOutage),
      epoch_(context.revocations.get_state().epoch) {
  store_.record_boot();
  context_.pump_id = outbox_.get_recorded_pump();
  record_revoked_pumps();
  apply_assignment();
  apply_revocations();
}

bool ControllerTransport::is_segment_early(ByteView segment) const {
  const auto header = parse_down_header(segment);
  return session_.is_open() && header && receiver_.is_segment_early(*header);
}

void ControllerTransport::handle_segment(NodeId origin, ByteView segment) {
  if (origin != context_.pump_id) return handle_secondary_segment(origin, segment);
  if (is_revoked_) return;
  const SegmentType type = get_segment_type(segment);
  if (type == SegmentType::kHelloReply) return handle_reply(segment);
  if (type == SegmentType::kReject) return session_.handle_reject(segment);
  if (type == SegmentType::kSolicitation) return handle_solicitation();
  const auto header = parse_down_header(segment);
  if (!header) return;
  // Without a session, this is a command under the session of an earlier boot.
  if (!session_.is_open()) return session_.expedite_segments();
  handle_session_segment(*header, segment);
}

void ControllerTransport::handle_secondary_segment(NodeId origin, ByteView segment) {
  const ValveVersion version = valve_.get_version();
  former_pumps_.handle_segment(origin, segment);
  // A standby has closed the valve. A new session shows that to the owner before anything else.
  if (valve_.get_version() != version && session_.is_open()) session_.close_session();
}

void ControllerTransport::handle_receipt(NodeId origin, const Receipt& receipt) {
  if (origin != context_.pump_id) return former_pumps_.handle_receipt(origin, receipt);
  if (!session_.is_open() || !ranges_.handle_receipt(receipt)) return;
  exclusion_.clear_suspicion(context_.clock.get_time());
  former_pumps_.confirm_state();
}

void ControllerTransport::handle_state_change() {
  session_.record_state();
  ranges_.handle_state_change();
  exclusion_.clear_suspicion(context_.clock.get_time());
  const Epoch epoch = context_.revocations.get_state().epoch;
  if (to_underlying(epoch) > to_underlying(std::exchange(epoch_, epoch)) + kMaxSearchedBreakCount)
    sender_.schedule_path_refresh();
  record_revoked_pumps();
  apply_assignment();
  apply_revocations();
  former_pumps_.handle_state_change();
  confirmer_.handle_state_change();
}

void ControllerTransport::record_revoked_pumps() {
  bool has_added_pump = true;
  const auto record_if_revoked = [&](NodeId pump_id) {
    if (!context_.revocations.is_revoked(pump_id) || store_.is_pump_revoked(pump_id)) return;
    store_.record_revoked_pump(pump_id);
    has_added_pump |= store_.is_pump_revoked(pump_id);
  };
  // A full list evicts its oldest pump, which the next pass adds again if it is still needed.
  while (std::exchange(has_added_pump, false)) {
    record_if_revoked(context_.pump_id);
    // The loss of an assignment would move the controller back to one of these.
    record_if_revoked(context_.identity.pump_id);
    for (const NodeId pump_id : context_.identity.standbys) record_if_revoked(pump_id);
    for (const NodeId pump_id : standbys_) record_if_revoked(pump_id);
    for (const PumpInterval& interval : store_.get_pump_history())
      record_if_revoked(interval.pump_id);
  }
}

void ControllerTransport::apply_assignment() {
  if (context_.revocations.has_lost_orders()) return;  // The last move may be among them.
  const NodeId pump_id =
      context_.revocations.resolve_pump(context_.identity.get_id(), context_.identity.pump_id);
  standbys_ = resolve_standbys(context_.revocations, context_.identity);
  const AssignmentTableId table = context_.revocations.get_state().assignments.get_table_in_force();
  // A table that the controller never held may have temporarily assigned it to a pump that accepted
  // a close.
  const bool has_missed_table = context_.revocations.may_have_missed_move(
      std::exchange(assignment_table_, table), context_.identity.get_id(),
      context_.identity.pump_id);
  if (context_.pump_id == pump_id) {
    if (!has_missed_table) return;
    valve_.abandon_opening();
    if (session_.is_open()) session_.close_session();
    return;
  }
  if (session_.is_open() && ranges_.is_reconciled()) {
    former_pumps_.record_exchange(context_.pump_id, session_boot_tag_);
  } else {
    former_pumps_.schedule_exchange(context_.pump_id);
  }
  context_.pump_id = pump_id;
  session_.reset_session();
  failover_.reset_state();
  former_pumps_.set_failover(false);
  valve_.abandon_opening();  // The previous pump may hold an undelivered close.
  // Thousands of controllers move at once, so they spread their handshakes as after a long outage.
  unreachable_since_ = context_.clock.get_time() - kMaxCongestedTimeout;
}

void ControllerTransport::apply_revocations() {
  is_revoked_ =
      context_.is_either_revoked(context_.pump_id) || store_.is_pump_revoked(context_.pump_id);
  if (!is_revoked_) return;
  session_.close_session();
  if (!context_.revocations.is_revoked(context_.identity.get_id())) return valve_.abandon_opening();
  outbox_.fail_queued_messages();
  valve_.disable_valve();
}

void ControllerTransport::run_timers() {
  check_exclusion();
  valve_.run_timers();
  reporter_.run_timers();
  track_reachability();
  if (outbox_.get_queued_count() > 0) session_.expedite_hello();
  check_pump_boot();
  check_failover();
  while (get_send_deadline() <= context_.clock.get_time()) send_next_segment();
  confirmer_.run_timers();
  former_pumps_.run_timers();
  maintain_store();
}

Instant ControllerTransport::get_deadline() const {
  if (is_pump_reachable() == unreachable_since_.has_value()) return Instant{};
  return std::min({valve_.get_deadline(), exclusion_.get_deadline(), get_send_deadline(),
                   failover_.get_deadline(), confirmer_.get_deadline(),
                   former_pumps_.get_deadline(), next_maintenance_at_.value_or(kNever)});
}

tl::expected<MessageId, SendError> ControllerTransport::send_message(NodeId destination,
                                                                     ByteView payload) {
  return context_.check_message(destination, payload).and_then([&] {
    sender_.record_offer();
    former_pumps_.record_offer();
    return outbox_.append_message(MessageKind::kApplication, payload);
  });
}

MessageState ControllerTransport::get_message_state(NodeId /*destination*/, MessageId id) const {
  // A message follows the controller to another pump.
  return outbox_.get_message_state(id);
}

bool ControllerTransport::is_pump_reachable() const {
  return !is_revoked_ && !session_.is_behind_pump() &&
         context_.network.is_reachable(context_.pump_id);
}

void ControllerTransport::track_reachability() {
  const Instant now = context_.clock.get_time();
  if (!is_pump_reachable()) {
    if (!unreachable_since_) unreachable_since_ = now;
    return;
  }
  const Duration outage = now - unreachable_since_.value_or(now);
  unreachable_since_.reset();
  if (outage < kMinOutage) return;
  resume_at_ = now + context_.generate_delay(
                         std::min({outage / 4, get_spread_interval(context_), kMaxResumeSpread}));
  session_.schedule_hello();
  failover_.handle_route_restored();
  sender_.handle_route_restored(outage);
}

void ControllerTransport::check_failover() {
  const bool is_range_open = session_.is_open() && ranges_.is_range_open();
  const bool is_idle = session_.is_open() && ranges_.is_idle();
  failover_.update_state({.unreachable_since = unreachable_since_,
                          .is_answer_due = !is_idle,
                          .has_queued_message = outbox_.get_queued_count() > 0,
                          .has_caught_up = is_range_open && outbox_.get_pump_position() >=
                                                                outbox_.get_range().first_queued,
                          .is_valve_open = valve_.get_close_time().has_value(),
                          .answer_count = ranges_.get_answer_count(),
                          .round_trip = ranges_.get_window().scale_interval({})});
  former_pumps_.set_failover(failover_.is_failover_active());
  former_pumps_.set_failover_expected(failover_.is_failover_expected());
  if (failover_.take_probe() && is_idle && is_range_open && !unreachable_since_)
    session_.send_segment(SegmentType::kProbe, ranges_.get_head(), {});
}

void ControllerTransport::check_pump_boot() {
  const BootTag tag = context_.network.get_boot_tag(context_.pump_id);
  if (tag == BootTag{} || tag == pump_boot_tag_) return;
  // A restarted pump shows the valve as unknown until the next contact.
  if (std::exchange(pump_boot_tag_, tag) != BootTag{}) sender_.schedule_path_refresh();
  failover_.handle_owner_change();
}

void ControllerTransport::check_exclusion() {
  const Instant now = context_.clock.get_time();
  if (exclusion_.is_excluded(now)) valve_.abandon_opening();
  if (!valve_.get_close_time()) return exclusion_.clear_suspicion(now);
  // Without its last order a node has no key, so no close can reach it either.
  exclusion_.record_later_epoch(
      context_.revocations.has_lost_orders() ? now : context_.network.get_later_epoch_time());
  if (exclusion_.take_probe(now) && session_.is_open() && ranges_.is_range_open())
    session_.send_segment(SegmentType::kProbe, ranges_.get_head(), {});
}

void ControllerTransport::maintain_store() {
  if (next_maintenance_at_ > context_.clock.get_time()) return;
  next_maintenance_at_.reset();
  if (store_.step_maintenance()) {
    next_maintenance_at_ = context_.clock.get_time() + kMessageMaintenanceInterval;
  }
}

Instant ControllerTransport::get_send_deadline() const {
  const bool is_expedited = session_.is_open() ? receiver_.is_status_due() || is_valve_status_due()
                                               : session_.is_expedited();
  const Network& network = context_.network;
  if (unreachable_since_ ||
      !(is_expedited ? network.has_expedited_capacity() : network.has_segment_capacity()))
    return kNever;
  const Instant earliest =
      is_expedited ? resume_at_
                   : std::max(resume_at_, failover_.get_retry_time(session_.get_last_send_time()));
  if (!session_.is_open()) return std::max(session_.get_hello_deadline(), earliest);
  if (is_keepalive_due() || is_valve_status_due() || ping_timestamp_ || settings_.is_report_due())
    return Instant{};
  return std::max(sender_.get_deadline(), earliest);
}

void ControllerTransport::send_next_segment() {
  if (!session_.is_open()) {
    session_.send_hello();
  } else if (is_valve_status_due()) {
    ValveStatus status = valve_.take_status();
    std::ranges::copy(standbys_, status.standby_ids.begin());
    session_.send_segment(SegmentType::kValveStatus, {}, encode_status_payload(status),
                          SegmentPriority::kExpedited);
  } else if (receiver_.is_status_due() && !is_page_next()) {
    sender_.send_keepalive(SegmentPriority::kExpedited);
  } else if (const auto echo = std::exchange(ping_timestamp_, std::nullopt)) {
    session_.send_segment(
        SegmentType::kPingReply, {},
        encode_ping_reply({*echo, sender_.take_report(), context_.network.list_links()}));
  } else if (settings_.is_report_due()) {
    session_.send_segment(SegmentType::kSettingsReport, {}, settings_.take_report());
  } else if (is_keepalive_due() && !ranges_.is_page_due()) {
    sender_.send_keepalive(SegmentPriority::kNormal);
  } else {
    sender_.send_next_segment();
  }
}

bool ControllerTransport::is_page_next() const {
  return ranges_.is_page_due() &&
         (session_.is_expedited() || context_.network.has_segment_capacity());
}

void ControllerTransport::handle_solicitation() {
  // Anyone can forge it, so a working session ends only if the pump rejects this status.
  if (session_.is_open() && ranges_.is_resuming()) session_.close_session();
  session_.expedite_segments();
  receiver_.schedule_status();
  resume_at_ = {};
}

void ControllerTransport::handle_reply(ByteView segment) {
  const auto offer = session_.handle_reply(segment);
  if (!offer) return;
  failover_.handle_owner_change();
  // The pump's lost disk may have held an undelivered close.
  if (std::exchange(pump_disk_generation_, offer->disk_generation) != offer->disk_generation)
    valve_.abandon_opening();
  const auto departure_bits = outbox_.find_departure_bits(receiver_.get_position().stream);
  if (!outbox_.record_pump(receiver_.get_position().stream)) return session_.close_session();
  store_.skip_lost_messages(offer->acknowledged_position);
  receiver_.start_session(offer->first_command, offer->command_anchor, departure_bits);
  if (const auto origin = session_.estimate_clock_origin(*offer)) outbox_.set_clock_origin(*origin);
  session_boot_tag_ = context_.network.get_boot_tag(context_.pump_id);
  ranges_.start_session(offer->resume_point);
}

void ControllerTransport::handle_session_segment(const DownHeader& header, ByteView segment) {
  MessageId id;
  if (header.has_message_id()) {
    id = receiver_.get_position();
    id.sequence = expand_sequence(header.sequence_bits, id.sequence);
  }
  const auto payload = open_down_segment(context_.crypto, session_.get_keys(), id, segment);
  if (!payload) return;
  exclusion_.clear_suspicion(context_.clock.get_time());
  former_pumps_.confirm_state();
  // Otherwise each status would restart the retry interval for a silent owner.
  failover_.handle_owner_change();
  if (header.has_message_id()) return receiver_.handle_message(header, id, *payload);
  if (header.type == SegmentType::kSettingsRequest) return settings_.handle_request(*payload);
  if (header.type == SegmentType::kDownValve) {
    const ValveVersion version = valve_.get_version();
    if (const auto request = parse_valve_request(*payload))
      valve_.handle_request(context_.pump_id, *request);
    if (valve_.get_version() != version) former_pumps_.handle_valve_change();
    return;
  }

  const auto control = parse_down_control(*payload);
  if (!control) return;
  if (control->stream_request) receiver_.handle_request(*control->stream_request, header.timestamp);
  if (control->is_ping) ping_timestamp_ = header.timestamp;
  if (!control->range_request) return;
  const MessageId head = ranges_.get_head();
  if (control->origin && outbox_.is_of_this_boot(head.sequence) &&
      control->range_request->position.stream == head.stream) {
    outbox_.set_clock_origin(*control->origin);
  }
  ranges_.handle_request(*control->range_request, control->echo);
  if (control->confirms_report) sender_.confirm_report(control->echo);
}

}  // namespace fieldmesh
