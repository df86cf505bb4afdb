#include "pump/pump_session.h"

#include <utility>

namespace fieldmesh {

PumpSession::PumpSession(const PumpContext& context, GroupCommit& writes, NodeId controller)
    : context_(context),
      writes_(writes),
      controller_(controller),
      sender_(context, writes, controller) {}

void PumpSession::restore_record(const ControllerRecord& record) {
  receiver_.emplace(context_, writes_, controller_, record_.emplace(record));
  settings_counter_ = record.highest_counter;
}

bool PumpSession::is_cloned() const {
  if (!record_) return false;
  return context_.clock.get_time() < cloned_until_ ||
         to_wall_time(record_->cloned_at) > context_.wall_clock.get_wall_time() - kCloneHoldTime;
}

void PumpSession::handle_departure() {
  sender_.fail_queued_commands();
  valve_.handle_departure();
}

bool PumpSession::is_on_standby() const {
  return has_keys() && record_->is_standby && record_->is_on_standby(context_.read_clocks());
}

bool PumpSession::keeps_commands_as_standby() const {
  const ValveSender& valve_sender = valve_.get_sender();
  if (!record_ || !record_->has_standby_role || sender_.get_queued_count() > 0 ||
      valve_sender.has_queued_open()) {
    return false;
  }
  return is_on_standby() || (valve_sender.has_queued_close() &&
                             valve_sender.get_newest_command_age() < kMaxValveDuration);
}

void PumpSession::update_ranges(bool is_owner) {
  if (receiver_) try_store_access([&] { receiver_->handle_state_change(is_owner); });
}

bool PumpSession::accepts_valve_query() const {
  if (has_session() || is_on_standby()) return true;
  // A session of this pump's own controller is not secondary, even if its first status was lost.
  return has_keys() && record_->report.provisioned_pump_id != kNoNode &&
         context_.revocations.resolve_pump(controller_, record_->report.provisioned_pump_id) ==
             context_.identity.get_id();
}

bool PumpSession::send_ping() const {
  return !context_.is_either_revoked(controller_) &&
         context_.network.send_segment(controller_,
                                       context_.seal_control(record_->keys, {.is_ping = true}),
                                       SegmentPriority::kNormal);
}

void PumpSession::handle_restore() {
  sender_.handle_restore();
  record_valve_doubt();
  if (!record_) return;
  record_->disk_generation = context_.get_boot_generation();
  record_->has_session = false;
  writes_.stage_controller(controller_, *record_);
}

void PumpSession::handle_hello(const SessionHello& hello, SessionResponder& responder) {
  const Instant now = context_.clock.get_time();
  const Duration congested_round_trip = context_.handshakes.get_congested_round_trip();
  if (hello == last_hello_) {
    // In congestion, the controller has probably repeated it while the reply was in transit.
    if (handshake_ &&
        (now - handshake_->replied_at >= congested_round_trip || get_queued_count() > 0))
      handshake_->is_reply_due = true;
    return;
  }
  const ControllerRecord record =
      record_.value_or(ControllerRecord{.disk_generation = context_.get_boot_generation()});
  ResumePoint resume_point;
  // Without its ranges the pump takes no reading, but a close needs the session too.
  if (receiver_) try_store_access([&] { resume_point = receiver_->find_resume_point(); });
  const StreamRequest request = sender_.make_request(record);
  const RevocationState& state = context_.revocations.get_state();
  const SessionOffer offer{state.epoch,
                           resume_point,
                           context_.get_pump_time(),
                           record.command_position,
                           request.first,
                           request.anchor,
                           take_prefix<Bytes<4>>(state.digest),
                           record.disk_generation,
                           congested_round_trip > 0s};
  const auto response = responder.respond_to_hello(context_.crypto, context_.entropy,
                                                   context_.identity, hello, offer);
  if (!response) return;
  handshake_ = std::make_unique<Handshake>(Handshake{.response = *response, .started_at = now});
  last_hello_ = hello;
}

bool PumpSession::handle_segment(const UpHeader& header, ByteView segment,
                                 const RevocationState& state) {
  const SegmentResult result = process_segment(header, segment, state);
  if (result == SegmentResult::kHandled && header.type == SegmentType::kUpControl) {
    std::erase_if(early_messages_, [this](const EarlyMessage& early) {
      return process_segment(early.header, early.segment, early.state) != SegmentResult::kUnopened;
    });
  } else if (header.is_message() &&
             (result == SegmentResult::kUnopened ||
              (result == SegmentResult::kHandled &&
               get_expected_id(header).sequence >= record_->readings.request.end))) {
    if (early_messages_.size() == kMaxEarlyMessageCount)
      early_messages_.erase(early_messages_.begin());
    early_messages_.push_back({header, Segment(segment), state});
    if (handshake_ != nullptr) return true;  // Its page is probably on the way.
  }
  return result == SegmentResult::kHandled;
}

std::optional<Payload> PumpSession::open_handshake_answer(ByteView segment,
                                                          const RevocationState& state) const {
  return open_up_segment(context_.crypto, handshake_->response.keys, {state.digest}, segment);
}

PumpSession::SegmentResult PumpSession::process_segment(const UpHeader& header, ByteView segment,
                                                        const RevocationState& state) {
  const MessageId id = get_expected_id(header);
  const auto payload = open_segment({state.digest, id}, segment);
  if (!payload) return SegmentResult::kUnopened;
  if (header.is_message() && id >= record_->readings.request.position)
    receiver_->check_message(header);
  // The reject of a segment that is no replay starts a handshake. A close must not wait for it.
  if (receiver_->needs_handshake() && header.type != SegmentType::kValveStatus)
    return SegmentResult::kRejected;
  const bool is_newest = header.counter > record_->highest_counter;
  if (is_newest) record_contact(header, state);

  // A probe or a retry of a stored message suggests lost receipts. A control segment is routed
  // with more care.
  const bool is_retry = header.is_message() && id < record_->readings.request.position;
  if (is_newest && (is_retry || header.type == SegmentType::kProbe))
    is_receipt_loss_suspected_ = true;
  if (header.is_message()) {
    receiver_->handle_message(header, id.sequence, *payload);
  } else if (header.type == SegmentType::kPingReply) {
    handle_ping_reply(header, *payload);
  } else if (header.type == SegmentType::kSettingsReport) {
    record_settings_news(ByteVector(payload->begin(), payload->end()), header.counter);
  } else if (header.type == SegmentType::kValveStatus) {
    handle_valve_status(header, *payload, state);
  } else {
    handle_control(header, *payload, state);
  }
  if (!header.has_message_id()) return SegmentResult::kHandled;
  const RangeRequest& request = record_->readings.request;
  // A receipt says that the pump expects the message at the position.
  is_request_due_ |= !request.expects_message() || request.needs_rescan();
  is_receipt_due_ |= header.type != SegmentType::kKeepalive || id != request.position;
  return SegmentResult::kHandled;
}

void PumpSession::queue_hello_reply(ReplyQueue& replies) {
  if (!handshake_ || !handshake_->is_reply_due) return;
  handshake_->is_reply_due = false;
  handshake_->replied_at = context_.clock.get_time();
  replies.push_segment(controller_, handshake_->response.reply, get_queued_count() > 0);
}

void PumpSession::queue_replies(ReplyQueue& replies) {
  queue_hello_reply(replies);
  if (is_request_due_ || (is_receipt_loss_suspected_ && replies.try_reserve_optional_status())) {
    DownControl control{.range_request = record_->readings.request,
                        .echo = record_->highest_counter,
                        .confirms_report = std::exchange(is_report_unconfirmed_, false)};
    if (std::exchange(is_origin_due_, false))
      control.origin = record_->readings.position_time.origin;
    replies.push_segment(controller_, context_.seal_control(record_->keys, control));
  } else if (is_receipt_due_) {
    const ReceiptContent content{
        record_->readings.request.position, record_->highest_counter,
        context_.demand.get_feedback(record_->readings.request.is_standby)};
    replies.push_receipt(controller_, seal_receipt(context_.crypto, record_->keys, content));
  }
  is_request_due_ = is_receipt_due_ = is_receipt_loss_suspected_ = false;
}

MessageId PumpSession::get_expected_id(const UpHeader& header) const {
  if (!header.has_message_id() || !record_) return {};
  const MessageId position = record_->readings.request.position;
  return {position.stream, expand_sequence(header.sequence_bits, position.sequence)};
}

std::optional<Payload> PumpSession::open_segment(const UpBinding& binding, ByteView segment) {
  std::optional<Payload> payload;
  if (has_keys()) payload = open_up_segment(context_.crypto, record_->keys, binding, segment);
  if (payload || !handshake_) return payload;
  payload = open_up_segment(context_.crypto, handshake_->response.keys, binding, segment);
  if (!payload) return payload;

  if (!record_)
    restore_record({.disk_generation = context_.get_boot_generation(), .is_valve_in_doubt = true});
  record_->has_session = true;
  record_->is_secondary = true;
  record_->keys = handshake_->response.keys;
  record_->highest_counter = report_counter_ = settings_counter_ = 0;
  confirmed_epoch_ = {};
  sender_.start_session(context_.clock.get_time() - handshake_->replied_at);
  valve_.start_session(context_.clock.get_time() - handshake_->replied_at);
  receiver_->start_session();
  context_.handshakes.record_handshake(controller_,
                                       context_.clock.get_time() - handshake_->started_at);
  is_request_due_ = is_receipt_due_ = is_receipt_loss_suspected_ = is_origin_due_ = false;
  handshake_.reset();
  return payload;
}

std::optional<ConfirmationTag> PumpSession::compute_confirmation_tag() const {
  if (!has_keys()) return std::nullopt;
  return fieldmesh::compute_confirmation_tag(context_.crypto, record_->keys,
                                             context_.revocations.get_state().digest);
}

void PumpSession::handle_state_confirmation(bool is_tag_valid) {
  // Bounds the chance of a forgery to 2^-36. The controller's next segment still confirms.
  constexpr unsigned kMaxTagCount = 16;
  const RevocationState& state = context_.revocations.get_state();
  if (std::exchange(tag_epoch_, state.epoch) != state.epoch) tag_count_ = 0;
  if (record_->state_digest == state.digest || tag_count_ == kMaxTagCount) return;
  ++tag_count_;
  if (!is_tag_valid) return;
  confirmed_epoch_ = state.epoch;
  record_state(state);
  writes_.stage_controller(controller_, *record_);
}

void PumpSession::record_state(const RevocationState& state) {
  contact_at_ = context_.clock.get_time();
  valve_.get_movements().record_state(state, *record_);
  record_->epoch = state.epoch;
  if (std::exchange(record_->state_digest, state.digest) != state.digest)
    context_.observer.on_state_confirmed(controller_, state.epoch);
}

void PumpSession::record_contact(const UpHeader& header, const RevocationState& state) {
  contact_at_ = context_.clock.get_time();
  record_->highest_counter = header.counter;
  const HostClocks contact_time = context_.get_contact_time();
  record_->last_seen_at = contact_time.wall_time;
  record_->seen_boot_id = contact_time.boot_id;
  record_->seen_uptime = contact_time.uptime;
  if (!header.is_message()) record_->battery_percent = header.battery_percent;
  // A confirmation may overtake a segment of the previous state.
  if (state.epoch >= confirmed_epoch_) record_state(state);
  writes_.stage_controller(controller_, *record_);
  sender_.reset_backoff();
}

void PumpSession::handle_control(const UpHeader& header, ByteView payload,
                                 const RevocationState& state) {
  const auto control = parse_up_control(payload);
  if (!control) return;
  if (control->report) record_report(*control->report, header.counter);
  if (control->status) {
    record_owner_role();
    sender_.handle_status(*control->status, header.counter, *record_);
    writes_.stage_controller(controller_, *record_);
  }
  if (control->report && has_session())
    record_settings_news(control->settings_digest, header.counter);
  if (control->page && control->page->number > record_->readings.request.page_number)
    record_standby_role(*control);
  if (control->closed_valve_version)
    valve_.handle_closed_version(*control->closed_valve_version, header.counter, state.digest);
  if (control->page) return handle_page(*control->page, *control->clock);
  if (control->needs_confirmation) is_request_due_ = is_report_unconfirmed_ = true;
  // Only a keepalive is bound to the requested stream.
  if (control->clock && header.has_message_id() && receiver_->handle_report_clock(*control->clock))
    is_request_due_ = is_origin_due_ = true;
}

void PumpSession::handle_valve_status(const UpHeader& header, ByteView payload,
                                      const RevocationState& state) {
  const auto status = parse_status_payload(payload);
  if (!status) return;
  if (status->is_secondary) {
    record_->has_standby_role = true;
  } else {
    record_owner_role();
  }
  valve_.handle_status(*status, header.counter, state);
}

void PumpSession::record_standby_role(const UpControl& control) {
  const bool is_standby = control.page->is_standby;
  record_->has_standby_role |= is_standby;
  // The owner may command the valve before and after each session with a standby.
  if (std::exchange(record_->is_standby, is_standby) || is_standby) record_valve_doubt();
}

void PumpSession::record_owner_role() {
  record_->is_secondary = record_->is_standby = false;
  // The previous owner may have opened the valve since this pump's last observation.
  if (std::exchange(record_->has_standby_role, false)) record_valve_doubt();
}

void PumpSession::handle_page(const InventoryPage& page, const ClockSample& clock) {
  receiver_->handle_page(page, clock);
  const RangeRequest& request = record_->readings.request;
  // The controller then knows the whole request from the position.
  const bool is_receipt_enough =
      page.accepts_receipt && !page.entries.empty() && request.page_number == page.number &&
      request.end == kNoEnd && request.is_ordered && !request.needs_rescan() &&
      request.position.stream == (page.entries.end() - 1)->stream &&
      request.begin == (page.entries.size() > 1 ? (page.entries.end() - 2)->end : page.begin);
  (is_receipt_enough ? is_receipt_due_ : is_request_due_) = true;
}

void PumpSession::handle_ping_reply(const UpHeader& header, ByteView payload) {
  const auto reply = parse_ping_reply(payload);
  if (!reply || header.counter <= report_counter_) return;
  record_report(reply->report, header.counter);
  const std::chrono::milliseconds round_trip{context_.get_timestamp() - reply->echo};
  // An echo from an earlier boot gives an arbitrary round trip, almost always of days.
  ping_result_ = std::make_unique<PingResult>(
      PingResult{context_.clock.get_time() - round_trip, round_trip, *reply});
}

void PumpSession::record_settings_news(SettingsNews news, std::uint16_t counter) {
  if (counter <= settings_counter_) return;
  settings_counter_ = counter;
  settings_news_ = std::move(news);
}

void PumpSession::record_report(const DeviceReport& report, std::uint16_t counter) {
  if (counter <= report_counter_) return;
  report_counter_ = counter;
  record_->reported_at = context_.get_pump_time();
  if (record_->clones.record_boot(report.boot_id, record_->report.boot_id)) {
    record_->cloned_at = record_->reported_at;
    cloned_until_ = context_.clock.get_time() + kCloneHoldTime;
    valve_.get_sender().withdraw_opens();
  }
  record_->report = report;
  writes_.stage_controller(controller_, *record_);
}

}  // namespace fieldmesh
