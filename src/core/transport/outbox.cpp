#include "core/transport/outbox.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "core/transport/history_migration.h"

namespace fieldmesh {

Outbox::Outbox(const TransportContext& context, MessageStore& store)
    : context_(context),
      store_(store),
      stream_{context.generate_u64()},
      boot_id_(static_cast<std::uint32_t>(stream_)),
      end_at_boot_(store.get_outbox_range().end),
      ledger_(store, static_cast<std::uint32_t>(to_underlying(stream_) >> 32U),
              context.identity.pump_id) {
  release_ambiguous_ranges(store, context.revocations, ledger_, orphans_);
  std::ignore = ledger_.save_changes();  // The first settlement tries again.
  // The newest page is destroyed, and the host has kept no HighWaterMark to count its messages.
  if (end_at_boot_ < copy_.get_outbox_end() && orphans_.save_entry({kUncountedOrphans, kNoNode}))
    copy_.record_outbox_end(end_at_boot_);
  if (is_holder_in_doubt(get_recorded_pump())) {
    head_ = find_held_message(get_first_queued());  // start_session() settles the unreadable ones.
  } else {
    seek_to(get_first_queued());
  }
}

tl::expected<MessageId, SendError> Outbox::append_message(MessageKind kind, ByteView payload) {
  const Uptime now = to_uptime(context_.clock.get_time());
  if (now - last_append_time_ >= kSendTimePeriod) start_stream();
  SendTime time{truncate_send_time(now)};
  if (clock_origin_ != stored_origin_ ||
      to_underlying(store_.get_outbox_range().end) % kTimeAnchorInterval == 0) {
    time.anchor = {now, clock_origin_};
  }
  const auto id = store_.append_outbox(stream_, kind, payload, time);
  if (id) {
    if (std::exchange(last_append_time_, now) != now) fresh_begin_ = id->sequence;
    stored_origin_ = clock_origin_;
    if (clock_origin_ != PumpTime{}) {
      dated_begin_ = std::min(dated_begin_, id->sequence);
      // An anchor dates the earlier messages of its own stream.
      if (static_cast<std::uint32_t>(stream_) == boot_id_) streams_.erase_origin(end_at_boot_);
    }
    if (id->sequence == head_.sequence) head_ = *id;
    record_newest_page();
  } else if (id.error() != SendError::kOutboxFull) {
    // The write may have reached the flash, or a backup of it, so its id must not be used again.
    start_stream();
  }
  return id;
}

void Outbox::record_newest_page() {
  // A write for every page would evict valve commands, so a message that is sent at once gets none.
  if (copy_.get_outbox_end() <= store_.get_newest_page_begin() &&
      (get_queued_count() > 1 || !context_.network.is_reachable(get_pump_id()))) {
    copy_.record_outbox_end(store_.get_outbox_range().end);
  }
}

MessageState Outbox::get_message_state(MessageId id) const {
  const auto message = store_.read_outbox(id.sequence);
  return message && message->id == id ? message->state : MessageState::kUnknown;
}

std::size_t Outbox::get_queued_count() const {
  const OutboxRange range = store_.get_outbox_range();
  return range.end - range.first_queued;
}

std::optional<OutboxMessage> Outbox::read_message(std::size_t offset) const {
  const auto message = store_.read_outbox(head_.sequence + offset);
  if (!message || message->id.stream != head_.stream || !is_sendable(*message)) {
    return std::nullopt;
  }
  return message;
}

bool Outbox::is_head_ordered() const {
  if (head_.sequence >= ordered_begin_) return true;
  // Boots do not overlap, so one that ran after the pump opened a stream is later than that stream.
  const auto message = store_.read_outbox(head_.sequence);
  return message && message->boot_time == session_time_;
}

PumpTime Outbox::find_earliest_send_time() const {
  const SequenceNumber oldest = store_.get_outbox_range().oldest;
  std::optional<StreamId> later_stream;
  for (std::size_t count = head_.sequence + 1 - std::min(oldest, head_.sequence); count > 0;
       --count) {
    const auto message = store_.read_outbox(oldest + (count - 1));
    if (!message || std::exchange(later_stream, message->id.stream) == message->id.stream) continue;
    const StreamClock clock = get_message_clock(message->id);
    if (clock.origin != PumpTime{})
      return to_pump_time(to_unix_time(clock.origin) + clock.head_time);
  }
  return {};
}

StreamRequest Outbox::make_request(MessageId pump_position) const {
  StreamRequest request{
      .first = head_,
      .expected_position = pump_position,
      .is_unordered = !is_head_ordered(),
      .is_refill =
          is_refilling() && ledger_.find_interval(head_.sequence).pump_id == get_pump_id()};
  if (request.is_unordered && is_last_stored_evicted_)
    request.earliest_send_time = find_earliest_send_time();
  return request;
}

std::optional<BackfillQuery> Outbox::find_refill_query() const {
  const bool has_orphan = std::ranges::any_of(orphans_.get_entries(), [this](const auto& entry) {
    return is_responsible(get_pump_id(), entry.pump_id);
  });
  const bool has_successor = has_orphan || ledger_.needs_audits();
  if (!is_refilling() && !has_successor) return std::nullopt;
  auto query = find_backfill_query(get_pump_id(), {}, get_first_queued());
  if (is_refilling()) {
    while (query && query->end <= head_.sequence)
      query = find_backfill_query(get_pump_id(), query->end, get_first_queued());
  } else if (has_orphan || query) {
    query = BackfillQuery{};  // It only announces the audit.
  }
  if (!query) return query;
  query->offers_messages = false;
  query->has_successor = has_successor;
  query->has_revoked_holder |= has_revoked_holder();
  return query;
}

void Outbox::add_disk_state(NodeId pump_id, StreamControl& control) const {
  control.disk = get_disk_state();
  control.orphan_coverage = get_orphan_coverage(pump_id);
}

OrphanCoverage Outbox::get_orphan_coverage(NodeId pump_id) const {
  if (orphans_.has_uncounted_entry(pump_id)) return OrphanCoverage::kIncomplete;
  if (copy_.contains_pump(pump_id)) {
    const bool has_dropped_holders = store_.get_outbox_range().oldest > SequenceNumber{} &&
                                     ledger_.find_interval({}).pump_id == kNoNode;
    return has_dropped_holders ? OrphanCoverage::kIncomplete : OrphanCoverage::kComplete;
  }
  bool is_likely = !copy_.has_pump();
  visit_unheard_pumps([&](NodeId id) { is_likely |= id == pump_id; });
  return is_likely ? OrphanCoverage::kUnknown : OrphanCoverage::kUnlikely;
}

void Outbox::set_disk_copy_id(std::uint32_t id) {
  // In this order, a power loss between the writes keeps the pumps of an upgraded disk.
  streams_.record_copy(id, copy_.is_first_id_pending() ? SequenceNumber{} : end_at_boot_);
  copy_.record_copy(id);
}

void Outbox::confirm_orphans(NodeId pump_id) {
  // That pump has either reported the revoked one's messages as lost, or knows that none are.
  if (!copy_.has_pump() && context_.revocations.is_revoked(context_.identity.pump_id))
    copy_.record_pump(context_.identity.pump_id);
  copy_.record_pump(pump_id);
}

bool Outbox::record_missed_orphans() {
  NodeId revoked_id = kNoNode;
  visit_unheard_pumps([&](NodeId id) {
    if (context_.revocations.is_revoked(id)) revoked_id = id;
  });
  // Only a restored copy shows that an earlier disk has existed, and it may not have reached a
  // borrower.
  const bool is_restored = get_disk_state().copy_begin > SequenceNumber{};
  const MessageRange range = is_restored && revoked_id == context_.identity.pump_id
                                 ? kUncountedOrphans
                                 : kUnverifiedOrphans;
  if (!copy_.has_pump() || revoked_id == kNoNode || !orphans_.save_entry({range, revoked_id}))
    return false;
  copy_.record_pump(revoked_id);
  return true;
}

StreamClock Outbox::get_message_clock(MessageId id) const {
  const Instant now = context_.clock.get_time();
  const bool is_next = id.sequence == store_.get_outbox_range().end;
  const auto anchor = is_next ? TimeAnchor{to_uptime(now)} : expand_message_time(id);
  if (!anchor) return {};
  if (id.sequence >= end_at_boot_) return {anchor->uptime, clock_origin_, now};
  return {anchor->uptime,
          anchor->origin != PumpTime{} ? anchor->origin : streams_.find_origin(id.sequence)};
}

void Outbox::set_clock_origin(PumpTime origin) {
  const SequenceNumber end = store_.get_outbox_range().end;
  // The boot may end before another message stores the origin.
  if (std::exchange(clock_origin_, origin) != origin && end_at_boot_ < end && end <= dated_begin_)
    streams_.record_origin(end_at_boot_, end, origin);
}

NodeId Outbox::get_recorded_pump() const {
  const PumpHistory& history = store_.get_pump_history();
  return history.empty() ? context_.identity.pump_id : history[history.size() - 1].pump_id;
}

std::optional<std::uint32_t> Outbox::find_departure_bits(StreamId command_stream) const {
  const PumpHistory& history = store_.get_pump_history();
  // A power loss may have followed record_pump() before the pump's first stream was opened.
  const bool is_stream_unchanged =
      history.size() > 1 &&
      history[history.size() - 2].command_stream_bits == static_cast<std::uint32_t>(command_stream);
  if (get_recorded_pump() == context_.pump_id && !is_stream_unchanged) return std::nullopt;
  const auto* interval = std::ranges::find(history, context_.pump_id, &PumpInterval::pump_id);
  if (interval != history.end()) return interval->command_stream_bits;
  if (may_lack_pump(history)) return std::nullopt;
  return 0;
}

bool Outbox::record_pump(StreamId command_stream) {
  PumpHistory history = store_.get_pump_history();
  if (history.empty()) history.push_back({context_.identity.pump_id});
  is_pump_unchanged_ = get_recorded_pump() == context_.pump_id;
  if (is_pump_unchanged_) {
    // A failing flash must not prevent the session, which a close needs.
    if (store_.get_pump_history().empty()) std::ignore = store_.save_pump_history(history);
    return true;
  }
  // Each interval of the pump gets the value, because any of them may be evicted.
  for (PumpInterval& interval : history) {
    if (interval.pump_id == get_recorded_pump())
      interval.command_stream_bits = static_cast<std::uint32_t>(command_stream);
  }
  append_interval(history, {context_.pump_id, store_.get_outbox_range().first_queued});
  return store_.save_pump_history(history);
}

std::optional<BackfillQuery> Outbox::find_backfill_query(NodeId pump_id, SequenceNumber begin,
                                                         SequenceNumber end) const {
  const SequenceNumber oldest = store_.get_outbox_range().oldest;
  while (begin < end) {
    const auto [holder, holder_end] = find_queried_interval(pump_id, begin);
    // An unknown pump probably still holds its messages, so the evicted ones are not lost.
    if (holder == kNoNode) begin = std::max(begin, std::min(oldest, holder_end));
    if (begin < std::min(holder_end, end) && is_responsible(pump_id, holder)) {
      return BackfillQuery{.begin = begin,
                           .first = find_held_message(std::max(begin, oldest)),
                           .end = std::min(holder_end, end),
                           .is_refill = holder == pump_id,
                           .has_revoked_holder = holder != pump_id};
    }
    begin = holder_end;
  }
  return std::nullopt;
}

void Outbox::claim_evicted_messages(const BackfillQuery& query) {
  const SequenceNumber end = std::min(query.first.sequence, query.end);
  if (query.is_refill || query.is_orphan || query.begin >= end) return;
  claim_ = {query.begin, end, get_pump_id(),
            find_queried_interval(get_pump_id(), query.begin).pump_id};
  ledger_.assign_range(query.begin, end, get_pump_id());
  std::ignore = ledger_.save_changes();  // A repeated count is better than none.
}

HolderLedger::Interval Outbox::find_queried_interval(NodeId pump_id,
                                                     SequenceNumber sequence) const {
  const HolderLedger::Interval interval = ledger_.find_interval(sequence);
  if (pump_id != claim_.pump_id || pump_id != get_pump_id() || sequence >= claim_.end)
    return interval;
  if (sequence < claim_.begin) return {interval.pump_id, std::min(interval.end, claim_.begin)};
  const HolderLedger::Interval next = ledger_.find_interval(claim_.end);
  return {claim_.previous_pump_id, next.pump_id == claim_.previous_pump_id ? next.end : claim_.end};
}

SequenceNumber Outbox::find_stream_end(MessageId first, SequenceNumber limit) const {
  SequenceNumber end = first.sequence + 1;
  // The first step usually succeeds. The others bisect, because a stream's messages are adjacent.
  for (std::size_t step = limit - end; step > 0; step = (limit - end + 1) / 2) {
    const MessageId last{first.stream, end + (step - 1)};
    const auto message = store_.read_outbox(last.sequence);
    if (message && message->id == last) {
      end = last.sequence + 1;
    } else {
      limit = last.sequence;
    }
  }
  return end;
}

BackfillQuery Outbox::make_skipped_head_query() const {
  // On a restored disk, a later stream can have reused the numbers that the pump has skipped.
  const SequenceNumber limit = std::min(skipped_end_.sequence, store_.get_outbox_range().end);
  return {.begin = head_.sequence, .first = head_, .end = find_stream_end(head_, limit)};
}

void Outbox::settle_skipped_head(MessageState state) {
  settle_message(head_.sequence, state);
  seek_to(head_.sequence + 1);
}

void Outbox::start_session(const SessionOffer& offer) {
  const MessageId last_stored = offer.last_stored;
  session_time_ = get_successor(offer.opened_at);
  const OutboxRange range = store_.get_outbox_range();
  is_last_stored_evicted_ = last_stored.sequence < range.oldest;
  const bool precedes_log =
      last_stored == MessageId{} ||
      (is_last_stored_evicted_ && streams_.contains_stream(last_stored.stream));
  ordered_begin_ = precedes_log
                       ? SequenceNumber{}
                       : std::min(find_in_stream(last_stored).value_or(end_at_boot_), end_at_boot_);
  skipped_end_ = {};
  // The first messages of this disk are corrupt, and only a holder counts them as lost.
  if (!ledger_.has_holder([](NodeId /*holder*/) { return true; }))
    ledger_.assign_range({}, range.first_queued, get_pump_id());
  // The position passes no queued message without storing it, but it may be that of another disk.
  const SequenceNumber stored_end = offer.position.sequence;
  if (is_pump_unchanged_ && stored_end > range.first_queued && stored_end <= range.end) {
    const auto last = store_.read_outbox(SequenceNumber{to_underlying(stored_end) - 1});
    if (!last || last->id.stream == offer.position.stream) assign_stored_messages(stored_end);
  }
  const bool is_in_log = get_message_state(last_stored) != MessageState::kUnknown;
  seek_to(is_in_log ? std::min(last_stored.sequence + 1, range.first_queued) : range.oldest);
}

void Outbox::seek_to(SequenceNumber sequence) {
  const OutboxRange range = store_.get_outbox_range();
  has_discontinuity_ |= sequence < head_.sequence;
  for (sequence = std::max(sequence, range.oldest); sequence < range.end; sequence = sequence + 1) {
    const auto message = store_.read_outbox(sequence);
    if (!message) {
      has_discontinuity_ = true;
      settle_message(sequence, MessageState::kFailed);
    } else if (is_sendable(*message)) {
      head_ = message->id;
      return;
    }
  }
  head_ = {stream_, range.end};
}

std::size_t Outbox::apply_status(const StreamStatus& status) {
  if (status.position.stream == head_.stream &&
      status.position.sequence < status.open_bounds.ordered_end) {
    ordered_begin_ = std::min(ordered_begin_, head_.sequence);
  }
  std::size_t count = 0;
  for (; get_backlog_count() > 0; ++count) {
    const MessageState state = status.get_message_state(head_);
    if (state == MessageState::kQueued) break;
    if (state == MessageState::kFailed && !is_refilling()) {
      const bool is_open = status.position.stream == head_.stream;
      skipped_end_ = {head_.stream, (is_open ? status.open_bounds : status.closed_bounds).begin};
      break;
    }
    if (head_.sequence == get_first_queued() && status.position.stream == head_.stream)
      assign_stored_messages(std::min(status.position.sequence, store_.get_outbox_range().end));
    settle_message(head_.sequence, state);
    seek_to(head_.sequence + 1);
  }
  // Otherwise a restart and a move would send a revoked pump's messages to a second successor.
  if (count > 0) std::ignore = ledger_.save_changes();
  return count;
}

void Outbox::fail_queued_messages() {
  const OutboxRange range = store_.get_outbox_range();
  for (auto sequence = range.first_queued; sequence < range.end; sequence = sequence + 1) {
    settle_message(sequence, MessageState::kFailed);
  }
  seek_to(range.end);
}

void Outbox::start_stream() {
  stream_ = StreamId{context_.generate_u64()};
  stored_origin_.reset();
}

std::optional<TimeAnchor> Outbox::expand_message_time(MessageId id) const {
  const SequenceNumber end = store_.get_outbox_range().end;
  SequenceNumber sequence{to_underlying(id.sequence) / kTimeAnchorInterval * kTimeAnchorInterval};
  // These times are short by a multiple of kSendTimePeriod, which `offset->uptime` is.
  Uptime time{};
  Uptime message_time{};
  std::optional<TimeAnchor> offset;
  for (; sequence < end; sequence = sequence + 1) {
    const auto message = store_.read_outbox(sequence);
    if (!message) continue;
    const bool is_in_stream = message->id.stream == id.stream && message->send_time;
    const bool has_origin = offset && offset->origin != PumpTime{};
    if (sequence > id.sequence && (!is_in_stream || has_origin)) break;
    if (!is_in_stream) continue;
    const auto& [low_bits, anchor] = *message->send_time;
    time = expand_send_time(low_bits, time);
    if (sequence == id.sequence) message_time = time;
    if (anchor) offset = {anchor->uptime - time, anchor->origin};
  }
  if (!offset && id.stream == stream_) offset = {last_append_time_ - time};
  if (!offset) return std::nullopt;
  return TimeAnchor{message_time + offset->uptime, offset->origin};
}

bool Outbox::is_sendable(const OutboxMessage& message) const {
  if (message.state == MessageState::kQueued) return true;
  if (message.state == MessageState::kFailed) return false;
  return is_responsible(get_pump_id(), ledger_.find_interval(message.id.sequence).pump_id);
}

bool Outbox::is_responsible(NodeId pump_id, NodeId holder) const {
  return holder == pump_id || (pump_id == get_pump_id() &&
                               (holder == kNoNode || context_.revocations.is_revoked(holder)));
}

bool Outbox::has_revoked_holder() const {
  const auto is_revoked = [this](NodeId id) { return context_.revocations.is_revoked(id); };
  for (const auto& [range, pump_id] : orphans_.get_entries()) {
    const bool is_loss = range == kUncountedOrphans || !is_orphan_marker(range);
    if (is_loss && (pump_id == kNoNode || is_revoked(pump_id))) return true;
  }
  if (!ledger_.has_holder(is_revoked)) return false;
  // The last interval may contain no settled message.
  for (SequenceNumber begin{}; begin < get_first_queued();) {
    const auto [holder, end] = ledger_.find_interval(begin);
    if (is_revoked(holder)) return true;
    begin = end;
  }
  return false;
}

MessageId Outbox::find_held_message(SequenceNumber sequence) const {
  const SequenceNumber end = store_.get_outbox_range().end;
  for (; sequence < end; sequence = sequence + 1) {
    const auto message = store_.read_outbox(sequence);
    if (message && message->state != MessageState::kFailed) return message->id;
  }
  return {stream_, end};
}

SequenceNumber Outbox::find_unreadable_message(SequenceNumber sequence) const {
  for (; sequence < store_.get_outbox_range().end; sequence = sequence + 1) {
    if (!store_.read_outbox(sequence)) return sequence;
  }
  return HolderLedger::kNoEnd;
}

std::optional<SequenceNumber> Outbox::find_in_stream(MessageId id) const {
  const OutboxRange range = store_.get_outbox_range();
  const SequenceNumber end = std::min(std::max(id.sequence, range.oldest) + 1, range.end);
  for (std::size_t count = end - range.oldest; count > 0; --count) {
    const auto message = store_.read_outbox(range.oldest + (count - 1));
    if (message && message->id.stream == id.stream) return message->id.sequence;
  }
  return std::nullopt;
}

void Outbox::record_previous_stream(MessageId id) {
  if (std::exchange(settled_stream_, id.stream) == id.stream) return;
  const auto previous = store_.read_outbox(SequenceNumber{to_underlying(id.sequence) - 1});
  if (previous && previous->id.stream != id.stream) streams_.record_stream(previous->id.stream);
}

bool Outbox::is_holder_in_doubt(NodeId pump_id) const {
  const NodeId holder = ledger_.find_interval(get_first_queued()).pump_id;
  return holder != kNoNode && holder != pump_id;
}

void Outbox::assign_stored_messages(SequenceNumber end) {
  if (is_holder_in_doubt(get_pump_id()))
    ledger_.assign_range(get_first_queued(), find_unreadable_message(end), get_pump_id());
}

void Outbox::settle_message(SequenceNumber sequence, MessageState state) {
  const bool is_stored = state != MessageState::kFailed;
  if (is_stored && sequence < get_first_queued())
    ledger_.assign_range(sequence, sequence + 1, get_pump_id());
  if (sequence != get_first_queued()) return;
  const NodeId holder = ledger_.find_interval(sequence).pump_id;
  if (holder == kNoNode) {
    ledger_.assign_range(sequence, HolderLedger::kNoEnd, get_pump_id());
  } else if (holder != get_pump_id() && is_stored) {
    // The previous pump may have an unreadable message, so only that one can count it as lost.
    ledger_.assign_range(sequence, find_unreadable_message(sequence + 1), get_pump_id());
  } else if (holder != get_pump_id()) {
    failed_holder_ = holder;
  }
  if (!ledger_.save_changes()) return;
  const auto message = store_.read_outbox(sequence);
  if (message) record_previous_stream(message->id);
  const PumpTime boot_time = sequence >= end_at_boot_ ? session_time_ : PumpTime{};
  if (store_.settle_outbox(state, boot_time) && message &&
      message->kind == MessageKind::kApplication) {
    context_.observer.on_message_settled(context_.pump_id, message->id, state);
  }
}

}  // namespace fieldmesh
