#include "pump/reading_receiver.h"

#include <algorithm>

#include "core/epoch/assignment.h"
#include "pump/pump_limits.h"

namespace fieldmesh {
namespace {

/// Retries and further evidence within this time add no gap without a count.
constexpr std::chrono::days kMinUncountedGapInterval{1};
/// A controller that is heard under a state for this long without a query has no audit to start.
constexpr Duration kAuditTimeout = 30s;

bool are_within(PumpTime first, PumpTime second, Duration distance) {
  return first != PumpTime{} && second != PumpTime{} &&
         std::chrono::abs(to_unix_time(first) - to_unix_time(second)) < distance;
}

/// True if the requested message is later in the same log than the last ordered one. A restored
/// copy reuses sequence numbers, so it must also have been sent after that one's boot began.
bool follows_last_stored(const StreamRequest& request, const ControllerRecord& record) {
  return request.earliest_send_time != PumpTime{} &&
         record.losses.disk.id == record.last_stored_disk_id &&
         request.earliest_send_time >= record.last_stored_origin;
}

/// A former pump may have no open stream, but the gap must not be MessageGap::is_unique().
StreamId get_gap_stream(const ControllerRecord& record) {
  return std::max(record.position.stream, StreamId{1});
}

MessageRange make_range(StreamBounds bounds, MessageId end) {
  return {{end.stream, bounds.begin}, end.sequence};
}

}  // namespace

void ReadingReceiver::handle_message(const UpHeader& header, SequenceNumber sequence,
                                     const Payload& payload, ControllerRecord& record) {
  record_contact(record);
  const MessageId& position = record.position;
  if (sequence < position.sequence || sequence - position.sequence >= kMaxWindowSize ||
      !writes_.has_message_capacity()) {
    return;
  }
  reorder_buffer_[sequence] = {header, payload};
  while (const auto entry = reorder_buffer_.extract(position.sequence)) {
    store_message(entry.mapped(), record);
  }
}

void ReadingReceiver::handle_disk(const DiskState& disk, OrphanCoverage coverage, MessageId next,
                                  ControllerRecord& record) {
  const bool is_first_disk = record.losses.disk.id == DiskId{};
  const bool is_first_contact = is_first_disk && record.position == MessageId{};
  const bool is_upgrade = is_first_disk && !is_first_contact;
  const bool is_history_unknown = record.losses.is_history_unknown(disk.id);
  std::vector<MessageRange> history;
  if (is_history_unknown || is_upgrade) {
    history = writes_.list_closed_ranges(controller_);
    std::ranges::copy(record.stored_ranges.get_ranges(), std::back_inserter(history));
    history.push_back(make_range(record.open_bounds, record.position));
  }
  // A record of version 2 or earlier names no disk.
  if (record.position_disk_id == DiskId{} && is_younger_than_log(disk.id)) {
    record.position_disk_id = record.last_stored_disk_id = disk.id;
    record.last_stored_origin = record.opened_at;
  }
  const bool is_other_copy = !record.losses.is_same_copy(disk);
  const bool has_missed_disk = std::exchange(record.losses.is_restored, false) && is_other_copy;
  // A copy from before the upgrade gets a new id, and states complete coverage.
  const bool is_old_copy = !is_first_disk && is_history_unknown;
  is_record_new_ |= is_first_contact;
  is_first_contact_unlikely_ |= is_first_contact && coverage == OrphanCoverage::kUnlikely;
  disk_state_digest_ = record.state_digest;
  if (is_other_copy && !is_first_disk && coverage != OrphanCoverage::kComplete)
    record_unheard_change(record);
  record_contact(record);
  if (is_other_copy && (!is_first_disk || coverage == OrphanCoverage::kUnknown ||
                        coverage == OrphanCoverage::kIncomplete)) {
    copy_epoch_ = context_.revocations.get_state().epoch;
  }
  const bool is_ancestry_unknown = record.losses.is_ancestry_unknown(disk);
  const bool has_loss_evidence = record.losses.has_loss_evidence();
  stage_gap(next, record.losses.record_disk(disk));
  const NodeId provisioned_id = record.report.provisioned_pump_id;
  for (const NodeId id : record.losses.orphan_pump_ids) {
    if (id != kNoNode && id != provisioned_id && !context_.revocations.is_revoked(id))
      record.losses.unconfirmed_orphans.add_range(make_former_pump_marker(id));
  }
  if (is_ancestry_unknown) {
    record.losses.record_uncounted_loss();
    // The new disk may fill the missing numbers with other messages.
    if (record.losses.count_expected() > 0 || !record.losses.lost.get_ranges().empty())
      stage_uncounted_gap(record);
  }
  if ((has_missed_disk && (coverage != OrphanCoverage::kComplete || is_old_copy)) ||
      (is_first_contact && coverage == OrphanCoverage::kIncomplete)) {
    stage_uncounted_gap(record);
  }
  if (is_other_copy) stage_unstated_gap(has_loss_evidence, record);
  if (is_other_copy && coverage == OrphanCoverage::kUnknown && returns_from_revoked_pump(record))
    stage_first_contact_gap(record);
  if (is_first_contact && coverage == OrphanCoverage::kUnknown) {
    record.losses.unverified_at = context_.get_pump_time();
    if (follows_revoked_pump(record)) stage_first_contact_gap(record);
  } else if (is_first_contact && coverage != OrphanCoverage::kUnlikely) {
    record_disk_loss(record);
  }
  record.losses.has_unaudited_loss |= is_first_disk;
  if (is_first_disk) record.losses.record_unnamed_disk(record.position.sequence);
  if (is_history_unknown) record.losses.inherit_history(history, record.position.sequence);
  if (is_upgrade) {
    const bool is_informed = !is_younger_than_log(disk.id) && coverage == OrphanCoverage::kComplete;
    record.losses.record_unnamed_orphans(history, context_.identity.get_id(), is_informed);
  }
  writes_.stage_controller(controller_, record);
}

void ReadingReceiver::record_unheard_change(ControllerRecord& record) {
  // The successor is not zero even if the wall clock is unset.
  if (!is_heard_) record.losses.unheard_change_at = get_successor(context_.get_pump_time());
}

void ReadingReceiver::record_contact(ControllerRecord& record) {
  is_heard_ = true;
  LossAccount& losses = record.losses;
  if (losses.unheard_change_at == PumpTime{} && std::exchange(losses.may_be_rolled_back, false))
    writes_.stage_controller(controller_, record);
}

void ReadingReceiver::handle_rollback(PumpTime earliest, ControllerRecord& record) {
  LossAccount& losses = record.losses;
  losses.has_unaudited_loss = true;
  if (losses.unheard_change_at < earliest) losses.unheard_change_at = {};
  losses.may_be_rolled_back =
      losses.unheard_change_at != PumpTime{} || (!is_heard_ && !losses.is_revoked);
  writes_.stage_controller(controller_, record);
}

void ReadingReceiver::handle_restore(ControllerRecord& record) {
  LossAccount& losses = record.losses;
  losses.is_restored = !losses.is_revoked || is_revocation_new_;
  losses.has_unaudited_loss = true;
  losses.is_contact_restored = losses.unverified_at != PumpTime{};
  losses.disk_lost_at = context_.get_pump_time();
  if (losses.is_revoked) handle_revocation(record);
}

void ReadingReceiver::check_acknowledged_message(MessageId id, ControllerRecord& record) {
  // The refill after a known loss proves no further one.
  if (id.sequence >= record.losses.inherited_end &&
      !are_within(record.losses.disk_lost_at, context_.get_pump_time(), kMinUncountedGapInterval) &&
      !find_stored_range(id, record).contains_message(id)) {
    record_disk_loss(record);
  }
}

void ReadingReceiver::record_disk_loss(ControllerRecord& record) {
  disk_loss_ = is_record_new_ ? DiskLoss::kMissingRecord : DiskLoss::kRollback;
  record.losses.disk_lost_at = context_.get_pump_time();
  writes_.stage_controller(controller_, record);
}

void ReadingReceiver::verify_contact_before(PumpTime time, ControllerRecord& record) {
  if (record.losses.unverified_at == PumpTime{} || record.losses.unverified_at >= time) return;
  record.losses.unverified_at = {};
  writes_.stage_controller(controller_, record);
}

void ReadingReceiver::include_restored_contact(ControllerRecord& record) {
  if (!record.losses.is_contact_restored || record.losses.unverified_at == PumpTime{}) return;
  record.losses.unverified_at = {};
  stage_unverified_gap(record);  // The restore alone may explain the missing record.
}

void ReadingReceiver::check_uncounted_losses(DiskLossScope scope, ControllerRecord& record) {
  LossAccount& losses = record.losses;
  track_other_pumps(scope, record);
  const auto is_revoked = [&](NodeId id) { return may_be_revoked(id, scope); };
  const NodeId provisioned_id = record.report.provisioned_pump_id;
  if (losses.orphan_pump_ids.contains(provisioned_id) && is_revoked(provisioned_id))
    stage_uncounted_gap(record);
  if (scope.includes_new_record && losses.unverified_at != PumpTime{} &&
      !losses.is_contact_restored)
    stage_first_contact_gap(record);
  if (losses.is_revoked && returns_from_revoked_pump(record)) {
    losses.was_moved_away = false;
    stage_unverified_gap(record);
  }
  const bool has_revoked_pump = std::erase_if(losses.orphan_pump_ids, is_revoked) > 0;
  const bool has_unheard_change =
      losses.unheard_change_at != PumpTime{} && std::exchange(losses.may_be_rolled_back, false);
  if (has_unheard_change) losses.unheard_change_at = {};
  if (has_unheard_change || has_revoked_pump) stage_unverified_gap(record);
}

bool ReadingReceiver::may_be_revoked(NodeId pump_id, DiskLossScope scope) const {
  return pump_id == kNoNode ? scope.includes_unknown_pump
                            : context_.revocations.is_revoked(pump_id);
}

bool ReadingReceiver::follows_revoked_pump(const ControllerRecord& record) const {
  const RevocationLog& revocations = context_.revocations;
  const NodeId provisioned_id = record.report.provisioned_pump_id;
  bool has_revoked_pump = revocations.is_revoked(provisioned_id);
  if (const auto order = revocations.find_assignment_order()) {
    follow_assignments(controller_, provisioned_id, [&](NodeId id) {
      has_revoked_pump |= revocations.is_revoked(id);
      return order->find_assignment(id);
    });
  }
  return has_revoked_pump;
}

bool ReadingReceiver::returns_from_revoked_pump(const ControllerRecord& record) const {
  const NodeId provisioned_id = record.report.provisioned_pump_id;
  return record.losses.was_moved_away && context_.revocations.is_revoked(provisioned_id) &&
         context_.revocations.resolve_pump(controller_, provisioned_id) ==
             context_.identity.get_id();
}

void ReadingReceiver::record_unknown_pump(ControllerRecord& record) {
  if (record.losses.other_pump_ids.insert(kNoNode).second)
    writes_.stage_controller(controller_, record);
}

void ReadingReceiver::track_other_pumps(DiskLossScope scope, ControllerRecord& record) {
  const RevocationLog& revocations = context_.revocations;
  const NodeId provisioned_id = record.report.provisioned_pump_id;
  if (provisioned_id == kNoNode || record.losses.is_revoked) return;
  std::set<NodeId>& ids = record.losses.other_pump_ids;
  const NodeId pump_id = revocations.resolve_pump(controller_, provisioned_id);
  const bool is_own = pump_id == context_.identity.get_id();
  const NodeId other_id = is_own ? provisioned_id : pump_id;
  bool is_changed = other_id != context_.identity.get_id() &&
                    (is_own || other_id != provisioned_id) && !revocations.is_revoked(other_id) &&
                    ids.insert(other_id).second;
  // A provisioned pump concerns only the current one, and a new disk reports its later revocation.
  // A successor has audited its messages before it lends the controller.
  if (!is_own && (ids.erase(provisioned_id) > 0 || !revocations.is_revoked(provisioned_id)))
    is_changed |= !std::exchange(record.losses.was_moved_away, true);
  if (!revocations.is_revoked(provisioned_id))
    is_changed |= record.losses.orphan_pump_ids.erase(provisioned_id) > 0;
  // A disk that knows of the revocation names that pump's messages in its audit. A reading under
  // the new state may overtake that.
  const StateDigest& digest = revocations.get_state().digest;
  if (record.state_digest != first_contact_.digest)
    first_contact_ = {record.state_digest, record.last_seen_at};
  const bool is_audit_overdue =
      record.state_digest == digest && record.last_seen_at - first_contact_.time >= kAuditTimeout;
  const bool is_audited =
      (disk_state_digest_ == digest || is_audit_overdue) && !record.losses.is_restored;
  if (is_audited)
    is_changed |= std::erase_if(ids, [&](NodeId id) { return may_be_revoked(id, scope); }) > 0;
  if (is_own && is_audited) is_changed |= std::exchange(record.losses.was_moved_away, false);
  if (is_changed) writes_.stage_controller(controller_, record);
}

void ReadingReceiver::handle_revocation(ControllerRecord& record) {
  LossAccount& losses = record.losses;
  if (losses.is_revoked && !losses.is_restored) return;
  is_revocation_new_ |= !losses.is_revoked && !losses.is_migrated;
  if (is_revocation_new_) record_unheard_change(record);
  const bool has_loss_evidence = losses.has_loss_evidence();
  losses.release_transferable();  // The order for an earlier move may arrive later.
  if (const std::size_t lost_count = losses.record_revocation(); lost_count > 0)
    stage_gap({record.position.stream, losses.expected.get_ranges().back().end}, lost_count);
  if (losses.is_restored && !losses.is_migrated) stage_uncounted_gap(record);
  stage_unstated_gap(has_loss_evidence, record);
  // A backup by version 0.2.0 has no orders, so the revocation may be older than the backup.
  if (losses.is_restored) stage_unverified_gap(record);
  losses.is_restored = false;
  writes_.stage_controller(controller_, record);
}

void ReadingReceiver::stage_uncounted_gap(ControllerRecord& record) {
  writes_.stage_controller(controller_, record);
  const PumpTime now = context_.get_pump_time();
  if (are_within(record.losses.uncounted_at, now, kMinUncountedGapInterval)) return;
  record.losses.uncounted_at = now;
  record.losses.record_uncounted_loss();
  writes_.stage_gap(
      {.source = controller_, .next = {get_gap_stream(record), record.position.sequence}});
}

void ReadingReceiver::stage_unverified_gap(ControllerRecord& record) {
  writes_.stage_controller(controller_, record);
  if (are_within(record.losses.uncounted_at, context_.get_pump_time(), kMinUncountedGapInterval))
    return;
  record.losses.record_uncounted_loss(kUnverifiedOrphans);
  writes_.stage_gap({controller_, {get_gap_stream(record), kUnverifiedGapSequence}});
}

void ReadingReceiver::stage_unstated_gap(bool has_loss_evidence, ControllerRecord& record) {
  if (!std::exchange(record.losses.has_unstated_ranges, false)) return;
  if (has_loss_evidence) return stage_uncounted_gap(record);
  // An intact pump is in the same state as one with an undetected rollback.
  stage_unverified_gap(record);
}

void ReadingReceiver::stage_first_contact_gap(ControllerRecord& record) {
  record.losses.unverified_at = {};
  // A restored copy shows that the controller has been in service. An empty disk may be its first.
  if (record.losses.disk.copy_begin > SequenceNumber{}) return stage_uncounted_gap(record);
  stage_unverified_gap(record);
}

void ReadingReceiver::stage_recovery(MessageId id, ControllerRecord& record) {
  if (record.losses.recover_message(id.sequence))
    writes_.stage_gap({.source = controller_, .next = id, .message_count = 1, .is_recovery = true});
}

void ReadingReceiver::stage_gap(MessageId next, std::size_t message_count) {
  if (message_count > 0) writes_.stage_gap({controller_, next, message_count});
}

std::optional<ClosedStream> ReadingReceiver::handle_request(const StreamRequest& request,
                                                            const StreamClock& clock,
                                                            ControllerRecord& record) {
  const MessageId first = request.first;
  backfill_ = {};  // A refill may send the same messages in order.
  if (request.is_refill) check_acknowledged_message(first, record);
  auto closed = writes_.find_closed_stream(controller_, first.stream);
  // The row of a reopened stream is stale until the stream is closed again.
  const bool is_open = first.stream == record.position.stream;
  if (!is_open && closed && first < closed->end) return closed;
  const bool is_applicable = request.is_applicable(record.position);
  if (!is_applicable && first != record.position) return std::nullopt;
  record.position_disk_id = record.losses.disk.id;
  if (request.is_refill) writes_.stage_message_loss(controller_);
  if (!is_applicable) return std::nullopt;

  StreamBounds& bounds = record.open_bounds;
  if (!is_open) {
    if (record.position != MessageId{}) {
      writes_.stage_closed_stream({controller_, record.position, bounds});
    }
    origin_ = {};
    record.clock_origin = clock.origin;
    bounds = closed ? closed->bounds : StreamBounds{};
    if (request.is_unordered && !follows_last_stored(request, record)) {
      bounds.ordered_end = std::min(bounds.ordered_end, first.sequence);
    } else {
      record.opened_at = std::max(get_successor(record.opened_at), context_.get_pump_time());
    }
  }
  if (is_open || !closed || first != closed->end) {
    if (is_open) {
      record.stored_ranges.add_range(make_range(bounds, record.position));
    } else if (closed) {
      record.stored_ranges.add_range(make_range(bounds, closed->end));
    }
    bounds.begin = first.sequence;
  }
  record.position = first;
  record.position_time = clock.head_time;
  reorder_buffer_.clear();
  writes_.stage_controller(controller_, record);
  return std::nullopt;
}

void ReadingReceiver::handle_request_clock(const StreamClock& clock, ControllerRecord& record) {
  if (record.clock_origin == PumpTime{}) record.clock_origin = clock.origin;
  if (clock.now != Instant{}) origin_.add_sample(clock.now, context_.clock.get_time());
  if (record.clock_origin != PumpTime{}) update_origin(record);
}

void ReadingReceiver::start_session(const ControllerRecord& record) {
  if (record.clock_origin == PumpTime{}) origin_ = {};
}

bool ReadingReceiver::handle_clock(const StreamClock& clock, ControllerRecord& record) {
  if (clock.now == Instant{}) return false;
  origin_.add_sample(clock.now, context_.clock.get_time());
  update_origin(record);
  return std::chrono::abs(to_unix_time(record.clock_origin) - to_unix_time(clock.origin)) >
         kMaxOriginError;
}

void ReadingReceiver::handle_query(const BackfillQuery& query, const StreamClock& clock,
                                   ControllerRecord& record) {
  LossAccount& losses = record.losses;
  const SequenceNumber stored_end = find_stored_range(query.first, record).end;
  losses.record_stream(query.first.sequence, stored_end);
  // A restored copy does not know whether another successor has counted a revoked pump's messages.
  const bool may_be_counted = copy_epoch_ == context_.revocations.get_state().epoch;
  if ((may_be_counted && losses.skip_foreign_loss(query)) || losses.has_uncounted_loss(query))
    stage_uncounted_gap(record);
  if (query.is_orphan && query.get_range() == kUnverifiedOrphans &&
      losses.orphans.count_missing(kUnverifiedOrphans) > 0) {
    stage_unverified_gap(record);
  }
  // A restored copy has messages of this pump, so its original may have sent further ones.
  if (query.is_refill && !is_orphan_marker(query.get_range()) &&
      losses.disk.copy_begin > SequenceNumber{} && losses.accounted.get_ranges().empty() &&
      std::exchange(is_first_contact_unlikely_, false)) {
    stage_uncounted_gap(record);
  }
  const std::size_t lost_count = losses.record_query(query);
  if (query.is_refill && query.first.sequence < query.end)
    check_acknowledged_message(query.first, record);
  stage_gap(query.is_orphan ? record.position : query.first, lost_count);
  if (query.is_refill && lost_count > 0) writes_.stage_message_loss(controller_);
  backfill_ = {};
  if (query.first.stream == record.last_stored.stream)
    ordered_mark_ = {losses.disk.boot_id, query.first};
  const bool is_offered = query.offers_messages && query.first.sequence < query.end;
  // No stream of the controller is open at a former pump, so its refill can move the position.
  if (is_offered && query.is_refill && record.is_backfill_only &&
      stored_end == query.first.sequence)
    open_refill(query.first, clock, record);
  if (query.offers_messages) backfill_ = {query.first, query.end, clock, query.is_refill};
  writes_.stage_controller(controller_, record);
}

void ReadingReceiver::open_refill(MessageId first, const StreamClock& clock,
                                  ControllerRecord& record) {
  StreamRequest request{.first = first, .expected_position = record.position};
  if (clock.origin != PumpTime{})
    request.earliest_send_time = to_pump_time(to_unix_time(clock.origin) + clock.head_time);
  const auto& [boot_id, mark] = ordered_mark_;
  const bool follows_mark = boot_id == record.losses.disk.boot_id &&
                            mark.stream == record.last_stored.stream &&
                            mark.sequence <= first.sequence;
  // A stream that opened as unordered would stay so when the controller returns.
  if (record.last_stored == MessageId{} || follows_mark || follows_last_stored(request, record))
    handle_request(request, clock, record);
}

std::optional<MessageId> ReadingReceiver::find_backfill_id(const UpHeader& header) const {
  const MessageId id = backfill_.position;
  if (id.sequence >= backfill_.end || !header.is_message() ||
      header.sequence_bits != truncate_sequence(id.sequence)) {
    return std::nullopt;
  }
  return id;
}

void ReadingReceiver::handle_backfill_message(const UpHeader& header, const Payload& payload,
                                              ControllerRecord& record) {
  if (!writes_.has_message_capacity()) return;
  const MessageId id = backfill_.position;
  StreamClock& clock = backfill_.clock;
  backfill_.position.sequence = id.sequence + 1;
  if (record.is_backfill_only && backfill_.is_refill && id == record.position) {
    writes_.stage_message_loss(controller_);
    store_message({header, payload}, record);
    if (record.last_stored == id) ordered_mark_ = {record.losses.disk.boot_id, id};
    return;
  }
  clock.head_time = expand_send_time(header.send_time_bits, clock.head_time);
  record.losses.record_stored(id.sequence, id.sequence + 1);
  writes_.stage_controller(controller_, record);
  if (find_stored_range(id, record).contains_message(id)) return;
  if (backfill_.is_refill) writes_.stage_message_loss(controller_);
  stage_recovery(id, record);
  // An old valve report says nothing about the valve's present position.
  if (header.type != SegmentType::kUpValve) {
    writes_.stage_message({.source = controller_,
                           .id = id,
                           .kind = MessageKind::kUnordered,
                           .payload = payload,
                           .sent_at = convert_send_time(clock.origin, clock.head_time)});
  }
  record.stored_ranges.add_range({id, id.sequence + 1});
  record.unordered_ranges.add_range({id, id.sequence + 1});
}

MessageRange ReadingReceiver::find_stored_range(MessageId first,
                                                const ControllerRecord& record) const {
  MessageRangeSet ranges = record.stored_ranges;
  ranges.add_range(make_range(record.open_bounds, record.position));
  if (const auto closed = writes_.find_closed_stream(controller_, first.stream))
    ranges.add_range(make_range(closed->bounds, closed->end));
  return {first, ranges.find_end(first)};
}

void ReadingReceiver::store_message(const BufferedMessage& message, ControllerRecord& record) {
  const bool is_ordered = record.position.sequence < record.open_bounds.ordered_end;
  MessageKind kind = is_ordered ? MessageKind::kApplication : MessageKind::kUnordered;
  // A valve report names its command, so its order does not matter.
  if (message.header.type == SegmentType::kUpValve) kind = MessageKind::kValve;
  const PumpTime sent_at = compute_send_time(message.header, record);
  if (kind != MessageKind::kValve && sent_at != PumpTime{})
    context_.demand.record_reading(controller_,
                                   std::chrono::floor<std::chrono::seconds>(to_unix_time(sent_at)),
                                   to_unix_time(context_.get_pump_time()) - to_unix_time(sent_at));
  // A refill can reopen a stream before its backfilled messages.
  const SequenceNumber next = record.position.sequence + 1;
  if (!record.stored_ranges.contains_message(record.position)) {
    if (record.position_disk_id == record.losses.disk.id) stage_recovery(record.position, record);
    if (!is_ordered) record.unordered_ranges.add_range({record.position, next});
    writes_.stage_message({.source = controller_,
                           .id = record.position,
                           .kind = kind,
                           .payload = message.payload,
                           .sent_at = sent_at});
  }
  if (is_ordered) {
    record.last_stored = record.position;
    record.last_stored_disk_id = record.position_disk_id;
    record.last_stored_origin =
        record.clock_origin != PumpTime{} ? record.clock_origin : record.opened_at;
  }
  if (record.position_disk_id == record.losses.disk.id)
    record.losses.record_stored(record.position.sequence, next);
  record.position.sequence = next;
  writes_.stage_controller(controller_, record);
}

PumpTime ReadingReceiver::compute_send_time(const UpHeader& header, ControllerRecord& record) {
  record.position_time = expand_send_time(header.send_time_bits, record.position_time);
  if (header.is_fresh) origin_.add_sample(Instant{record.position_time}, context_.clock.get_time());
  update_origin(record);
  return convert_send_time(record.clock_origin, record.position_time);
}

PumpTime ReadingReceiver::convert_send_time(PumpTime origin, Uptime uptime) const {
  // The uptime is rounded down.
  const Duration sent_at = to_unix_time(origin) + uptime + 500ms;
  const Duration now = context_.wall_clock.get_wall_time().time_since_epoch();
  // A time in the future shows that the wall clock was wrong then, or is wrong now.
  if (origin == PumpTime{} || sent_at > now + 2 * kMaxOriginError) return {};
  // The origin was stored while the wall clock was unset.
  const Duration earliest = kEarliestValidWallTime.time_since_epoch();
  if (sent_at < earliest && now >= earliest) return {};
  return to_pump_time(std::min(sent_at, now));
}

void ReadingReceiver::update_origin(ControllerRecord& record) const {
  record.clock_origin = origin_.estimate_origin(record.clock_origin, context_.clock.get_time(),
                                                context_.wall_clock.get_wall_time());
}

}  // namespace fieldmesh
