#include "core/transport/outbox.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace fieldmesh {
namespace {

StreamId generate_series(const TransportContext& context) {
  return get_series(StreamId{context.generate_u64() | 1ULL << kStreamIndexBitCount});
}

}  // namespace

Outbox::Outbox(const TransportContext& context, MessageStore& store)
    : context_(context),
      store_(store),
      stream_(generate_series(context)),
      boot_id_(get_series_tag(stream_)),
      end_at_boot_(store.get_outbox_range().end),
      ledger_(store, context.revocations, context.identity.pump_id) {
  std::ignore = ledger_.save_changes();  // The first completion tries again.
}

tl::expected<MessageId, SendError> Outbox::append_message(MessageKind kind, ByteView payload) {
  const Uptime now = to_uptime(context_.clock.get_time());
  if (now - last_append_time_ >= kSendTimePeriod) {
    const StreamId next{to_underlying(stream_) + 1};
    start_stream(is_same_series(next, stream_) ? next : generate_series(context_));
  }
  const SendTime time{
      truncate_send_time(now), TimeAnchor{now, clock_origin_},
      clock_origin_ == stored_origin_ && to_underlying(get_range().end) % kTimeAnchorInterval != 0};
  const auto id = store_.append_outbox(stream_, kind, payload, time);
  if (id) {
    if (std::exchange(last_append_time_, now) != now) fresh_begin_ = id->sequence;
    if (!std::exchange(stored_origin_, clock_origin_)) record_previous_series(*id);
    if (clock_origin_ != PumpTime{}) {
      dated_begin_ = std::min(dated_begin_, id->sequence);
      // An anchor dates the earlier messages of its own stream.
      if (is_first_stream_) history_.erase_origin(end_at_boot_);
    }
  } else if (id.error() != SendError::kOutboxFull) {
    // The write may have reached the flash, or a backup of it, so its number has been used.
    start_stream(generate_series(context_));
  }
  return id;
}

MessageState Outbox::get_message_state(MessageId id) const {
  const auto message = store_.read_outbox(id.sequence);
  return message && message->id == id ? message->state : MessageState::kUnknown;
}

void Outbox::record_previous_series(MessageId id) {
  const auto previous = store_.read_outbox(SequenceNumber{to_underlying(id.sequence) - 1});
  if (previous && !is_same_series(previous->id.stream, id.stream))
    history_.record_series(previous->id);
}

SequenceNumber Outbox::find_resume_sequence(const ResumePoint& point) const {
  const OutboxRange range = get_range();
  // A pump claims the messages of an unknown holder only if they are listed.
  if (point.absent_end > range.oldest || get_message_state(point.id) == MessageState::kUnknown ||
      ledger_.find_interval(range.oldest).pump_id == kNoNode) {
    return {};
  }
  return std::min(point.id.sequence, range.first_queued);
}

InventoryPage Outbox::list_page(NodeId pump_id, SequenceNumber begin,
                                std::size_t max_entry_bytes) const {
  InventoryPage page{.begin = begin,
                     .is_secondary = pump_id != get_pump_id(),
                     .is_standby = pump_id == standby_id_,
                     .has_earlier_session = ledger_.has_holder(pump_id)};
  while (!page.is_last && !page.entries.full()) {
    page.is_last = page.is_secondary && !page.is_standby && page.get_end() == get_range().end;
    if (page.is_last) break;
    const InventoryEntry entry = make_entry(pump_id, page.get_end());
    if (entry.get_encoded_size() > max_entry_bytes) break;
    max_entry_bytes -= entry.get_encoded_size();
    page.is_last = page.entries.push_back(entry).is_open;
  }
  return page;
}

InventoryEntry Outbox::make_entry(NodeId pump_id, SequenceNumber begin) const {
  const OutboxRange range = get_range();
  const bool is_completed = begin < range.first_queued;
  const SequenceNumber limit = is_completed ? range.first_queued : range.end;
  const auto holder = ledger_.empty() ? HolderLedger::Interval{get_pump_id(), kNoEnd}
                                      : ledger_.find_interval(begin);
  const OutboxRun run = begin < limit ? store_.find_outbox_run(begin, std::min(limit, holder.end))
                                      : OutboxRun{stream_, begin};
  InventoryEntry entry{.stream = run.stream,
                       .end = run.end,
                       .holder = holder.pump_id,
                       .is_running_boot = is_of_this_boot(begin),
                       .is_standby = holder.is_standby};
  const bool is_standby = pump_id == standby_id_;
  if (run.stream == kUnknownStream) {
    // They were in flight to the previous pump, which may have stored them.
    if (!is_completed && holder.end == kNoEnd && holder.pump_id != get_pump_id() &&
        !holder.is_standby)
      entry.holder = kNoNode;
    return entry;
  }
  entry.is_queued = !is_completed && (pump_id == get_pump_id() || is_standby);
  // The controller may move again, so a former pump gets no prediction.
  if (!is_completed) {
    entry.holder = entry.is_queued ? pump_id : kNoNode;
    entry.is_standby = is_standby;
  }
  entry.is_open = entry.is_queued && run.end == range.end && is_same_series(run.stream, stream_);
  entry.time = get_message_time({run.stream, begin});
  return entry;
}

