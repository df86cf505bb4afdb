#include "core/transport/outbox.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace fieldmesh {

Outbox::Outbox(const TransportContext& context, MessageStore& store)
    : context_(context),
      store_(store),
      stream_{context.generate_u64()},
      end_at_boot_(store.get_outbox_range().end) {
  seek_to(store_.get_outbox_range().first_queued);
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
    if (id->sequence == head_.sequence) head_ = *id;
  } else if (id.error() == SendError::kStorageFailure) {
    // The write may have reached the flash, or a backup of it, so its id must not be used again.
    start_stream();
  }
  return id;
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

bool Outbox::has_gap_before_head() const {
  if (head_.sequence == SequenceNumber{}) return false;
  const auto previous = store_.read_outbox(SequenceNumber{to_underlying(head_.sequence) - 1});
  return !previous || previous->state == MessageState::kFailed;
}

StreamClock Outbox::get_message_clock(MessageId id) const {
  const Instant now = context_.clock.get_time();
  const bool is_next = id.sequence == store_.get_outbox_range().end;
  const auto anchor = is_next ? TimeAnchor{to_uptime(now)} : expand_message_time(id);
  if (!anchor) return {};
  if (id.sequence < end_at_boot_) return {anchor->uptime, anchor->origin};
  return {anchor->uptime, clock_origin_, now};
}

NodeId Outbox::get_recorded_pump() const {
  const PumpHistory& history = store_.get_pump_history();
  return history.empty() ? context_.identity.pump_id : history[history.size() - 1].pump_id;
}

bool Outbox::is_anchor_current(StreamId anchor) const {
  if (get_recorded_pump() == context_.pump_id) return false;
  const PumpHistory& history = store_.get_pump_history();
  const auto* interval = std::ranges::find(history, context_.pump_id, &PumpInterval::pump_id);
  if (interval == history.end()) return !history.full();
  return interval->command_stream_bits == static_cast<std::uint32_t>(anchor);
}

bool Outbox::record_pump(StreamId command_stream) {
  PumpHistory history = store_.get_pump_history();
  if (history.empty()) history.push_back({context_.identity.pump_id});
  if (get_recorded_pump() == context_.pump_id) {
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

std::size_t Outbox::count_revoked_intervals() const {
  return std::ranges::count_if(store_.get_pump_history(), [this](const PumpInterval& interval) {
    return context_.revocations.is_revoked(interval.pump_id);
  });
}

std::optional<OutboxMessage> Outbox::find_backfill_message(SequenceNumber sequence) const {
  const OutboxRange range = store_.get_outbox_range();
  const PumpHistory& history = store_.get_pump_history();
  sequence = std::max(sequence, range.oldest);
  NodeId holder = kNoNode;
  for (const PumpInterval& next : history) {
    const SequenceNumber end = std::min(next.begin, range.first_queued);
    if (holder != kNoNode && !context_.revocations.is_revoked(holder))
      sequence = std::max(sequence, end);
    for (; sequence < end; sequence = sequence + 1) {
      const auto message = store_.read_outbox(sequence);
      if (message && message->state != MessageState::kFailed) return message;
    }
    holder = next.pump_id;
  }
  return std::nullopt;
}

void Outbox::start_session(const SessionOffer& offer) {
  const MessageId last_stored = offer.last_stored;
  session_time_ = get_successor(offer.opened_at);
  ordered_begin_ = last_stored == MessageId{}
                       ? SequenceNumber{}
                       : std::min(find_in_stream(last_stored).value_or(end_at_boot_), end_at_boot_);
  const OutboxRange range = store_.get_outbox_range();
  // While the controller had another pump, the log may have wrapped past all that this one holds.
  if (has_moved() && last_stored.sequence < range.oldest) ordered_begin_ = {};
  const bool is_in_log = get_message_state(last_stored) != MessageState::kUnknown;
  seek_to(is_in_log ? std::min(last_stored.sequence + 1, range.first_queued) : range.oldest);
}

void Outbox::seek_to(SequenceNumber sequence) {
  const OutboxRange range = store_.get_outbox_range();
  for (sequence = std::max(sequence, range.oldest); sequence < range.end; sequence = sequence + 1) {
    const auto message = store_.read_outbox(sequence);
    if (!message) {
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
    settle_message(head_.sequence, state);
    seek_to(head_.sequence + 1);
  }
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
  const NodeId holder = find_settling_pump(store_.get_pump_history(), message.id.sequence);
  return holder == kNoNode || holder == context_.pump_id || context_.revocations.is_revoked(holder);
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

void Outbox::settle_message(SequenceNumber sequence, MessageState state) {
  if (sequence != store_.get_outbox_range().first_queued) return;
  const auto message = store_.read_outbox(sequence);
  const PumpTime boot_time = sequence >= end_at_boot_ ? session_time_ : PumpTime{};
  if (store_.settle_outbox(state, boot_time) && message &&
      message->kind == MessageKind::kApplication) {
    context_.observer.on_message_settled(context_.pump_id, message->id, state);
  }
}

}  // namespace fieldmesh
