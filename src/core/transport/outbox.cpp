#include "core/transport/outbox.h"

#include <algorithm>

namespace fieldmesh {

Outbox::Outbox(const TransportContext& context, MessageStore& store)
    : context_(context),
      store_(store),
      stream_{context.generate_u64()},
      end_at_boot_(store.get_outbox_range().end) {
  seek_to(store_.get_outbox_range().first_queued);
}

tl::expected<MessageId, SendError> Outbox::append_message(MessageKind kind, ByteView payload) {
  const auto id = store_.append_outbox(stream_, kind, payload);
  if (id) {
    if (id->sequence == head_.sequence) head_ = *id;
  } else if (id.error() == SendError::kStorageFailure) {
    // The write may have reached the flash, or a backup of it, so its id must not be used again.
    stream_ = StreamId{context_.generate_u64()};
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
  if (!message || message->id.stream != head_.stream || message->state == MessageState::kFailed) {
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

void Outbox::start_session(const SessionOffer& offer) {
  const MessageId last_stored = offer.last_stored;
  session_time_ = get_successor(offer.opened_at);
  ordered_begin_ = last_stored == MessageId{}
                       ? SequenceNumber{}
                       : std::min(find_in_stream(last_stored).value_or(end_at_boot_), end_at_boot_);
  const OutboxRange range = store_.get_outbox_range();
  const bool is_in_log = get_message_state(last_stored) != MessageState::kUnknown;
  seek_to(is_in_log ? std::min(last_stored.sequence + 1, range.first_queued) : range.oldest);
}

void Outbox::seek_to(SequenceNumber sequence) {
  const OutboxRange range = store_.get_outbox_range();
  for (sequence = std::max(sequence, range.oldest); sequence < range.end; sequence = sequence + 1) {
    const auto message = store_.read_outbox(sequence);
    if (!message) {
      settle_message(sequence, MessageState::kFailed);
    } else if (message->state != MessageState::kFailed) {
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
    context_.observer.on_message_settled(context_.identity.pump_id, message->id, state);
  }
}

}  // namespace fieldmesh