bool Outbox::apply_request(NodeId pump_id, const RangeRequest& request) {
  const MessageId position = request.position;
  const SequenceNumber first_queued = get_range().first_queued;
  if (pump_id == standby_id_ && position.sequence >= first_queued) {
    // It takes no completed message from its holder, because only the owner may do that.
    ledger_.assign_range(std::max(request.begin, first_queued),
                         request.end > first_queued ? kNoEnd : request.end,
                         Holder(pump_id, /*is_standby=*/true));
    return complete_messages(pump_id, request);
  }
  if (pump_id != get_pump_id()) return true;  // A former pump gets only its own messages.
  pump_position_ = position.sequence;
  const bool is_refill = request.expects_message() && position.sequence < first_queued &&
                         ledger_.find_interval(position.sequence).get_holder() == Holder(pump_id);
  refill_end_ = is_refill ? std::min(request.end, first_queued) : SequenceNumber{};
  if (ledger_.empty()) ledger_.assign_range({}, kNoEnd, Holder(pump_id));
  // Queued messages are assigned in advance, so that their receipts cause no write of the ledger.
  ledger_.assign_range(request.begin,
                       position.sequence >= first_queued ? request.end : position.sequence,
                       Holder(pump_id));
  return complete_messages(pump_id, request);
}

bool Outbox::complete_messages(NodeId pump_id, const RangeRequest& request) {
  const MessageId position = request.position;
  const bool is_ledger_saved = ledger_.save_changes();
  const MessageState state =
      request.is_ordered ? MessageState::kAcknowledged : MessageState::kUnordered;
  while (get_range().first_queued < position.sequence) {
    const auto message = store_.read_outbox(get_range().first_queued);
    has_foreign_failure_ |=
        !message && ledger_.find_interval(get_range().first_queued).pump_id != pump_id;
    const bool is_acknowledged = message && message->id.sequence >= request.begin &&
                                 is_same_series(message->id.stream, position.stream);
    if (!is_ledger_saved || (message && !is_acknowledged) ||
        !complete_message(pump_id, message, message ? state : MessageState::kFailed)) {
      return false;
    }
  }
  return true;
}

void Outbox::rewind_pump(NodeId pump_id, SequenceNumber sequence, bool is_rollback) {
  if (pump_id != get_pump_id()) return;
  pump_position_ = sequence;
  refill_end_ = is_rollback ? get_range().first_queued : SequenceNumber{};
}

void Outbox::fail_queued_messages() {
  while (get_queued_count() > 0) {
    if (!complete_message(get_pump_id(), store_.read_outbox(get_range().first_queued),
                          MessageState::kFailed))
      return;
  }
}

bool Outbox::complete_message(NodeId pump_id, const std::optional<OutboxMessage>& message,
                              MessageState state) {
  if (!store_.complete_outbox(state)) return false;
  if (message && message->kind == MessageKind::kApplication)
    context_.observer.on_message_completed(pump_id, message->id, state);
  return true;
}

TimeAnchor Outbox::get_message_time(MessageId id) const {
  const auto time = id.sequence == get_range().end
                        ? TimeAnchor{to_uptime(context_.clock.get_time())}
                        : expand_message_time(id);
  if (!time) return {kUnknownUptime};
  if (is_of_this_boot(id.sequence)) return {time->uptime, clock_origin_};
  return {time->uptime,
          time->origin != PumpTime{} ? time->origin : history_.find_origin(id.sequence)};
}

void Outbox::set_clock_origin(PumpTime origin) {
  const SequenceNumber end = store_.get_outbox_range().end;
  // The boot may end before another message stores the origin.
  if (std::exchange(clock_origin_, origin) != origin && end_at_boot_ < end && end <= dated_begin_)
    history_.record_origin(end_at_boot_, end, origin);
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
  if (get_recorded_pump() == context_.pump_id) {
    // A failing flash must not prevent the session, which a close needs.
    if (store_.get_pump_history().empty()) std::ignore = store_.save_pump_history(history);
    return true;
  }
  // The provisioned pump cannot claim its messages first, and this one would get copies of them.
  if (store_.get_pump_history().empty() && !ledger_.empty() &&
      ledger_.find_interval({}).pump_id == kNoNode) {
    ledger_.assign_range({}, ledger_.find_interval({}).end, Holder(context_.identity.pump_id));
  }
  // Each interval of the pump gets the value, because any of them may be evicted.
  for (PumpInterval& interval : history) {
    if (interval.pump_id == get_recorded_pump())
      interval.command_stream_bits = static_cast<std::uint32_t>(command_stream);
  }
  // The new pump also fetches what only standbys have acknowledged.
  const SequenceNumber begin = std::min(get_range().first_queued, ledger_.find_failover_begin());
  append_interval(history, {context_.pump_id, begin});
  return store_.save_pump_history(history);
}

void Outbox::start_stream(StreamId stream) {
  stream_ = stream;
  stored_origin_.reset();
  is_first_stream_ = false;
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
    // The neighbours of an unreadable message may be more than kSendTimePeriod apart.
    const bool is_in_stream = message && message->id.stream == id.stream && message->send_time;
    const bool has_origin = offset && offset->origin != PumpTime{};
    if (sequence > id.sequence && (!is_in_stream || has_origin)) break;
    if (!is_in_stream) {
      offset.reset();
      continue;
    }
    const std::optional<TimeAnchor>& anchor = message->send_time->anchor;
    time = expand_send_time(message->send_time->low_bits, time);
    if (sequence == id.sequence) message_time = time;
    if (anchor) offset = {anchor->uptime - time, anchor->origin};
  }
  if (!offset && sequence == end && id.stream == stream_) offset = {last_append_time_ - time};
  if (!offset) return std::nullopt;
  return TimeAnchor{message_time + offset->uptime, offset->origin};
}

}  // namespace fieldmesh
