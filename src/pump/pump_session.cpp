#include "pump/pump_session.h"

#include <utility>

namespace fieldmesh {
namespace {

/// The least time between two segments that carry nothing but an orphan query.
constexpr Duration kOrphanQueryInterval = 10s;

}  // namespace

PumpSession::PumpSession(const PumpContext& context, GroupCommit& writes, NodeId controller)
    : context_(context),
      writes_(writes),
      controller_(controller),
      receiver_(context, writes, controller),
      sender_(context, writes, controller) {}

bool PumpSession::is_cloned() const {
  if (!record_) return false;
  return context_.clock.get_time() < cloned_until_ ||
         to_wall_time(record_->cloned_at) > context_.wall_clock.get_wall_time() - kCloneHoldTime;
}

void PumpSession::handle_departure() {
  sender_.fail_queued_commands();
  if (record_ && context_.revocations.is_revoked(controller_))
    receiver_.handle_revocation(*record_);
  valve_.handle_departure();
}

void PumpSession::record_valve_doubt() {
  if (record_ && record_->losses.release_transferable())
    writes_.stage_controller(controller_, *record_);
  valve_.record_doubt();
}

void PumpSession::store_lost_loans(const std::set<NodeId>& ids) {
  record_->losses.lost_loan_ids = ids;
  writes_.stage_controller(controller_, *record_);
}

void PumpSession::record_boot_doubt() {
  if (record_ && record_->losses.release_transferable())
    writes_.stage_controller(controller_, *record_);
  valve_.record_boot_doubt();
}

bool PumpSession::accepts_valve_query() const {
  if (has_session()) return true;
  // A session of this pump's own controller is no audit, even if its first status was lost.
  return has_keys() && record_->report.provisioned_pump_id != kNoNode &&
         context_.revocations.resolve_pump(controller_, record_->report.provisioned_pump_id) ==
             context_.identity.get_id();
}

void PumpSession::handle_restore() {
  sender_.handle_restore();
  record_valve_doubt();
  if (!record_) return;
  record_->disk_generation = context_.get_boot_generation();
  record_->has_session = false;
  receiver_.handle_restore(*record_);
  writes_.stage_controller(controller_, *record_);
}

void PumpSession::handle_hello(const SessionHello& hello) {
  if (hello == last_hello_) {
    if (handshake_) handshake_->is_reply_due = true;
    return;
  }
  start_handshake(hello, writes_.has_failed());
}

void PumpSession::start_handshake(const SessionHello& hello, bool is_durable) {
  const ControllerRecord record =
      record_.value_or(ControllerRecord{.disk_generation = context_.get_boot_generation()});
  const ControllerRecord& stored = is_durable ? stated_record_ : record;
  const StreamRequest request = sender_.make_request(record);
  const RevocationState& state = context_.revocations.get_state();
  const SessionOffer offer{state.epoch,
                           stored.position,
                           stored.last_stored,
                           context_.get_pump_time(),
                           stored.opened_at,
                           request.first,
                           request.anchor,
                           take_prefix<Bytes<4>>(state.digest),
                           record.disk_generation,
                           record.is_doubt_from_boot};
  const auto response =
      respond_to_hello(context_.crypto, context_.entropy, context_.identity, hello, offer);
  if (!response) return;
  handshake_ =
      std::make_unique<Handshake>(Handshake{.response = *response, .is_offer_durable = is_durable});
  last_hello_ = hello;
}

bool PumpSession::handle_segment(const UpHeader& header, ByteView segment,
                                 const RevocationState& state) {
  const bool is_opened = process_segment(header, segment, state);
  if (is_opened && header.type == SegmentType::kUpControl) {
    std::erase_if(early_messages_, [this](const EarlyMessage& early) {
      return process_segment(early.header, early.segment, early.state);
    });
  } else if (!is_opened && header.is_message()) {
    if (early_messages_.size() == kMaxEarlyMessageCount)
      early_messages_.erase(early_messages_.begin());
    early_messages_.push_back({header, Segment(segment), state});
    return handshake_ != nullptr;  // Its request is probably on the way.
  }
  return is_opened;
}

std::optional<Payload> PumpSession::open_handshake_answer(ByteView segment,
                                                          const RevocationState& state) const {
  return open_up_segment(context_.crypto, handshake_->response.keys, {state.digest}, segment);
}

bool PumpSession::process_segment(const UpHeader& header, ByteView segment,
                                  const RevocationState& state) {
  if (process_backfill_message(header, segment, state)) return true;
  const MessageId id = get_expected_id(header);
  const auto payload = open_segment({state.digest, id}, segment);
  if (!payload) return false;
  const bool is_newest = header.counter > record_->highest_counter;
  if (is_newest) record_contact(header, state);

  // A probe or a retry of a stored message suggests lost receipts. A control segment is routed
  // with more care.
  const bool is_retry = header.is_message() && id < record_->position;
  if (is_newest && (is_retry || header.type == SegmentType::kProbe))
    is_receipt_loss_suspected_ = true;
  if (header.is_message()) {
    receiver_.handle_message(header, id.sequence, *payload, *record_);
  } else if (header.type == SegmentType::kPingReply) {
    handle_ping_reply(header, *payload);
  } else if (header.type == SegmentType::kValveStatus) {
    handle_valve_status(header, *payload, state);
  } else {
    handle_control(header, *payload, state);
  }
  if (!header.has_message_id()) return true;
  if (header.type != SegmentType::kKeepalive || id != record_->position) is_receipt_due_ = true;
  return true;
}

bool PumpSession::process_backfill_message(const UpHeader& header, ByteView segment,
                                           const RevocationState& state) {
  // An earlier segment with the same id was meant for the open stream.
  const bool follows_query = has_keys() && header.counter > request_counter_;
  const auto id = follows_query ? receiver_.find_backfill_id(header) : std::nullopt;
  if (!id) return false;
  const auto payload =
      open_up_segment(context_.crypto, record_->keys, {state.digest, *id}, segment);
  if (!payload) return false;
  if (header.counter > record_->highest_counter) record_contact(header, state);
  receiver_.handle_backfill_message(header, *payload, *record_);
  unanswered_backfill_ = {*id, header.counter};
  return true;
}

void PumpSession::queue_hello_reply(ReplyQueue& replies) {
  if (!handshake_ || !handshake_->is_reply_due) return;
  if (!handshake_->is_offer_durable) start_handshake(last_hello_, /*is_durable=*/true);
  if (!handshake_->is_offer_durable) return;
  handshake_->is_reply_due = false;
  handshake_->replied_at = context_.clock.get_time();
  replies.push_segment(controller_, handshake_->response.reply, get_queued_count() > 0);
}

void PumpSession::queue_replies(ReplyQueue& replies) {
  if (record_) stated_record_ = *record_;
  if (handshake_) handshake_->is_offer_durable = true;
  queue_hello_reply(replies);
  StreamControl control;
  // A receipt that answers a request tells the controller that it has every orphan range.
  const bool has_orphan = record_ && !record_->losses.unconfirmed_orphans.get_ranges().empty();
  is_status_due_ |= is_receipt_due_ && request_accepts_receipt_ && has_orphan;
  if (is_status_due_ || (is_receipt_loss_suspected_ && replies.try_reserve_optional_status())) {
    StreamStatus status{.position = record_->position,
                        .echo = record_->highest_counter,
                        .open_bounds = record_->open_bounds};
    if (closed_stream_) {
      status.closed_end = closed_stream_->end;
      status.closed_bounds = closed_stream_->bounds;
    }
    control.status = status;
    control.accepts_receipt = std::exchange(is_report_unconfirmed_, false);
    if (std::exchange(is_origin_due_, false)) control.clock = {.origin = record_->clock_origin};
  } else if (is_receipt_due_) {
    replies.push_receipt(controller_, seal_receipt(context_.crypto, record_->keys,
                                                   {record_->position, record_->highest_counter,
                                                    context_.demand.get_feedback()}));
  }
  is_status_due_ = is_receipt_due_ = is_receipt_loss_suspected_ = false;
  // The ReplyQueue keeps only one control segment for each controller.
  control.backfill_answer = take_backfill_answer();
  control.disk = std::exchange(rolled_back_disk_, std::nullopt);
  if (!control.disk) add_orphan_query(control);
  if (control.status || control.backfill_answer || control.disk) {
    replies.push_segment(controller_, context_.seal_control(record_->keys, control));
  }
}

void PumpSession::add_orphan_query(StreamControl& control) {
  if (!has_keys()) return;
  const std::vector<MessageRange>& ranges = record_->losses.unconfirmed_orphans.get_ranges();
  const Instant now = context_.clock.get_time();
  if (ranges.empty() ||
      (!control.status && !control.backfill_answer && now < next_orphan_query_at_))
    return;
  next_orphan_query_at_ = now + kOrphanQueryInterval;
  control.backfill_query = make_orphan_query(ranges.front());
  control.disk = record_->losses.disk;
}

std::optional<BackfillAnswer> PumpSession::take_backfill_answer() {
  if (!unanswered_backfill_) return std::nullopt;
  const auto [id, counter] = *std::exchange(unanswered_backfill_, std::nullopt);
  const bool is_unordered = record_->unordered_ranges.contains_message(id);
  return BackfillAnswer{receiver_.find_stored_range(id, *record_),
                        is_unordered ? MessageState::kUnordered : MessageState::kAcknowledged,
                        counter};
}

MessageId PumpSession::get_expected_id(const UpHeader& header) const {
  if (!header.has_message_id() || !record_) return {};
  const MessageId position = record_->position;
  return {position.stream, expand_sequence(header.sequence_bits, position.sequence)};
}

std::optional<Payload> PumpSession::open_segment(const UpBinding& binding, ByteView segment) {
  std::optional<Payload> payload;
  if (has_keys()) payload = open_up_segment(context_.crypto, record_->keys, binding, segment);
  if (payload || !handshake_) return payload;
  payload = open_up_segment(context_.crypto, handshake_->response.keys, binding, segment);
  if (!payload) return payload;

  if (!record_)
    record_ = {.disk_generation = context_.get_boot_generation(), .is_valve_in_doubt = true};
  record_->has_session = true;
  record_->is_backfill_only = true;
  record_->keys = handshake_->response.keys;
  record_->highest_counter = report_counter_ = request_counter_ = 0;
  unanswered_backfill_.reset();
  sender_.start_session(context_.clock.get_time() - handshake_->replied_at);
  valve_.start_session(context_.clock.get_time() - handshake_->replied_at);
  receiver_.start_session(*record_);
  handshake_.reset();
  return payload;
}

void PumpSession::record_contact(const UpHeader& header, const RevocationState& state) {
  record_->highest_counter = header.counter;
  record_->last_seen_at = context_.wall_clock.get_wall_time();
  if (!header.is_message()) record_->battery_percent = header.battery_percent;
  record_->epoch = state.epoch;
  record_->state_digest = state.digest;
  writes_.stage_controller(controller_, *record_);
  sender_.reset_backoff();
}

void PumpSession::handle_control(const UpHeader& header, ByteView payload,
                                 const RevocationState& state) {
  const auto control = parse_stream_control(payload);
  if (!control) return;
  if (control->report) record_report(*control->report, header.counter);
  if (control->status) {
    record_->is_backfill_only = false;
    sender_.handle_status(*control->status, header.counter, *record_);
    writes_.stage_controller(controller_, *record_);
  }
  if (control->closed_valve_version)
    valve_.handle_closed_version(*control->closed_valve_version, header.counter, state.digest);
  handle_stream_control(*control, header.counter);
}

void PumpSession::handle_valve_status(const UpHeader& header, ByteView payload,
                                      const RevocationState& state) {
  const auto status = parse_status_payload(payload);
  if (!status) return;
  record_->is_backfill_only = false;
  valve_.handle_status(*status, header.counter, state.digest);
}

void PumpSession::handle_stream_control(const StreamControl& control, std::uint16_t counter) {
  if (control.disk && record_->losses.is_rolled_back(*control.disk)) {
    rolled_back_disk_ = control.disk;
    return;
  }
  const StreamClock clock = control.clock.value_or(StreamClock{});
  if (const auto& query = control.backfill_query; query && !control.request) {
    if (!control.disk || counter <= request_counter_) return;
    request_counter_ = counter;
    unanswered_backfill_ = {query->first, counter};
    receiver_.handle_disk(*control.disk, control.orphan_coverage,
                          query->is_orphan ? record_->position : query->first, *record_);
    receiver_.handle_query(*query, clock, *record_);
    record_->losses.has_unstated_ranges = query->has_successor;
    // The position shows the controller whether a refill can send the message in order.
    is_status_due_ |=
        !query->is_orphan &&
        !receiver_.find_stored_range(query->first, *record_).contains_message(query->first);
    return;
  }
  if (!control.request) {
    if (control.accepts_receipt) is_status_due_ = is_report_unconfirmed_ = true;
    if (receiver_.handle_clock(clock, *record_)) is_status_due_ = is_origin_due_ = true;
    return;
  }
  request_counter_ = std::max(request_counter_, counter);
  if (counter == request_counter_) request_accepts_receipt_ = control.accepts_receipt;
  const bool is_first_request = record_->losses.is_restored || record_->losses.disk.id == DiskId{};
  if (control.disk)
    receiver_.handle_disk(*control.disk, control.orphan_coverage, control.request->first, *record_);
  if (const auto& query = control.backfill_query) {
    record_->losses.has_unstated_ranges |=
        query->has_successor && (is_first_request || query->has_revoked_holder);
  } else if (is_first_request) {
    record_->losses.has_unaudited_loss = false;  // The controller has no range to state.
  }
  if (control.disk && control.backfill_query && counter == request_counter_)
    receiver_.handle_query(*control.backfill_query, clock, *record_);
  closed_stream_ = receiver_.handle_request(*control.request, clock, *record_);
  // Many controllers send requests at once, so a poor origin waits for the next report.
  if (record_->position.stream == control.request->first.stream)
    receiver_.handle_request_clock(clock, *record_);
  if (control.accepts_receipt && record_->position == control.request->first) {
    is_receipt_due_ = true;
  } else {
    is_status_due_ = true;
  }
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
